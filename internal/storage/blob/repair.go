package blob

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/internal/storage/segment"
)

// Goal selects what EnsureChunks stores. A copy meets every goal but GoalLargestCode and GoalMinority.
type Goal int

const (
	// GoalCopy requires the whole chunk.
	GoalCopy Goal = iota
	// GoalOwnShare requires as much as any write can have counted on this node.
	GoalOwnShare
	// GoalMargin requires a shard of a code that survives the loss of half the voters. If a majority
	// meets this goal, the chunk survives the loss of any minority after one change of the voters.
	GoalMargin
	// GoalLargestCode is GoalOwnShare, and gives every voter its shard of the code of CountDataShards while all can store it.
	GoalLargestCode
	// GoalMinority concerns all voters, not only this node: the chunk survives the loss of any minority of them.
	// While some do not answer, the others get what survives the rest of a minority, and the repair then fails.
	GoalMinority
)

// A repair is one call of EnsureChunks.
//
// Whichever node first finds that it lacks a shard reads the chunk, and sends their shards to all voters that lack them.
// The nodes visit the chunks in random orders, so each chunk is read about once, however many nodes are empty.
// Progress is on their disks alone, so an interrupted repair resumes.
type repair struct {
	*Store
	view View
	goal Goal
	// maxChunkDuration is the share of each chunk in maxRepairDuration.
	maxChunkDuration time.Duration

	mutex sync.Mutex
	// For the rest of the repair, silent voters are not asked, and refusing ones are sent nothing.
	silent, refusing []uint64
	// hasAbsentVoter is set once an inventory has lacked a voter.
	hasAbsentVoter atomic.Bool
}

// EnsureChunks returns nil once what this node has synced of each of digests meets goal. It reads only the chunks of which it has
// too little, or only corrupt records. A chunk that cannot be found does not prevent the repair of the rest.
// A node that is no voter has no share, so it stores only for GoalCopy.
func (s *Store) EnsureChunks(ctx context.Context, view View, digests []Digest, goal Goal) error {
	if goal != GoalCopy && goal != GoalMinority && !slices.Contains(view.Voters, s.nodeID) {
		return nil
	}
	r := &repair{Store: s, view: view, goal: goal}
	err := r.repairChunks(ctx, digests)
	if err == nil && goal == GoalMinority && r.hasAbsentVoter.Load() {
		return errAbsentVoter
	}
	return err
}

func (r *repair) repairChunks(ctx context.Context, digests []Digest) error {
	digests, err := r.selectDeficient(ctx, digests)
	if err != nil || len(digests) == 0 {
		return err
	}
	r.maxChunkDuration = maxRepairDuration / time.Duration(len(digests))
	rand.Shuffle(len(digests), func(i, j int) { digests[i], digests[j] = digests[j], digests[i] })
	var repairs errgroup.Group
	repairs.SetLimit(concurrentChunkCount)
	for _, d := range digests {
		repairs.Go(func() error { return r.repairChunk(ctx, d) })
	}
	return repairs.Wait()
}

// selectDeficient returns the distinct digests that do not meet the goal.
func (r *repair) selectDeficient(ctx context.Context, digests []Digest) (deficient []Digest, _ error) {
	isUnproven, ownIndex := map[Digest]bool{}, assignShardIndexes(r.view.Voters)[r.nodeID]
	isDegraded := slices.ContainsFunc(r.view.Voters, func(voter uint64) bool { return !r.transport.IsReachable(voter) })
	for _, d := range digests {
		meetsGoal := func(key segment.Key) bool {
			k, index := parseRecordKey(d, key)
			if r.goal != GoalLargestCode {
				return k == 1 && r.goal != GoalMinority
			}
			// GoalOwnShare has covered what the node lost before its start.
			return isDegraded || k == CountDataShards(len(r.view.Voters)) && (k == 1 || index == ownIndex)
		}
		if !slices.ContainsFunc(r.records.retainChunk(d, r.view.SettledStamp), meetsGoal) {
			isUnproven[d] = true
		}
	}
	for batch := range slices.Chunk(slices.Collect(maps.Keys(isUnproven)), maxInventoryLength) {
		listed, err := r.fetchHolders(ctx, batch)
		if err != nil {
			return nil, err
		}
		for _, d := range batch {
			if len(r.selectCodes(listed, listed.findHolders(d))) > 0 {
				deficient = append(deficient, d)
			}
		}
	}
	return deficient, nil
}

