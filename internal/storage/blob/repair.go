package blob

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/storage/erasure"
	"github.com/acfl/acfl/internal/storage/segment"
)

const (
	maxConcurrentRepairs = 4
	// repairBytesPerSecond keeps the nodes of a returning zone from saturating the links of those that carry its clients.
	repairBytesPerSecond = 32 << 20
	// A write uses a voter's position as its shard index, and a cluster has at most firstRepairIndex members.
	firstRepairIndex = 64
)

// Goal selects what Ensure stores. A whole copy meets every goal.
type Goal int

const (
	// GoalCopy requires the whole blob.
	GoalCopy Goal = iota
	// GoalOwnShare requires as much as any write can have counted on this node.
	GoalOwnShare
	// GoalMargin requires the whole blob, unless it survives the loss of half the voters. If a majority
	// meets this goal, the blob survives the loss of any minority after one change of the voters.
	GoalMargin
	// GoalSmallerCode gives a blob without that margin a code of fewer data shards, which has the margin once
	// every serving voter meets this goal. It promises nothing by itself, but spares GoalMargin the whole copies.
	GoalSmallerCode
)

// A repair is one call of Ensure.
type repair struct {
	*Store
	stamp     uint64
	voters    []uint64
	goal      Goal
	localKeys []segment.Key
	inventory inventory
	// peerCount is the number of voters that inventory covers.
	peerCount int
}

// Ensure returns nil once what this node has synced of each of digests meets goal. It fetches the blobs of which it has too little,
// or only corrupt records, and does no I/O for the others. A blob that cannot be found does not prevent the repair of the rest.
func (s *Store) Ensure(ctx context.Context, stamp uint64, digests []Digest, voters []uint64, goal Goal) error {
	digests = slices.DeleteFunc(slices.Clone(digests), func(d Digest) bool { return s.records.Retain(segment.Key(d), stamp) })
	r := repair{Store: s, stamp: stamp, voters: voters, goal: GoalCopy}
	isIndexShared := slices.ContainsFunc(s.listPeers(voters), func(peer uint64) bool { return computeRepairIndex(peer) == computeRepairIndex(s.nodeID) })
	if goal != GoalCopy && len(digests) > 0 && !isIndexShared {
		r.goal, r.localKeys = goal, s.listReadableKeys()
		r.inventory, r.peerCount = s.fetchInventory(ctx, voters)
	}
	var repairs errgroup.Group
	repairs.SetLimit(maxConcurrentRepairs)
	for _, d := range digests {
		repairs.Go(func() error { return r.repairBlob(ctx, d) })
	}
	return repairs.Wait()
}

// computeRepairIndex returns the index of the shards that node computes for itself. The index that it had in a write
// is unknown once the voters have changed, and an unreachable node may have any of those.
func computeRepairIndex(node uint64) int {
	return firstRepairIndex + int(node%(erasure.MaxShards-firstRepairIndex))
}

func (r repair) repairBlob(ctx context.Context, d Digest) error {
	missingCodes, needsCopy := r.listMissingCodes(d)
	if len(missingCodes) == 0 && !needsCopy {
		return nil
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if r.checkRepairSpace != nil {
		if err := r.checkRepairSpace(); err != nil {
			return err
		}
	}
	data, err := r.Get(ctx, d, r.voters)
	if err != nil {
		return err
	}
	r.paceFetch(ctx, len(data))
	if needsCopy {
		return r.records.Put(ctx, segment.Record{Key: segment.Key(d), Stamp: r.stamp, Body: data})
	}
	var records []segment.Record
	for _, k := range missingCodes {
		fragment, err := erasure.EncodeFragment(erasure.ID(d), data, k, computeRepairIndex(r.nodeID))
		if err != nil {
			return err
		}
		records = append(records, segment.Record{Key: computeRecordKey(fragment), Stamp: r.stamp, Body: fragment.Encoded})
	}
	return r.records.Put(ctx, records...)
}

// listMissingCodes returns the numbers of data shards for which this node still needs a shard that no peer was counted for.
func (r repair) listMissingCodes(d Digest) (codes []int, needsCopy bool) {
	if r.goal == GoalCopy {
		return nil, true
	}
	h := r.inventory.countHolders(d)
	codes = h.selectCodes(r.goal, len(r.voters), slices.Contains(r.voters, r.nodeID))
	if k := min(r.peerCount+1-len(r.voters)/2, erasure.MaxDataShards); codes == nil && r.goal == GoalSmallerCode && k > 1 {
		codes = []int{k}
	}
	if codes == nil {
		return nil, true
	}
	for _, key := range r.localKeys {
		if digestPrefix(key[:]) != digestPrefix(d[:]) {
			continue
		}
		if k, index := parseRecordKey(d, key); !slices.Contains(h.shardIndexes[k], index) && r.records.Retain(key, r.stamp) {
			codes = slices.DeleteFunc(codes, func(code int) bool { return code == k })
		}
	}
	return codes, false
}

// paceFetch delays a repair or a backup that has fetched byteCount bytes.
func (s *Store) paceFetch(ctx context.Context, byteCount int) {
	syncutil.Sleep(ctx, s.repairLimiter.ReserveN(time.Now(), min(byteCount, repairBytesPerSecond)).Delay())
}

// EnsureLive is Ensure for those of digests that stay live. The peers may collect the others during a long fetch,
// so after ErrNotFound it continues with the digests that listLive still returns.
func (s *Store) EnsureLive(ctx context.Context, stamp uint64, digests []Digest, voters []uint64, goal Goal, listLive func() ([]Digest, error)) error {
	for {
		ensureErr := s.Ensure(ctx, stamp, digests, voters, goal)
		if !errors.Is(ensureErr, ErrNotFound) {
			return ensureErr
		}
		live, err := listLive()
		if err != nil {
			return err
		}
		remaining := slices.DeleteFunc(slices.Clone(digests), func(d Digest) bool { return !slices.Contains(live, d) })
		if len(remaining) == len(digests) {
			return ensureErr
		}
		digests = remaining
	}
}