// fetchHolders fails unless this node and a majority answer, since a few answers would call for needless copies.
func (r *repair) fetchHolders(ctx context.Context, digests []Digest) (inventory, error) {
	if r.goal == GoalCopy {
		return inventory{}, nil
	}
	listed := r.fetchInventory(ctx, r.view, r.view.SettledStamp, r.excludeNodes(r.view.Voters, &r.silent), digests)
	for node, err := range listed.failures {
		if errors.Is(err, context.DeadlineExceeded) {
			r.addNode(&r.silent, node)
		}
	}
	if len(listed.nodes) < len(r.view.Voters) {
		r.hasAbsentVoter.Store(true)
	}
	if !slices.Contains(listed.nodes, r.nodeID) || len(listed.nodes) <= len(r.view.Voters)/2 {
		return listed, fmt.Errorf("only the voters %v of %v list their blobs: %v", listed.nodes, r.view.Voters, listed.failures)
	}
	return listed, nil
}

func (r *repair) excludeNodes(nodes []uint64, excluded *[]uint64) []uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(nodes), func(node uint64) bool { return slices.Contains(*excluded, node) })
}

func (r *repair) addNode(nodes *[]uint64, node uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*nodes = append(*nodes, node)
}

// selectCodes returns the codes whose missing shards are to be stored next, or nil once the goal is met.
func (r *repair) selectCodes(listed inventory, h holders) []int {
	if r.goal == GoalMinority {
		return r.selectMinorityCodes(listed, h)
	}
	isHeld := func(k int) bool { return slices.Contains(h.byCode[k], r.nodeID) }
	writable := r.excludeNodes(listed.writable, &r.refusing)
	countPossibleHolders := func(k int) int { return len(h.byCode[k]) + len(h.selectLacking(k, writable)) }
	largestCode := CountDataShards(h.voterCount)
	canCompleteLargest := r.goal != GoalCopy && countPossibleHolders(largestCode) == h.voterCount
	writtenCodes := h.listWrittenCodes(r.nodeID, listed.shardIndexes[r.nodeID])
	if r.goal == GoalMargin {
		writtenCodes = nil
	}
	missingCodes := slices.DeleteFunc(slices.Clone(writtenCodes), isHeld)
	switch {
	case r.goal == GoalLargestCode && canCompleteLargest && !isHeld(largestCode):
		return []int{largestCode}
	case isHeld(1), isHeld(h.findMarginCode()), writtenCodes != nil && len(missingCodes) == 0:
		return nil
	case canCompleteLargest:
		return []int{largestCode}
	}
	for _, k := range h.listCodes() {
		if k > 1 && h.isMargin(k, countPossibleHolders(k)) {
			return []int{k}
		}
	}
	if writtenCodes != nil {
		return missingCodes
	}
	return []int{min(max(1, len(writable)-h.voterCount/2), largestCode)}
}

func (h holders) selectLacking(k int, nodes []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(nodes), func(node uint64) bool { return slices.Contains(h.byCode[k], node) })
}

// listWrittenCodes returns every code with which a write can have counted on node, or nil if the peers do not show that.
// It is also nil if a peer holds the node's shardIndex of such a code.
//
// A node that lost its disk has to replace its part of the write that made the chunk durable, whose code it does not know.
// That write reached a majority. So unless a majority is without any known record, some peer reports that code.
func (h holders) listWrittenCodes(node uint64, shardIndex int) (codes []int) {
	peersByCode, isKnown := map[int]map[uint64]bool{}, map[uint64]bool{}
	for k, shards := range h.shards {
		peersByCode[k] = map[uint64]bool{}
		for _, holder := range slices.Concat(slices.Collect(maps.Values(shards))...) {
			if holder != node {
				peersByCode[k][holder], isKnown[holder] = true, true
			}
		}
	}
	unknownCount := h.voterCount - len(isKnown)
	if unknownCount > h.voterCount/2 {
		return nil
	}
	for _, k := range h.listCodes() {
		if len(peersByCode[k])+unknownCount <= h.voterCount/2 {
			continue
		}
		if k > 1 && slices.ContainsFunc(h.shards[k][shardIndex], func(holder uint64) bool { return holder != node }) {
			return nil
		}
		codes = append(codes, k)
	}
	return codes
}

func (r *repair) repairChunk(ctx context.Context, d Digest) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	// Another node may have repaired the chunk since selectDeficient.
	listed, err := r.fetchHolders(ctx, []Digest{d})
	if err != nil {
		return err
	}
	h := listed.findHolders(d)
	codes := r.selectCodes(listed, h)
	if len(codes) == 0 {
		return nil
	}
	if err := r.checkRepairSpace(); err != nil {
		return err
	}
	data, err := r.readChunk(ctx, d, r.view.Voters)
	if err != nil {
		return err
	}
	// Each receiver also repairs, and all of them together keep to the rate.
	receiverCount := 1
	// Each iteration adds a holder or a refusing voter.
	for ; len(codes) > 0; codes = r.selectCodes(listed, h) {
		// A copy meets the goal without other nodes.
		k, receivers := codes[0], []uint64{r.nodeID}
		if k > 1 || r.goal == GoalMinority {
			receivers = h.selectLacking(k, r.excludeNodes(listed.writable, &r.refusing))
		}
		if len(receivers) == 0 {
			return fmt.Errorf("only the voters %v of %v can store chunk %s", h.byCode[k], r.view.Voters, d)
		}
		stored, err := r.sendShards(ctx, Chunk{d, data}, k, receivers, listed.shardIndexes)
		if err != nil {
			return err
		}
		h.byCode[k], receiverCount = append(h.byCode[k], stored...), max(receiverCount, len(stored))
	}
	duration := computeTransferDuration(len(data), len(r.view.Voters)-len(listed.failures))
	// An operator waits for these goals.
	if listed.isHeavilyLoaded && r.goal != GoalMargin && r.goal != GoalMinority {
		duration *= loadedRateDivisor
	}
	r.pacer.waitForTransfer(ctx, time.Duration(receiverCount)*min(duration, r.maxChunkDuration))
	return nil
}

// sendShards returns the receivers that have synced their shard of the code k. It fails only if this node is not among them.
func (r *repair) sendShards(ctx context.Context, chunk Chunk, k int, receivers []uint64, shardIndexes map[uint64]int) ([]uint64, error) {
	selectedIndexes := map[uint64]int{}
	for _, node := range receivers {
		selectedIndexes[node] = shardIndexes[node]
	}
	encoded, err := encodeChunks(purposeRepair, r.view.SettledStamp, []Chunk{chunk}, k, selectedIndexes)
	if err != nil {
		return nil, err
	}
	defer encoded.release()
	replies, failures := r.callNodes(ctx, receivers, storeMethod, backgroundTimeout, func(node uint64) [][]byte {
		return encoded.requests[node]
	})
	if err := errors.Join(ctx.Err(), failures[r.nodeID]); err != nil {
		return nil, err
	}
	for node := range failures {
		r.addNode(&r.refusing, node)
	}
	return slices.Collect(maps.Keys(replies)), nil
}

// EnsureLive is EnsureChunks for those of digests that stay live. The peers may collect the others during a long repair,
// so after ErrNotFound it continues with the digests that listLive still returns.
func (s *Store) EnsureLive(ctx context.Context, view View, digests []Digest, goal Goal, listLive func() ([]Digest, error)) error {
	for {
		ensureErr := s.EnsureChunks(ctx, view, digests, goal)
		if !errors.Is(ensureErr, ErrNotFound) {
			return ensureErr
		}
		live, err := listLive()
		if err != nil {
			return err
		}
		remaining := Intersect(digests, live)
		if len(remaining) == len(digests) {
			return ensureErr
		}
		digests = remaining
	}
}
