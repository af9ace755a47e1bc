// Package quorum makes payloads and blobs durable. It chooses their Reed-Solomon code and their storage nodes, replaces
// slow and failed storage nodes, and decides when enough have synced. Its callers encode and send the fragments.
package quorum

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/acfl/acfl/internal/storage/erasure"
	"github.com/acfl/acfl/internal/storage/placement"
	"github.com/acfl/acfl/internal/storage/segment"
)

const (
	// spareNodeCount reachable nodes are left out of an encoding, so that a slow
	// storage node is hedged with one more fragment instead of a new encoding.
	spareNodeCount = 1
	// The slowest of many storage nodes is slow in most rounds. So a round asks one more
	// storage node than it waits for, for each nodesPerSurplusRequest reachable nodes.
	nodesPerSurplusRequest = 16
	// stallMultiplier hedge delays pass before an encoding that has no spare storage node
	// left is replaced. That doubles the cost of the write, so it must stay rare.
	stallMultiplier     = 3
	extraBytesPerSecond = 64 << 20
)

// Fanout selects how many voters a round asks before any of them is late.
type Fanout int

const (
	// FanoutMinimal minimizes the bytes sent.
	FanoutMinimal Fanout = iota
	// FanoutRedundant sends the same voters larger shards, so that the slowest are not waited for.
	FanoutRedundant
	// FanoutAll asks every voter, and leaves none spare. It is for data that outlives its write, and that no client waits for.
	FanoutAll
)

// Request describes one write.
type Request struct {
	Voters    []uint64
	DataBytes int
	// MaxDataShardCount is from 1, which means whole copies, to erasure.MaxDataShards.
	MaxDataShardCount int
	Fanout            Fanout
	// OmitsSpare lets a degraded cluster use every reachable voter. With 8 of 12 that stores 2.7 copies instead of 3.5,
	// but a slow storage node then costs a new encoding.
	OmitsSpare bool
	// RequiresMargin keeps a degraded cluster from waiving the margin, so that the write has CountNodesForChange holders.
	RequiresMargin bool
	// StartTransfer encodes the data with the code of round.
	StartTransfer func(round *Round) (Transfer, error)
}

// Result describes how a write went.
type Result struct {
	// DataShardCount is that of the round that succeeded.
	DataShardCount                 int
	LateNodeCount, ReencodingCount int
}

// Selector is the part of placement.Selector that a Writer uses.
type Selector interface {
	RankNodes(nodes []uint64) placement.Ranking
	MarkSlow(node uint64)
	MarkUnhealthy(node uint64, latency time.Duration)
}

// Writer is safe for concurrent use.
type Writer struct {
	// ExtraBytes limits the bytes that are added to avoid storage nodes that are reachable
	// but stalled. In an overload many storage nodes stall, and more bytes make it worse.
	ExtraBytes *rate.Limiter

	closed        <-chan struct{}
	selector      Selector
	getHedgeDelay func() time.Duration
}

// NewWriter returns a Writer whose writes fail once closed is. getHedgeDelay returns the time after which a storage node is late.
func NewWriter(closed <-chan struct{}, selector Selector, getHedgeDelay func() time.Duration) *Writer {
	return &Writer{rate.NewLimiter(extraBytesPerSecond, extraBytesPerSecond), closed, selector, getHedgeDelay}
}

// A write is one call of Write. If its newest round stalls or fails, it starts another with fewer data shards,
// which needs fewer storage nodes. The earlier rounds stay in flight, and the first to succeed ends the call.
type write struct {
	*Writer
	request Request
	result  Result
	// voters is sorted, and a storage node's index in it is that of its shard.
	voters   []uint64
	rounds   []*Round
	outcomes chan outcome
	// needsDecision is signaled after a failure, and once a round has all its acknowledgments.
	needsDecision chan struct{}
	// timer fires at hedgeTime.
	timer     *time.Timer
	hedgeTime time.Time
}

// Write succeeds once a majority of the voters has synced fragments, and the data survives the loss of any minority.
func (writer *Writer) Write(ctx context.Context, request Request) (Result, error) {
	voters, err := sortVoters(request.Voters)
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return Result{}, err
	}
	w := &write{Writer: writer, request: request, voters: voters, timer: time.NewTimer(time.Hour), needsDecision: make(chan struct{}, 1)}
	defer w.closeRounds()
	if err := w.waitUntilDurable(ctx); err != nil {
		return w.result, fmt.Errorf("write to a majority of %d voters: %w", len(voters), err)
	}
	return w.result, nil
}

func (w *write) closeRounds() {
	w.timer.Stop()
	for _, r := range w.rounds {
		r.transfer.Close(r.neededCount == 0)
	}
}

// computeRoundBytes returns the bytes that storageNodeCount nodes store.
func (w *write) computeRoundBytes(dataShardCount, storageNodeCount int) int {
	return w.request.DataBytes * storageNodeCount / dataShardCount
}

func (w *write) allowExtraBytes(size int) bool {
	return w.ExtraBytes.AllowN(time.Now(), min(size, extraBytesPerSecond))
}

// chooseDataShardCount returns as many data shards as the state of the voters allows, up to limit.
func (w *write) chooseDataShardCount(rule rule, ranking placement.Ranking, limit int) int {
	storageNodeCount := ranking.ReachableCount - ranking.ReachableCount/nodesPerSurplusRequest
	if w.request.Fanout == FanoutAll {
		storageNodeCount = ranking.ReachableCount
	} else if !w.request.OmitsSpare || !rule.isDegraded {
		storageNodeCount -= spareNodeCount
	}
	forReachable := min(limit, rule.countDataShards(storageNodeCount))
	forHealthy := rule.countDataShards(ranking.HealthyCount)
	extraBytes := w.computeRoundBytes(forHealthy, rule.countStorageNodes(forHealthy)) -
		w.computeRoundBytes(forReachable, rule.countStorageNodes(forReachable))
	// The bytes of a later round are either accounted for by handleTimeout, or required by failures.
	if forHealthy < forReachable && (len(w.rounds) > 0 || w.allowExtraBytes(extraBytes)) {
		return forHealthy
	}
	return forReachable
}

func (w *write) startRound(maxDataShardCount int) (err error) {
	ranking := w.selector.RankNodes(w.voters)
	rule := newRule(len(w.voters), ranking.ReachableCount, w.request.RequiresMargin)
	dataShardCount := w.chooseDataShardCount(rule, ranking, maxDataShardCount)
	// A lagging storage node is hedged at once. It is still asked, which shows when it has recovered.
	surplusCount, askedCount := ranking.ReachableCount/nodesPerSurplusRequest+ranking.LaggingCount, rule.countStorageNodes(dataShardCount)
	askedCount = max(askedCount, min(askedCount+surplusCount, ranking.HealthyCount))
	switch {
	case w.request.Fanout == FanoutAll:
		askedCount = len(w.voters)
	case w.request.Fanout == FanoutRedundant && len(w.rounds) == 0:
		dataShardCount -= dataShardCount * 2 / 5
	}
	layout := rule.newLayout(w.voters, dataShardCount)
	askedCount = max(askedCount, min(layout.TargetNodeCount, ranking.HealthyCount))
	r := &Round{
		Code: erasure.Code{DataShardCount: dataShardCount, ShardCount: len(w.voters)}, Layout: layout, write: w, candidates: ranking.Nodes,
		majority: rule.majority, storageNodeCount: rule.countStorageNodes(dataShardCount),
	}
	if r.transfer, err = w.request.StartTransfer(r); err != nil {
		return err
	}
	if w.outcomes == nil {
		// Each round has fewer data shards than the previous, so ReportOutcome never blocks.
		w.outcomes = make(chan outcome, dataShardCount*len(w.voters))
	}
	r.startTime, r.neededCount = time.Now(), r.storageNodeCount
	w.rounds = append(w.rounds, r)
	w.askCandidates(r, askedCount)
	return nil
}

// askCandidates brings the number of pending storage nodes up to targetCount.
func (w *write) askCandidates(r *Round, targetCount int) {
	count := min(targetCount-len(r.pending), len(r.candidates))
	if count <= 0 {
		return
	}
	r.transfer.SendFragments(r.candidates[:count])
	r.pending, r.candidates = append(r.pending, r.candidates[:count]...), r.candidates[count:]
	w.restartTimer()
}

func (w *write) restartTimer() {
	delay := w.getHedgeDelay()
	w.hedgeTime = time.Now().Add(delay)
	w.timer.Reset(delay)
}

func (w *write) waitUntilDurable(ctx context.Context) error {
	err := w.startRound(w.request.MaxDataShardCount)
	for err == nil {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-w.closed:
			return segment.ErrClosed
		case <-w.timer.C:
		case <-w.needsDecision:
		}
		for err == nil && len(w.outcomes) > 0 {
			received := <-w.outcomes
			r := received.round
			isSender := func(node uint64) bool { return node == received.node }
			r.pending, r.late = slices.DeleteFunc(r.pending, isSender), slices.DeleteFunc(r.late, isSender)
			if received.err != nil {
				err = w.handleFailure(r, received.err)
			} else if r.neededCount--; r.neededCount == 0 {
				w.result.DataShardCount = r.DataShardCount
				return nil
			}
		}
		// A failure may have led to new requests, whose hedge delay has only begun.
		if err == nil && !time.Now().Before(w.hedgeTime) {
			err = w.handleTimeout()
		}
	}
	return err
}

func (w *write) handleFailure(r *Round, cause error) error {
	if r != w.rounds[len(w.rounds)-1] {
		return nil
	}
	if w.askCandidates(r, r.neededCount); len(r.pending)+len(r.late) >= r.neededCount {
		return nil
	}
	if r.DataShardCount == 1 {
		return cause
	}
	w.result.ReencodingCount++
	return w.startRound(r.DataShardCount - 1)
}

func (w *write) handleTimeout() error {
	r := w.rounds[len(w.rounds)-1]
	w.restartTimer()
	if len(r.pending) > 0 {
		for _, node := range r.pending {
			w.selector.MarkSlow(node)
		}
		w.result.LateNodeCount += len(r.pending)
		r.late, r.pending = append(r.late, r.pending...), r.pending[:0]
		w.askCandidates(r, r.neededCount)
		return nil
	}
	// Unless a majority has answered, no encoding can succeed without the late storage nodes. The likely cause is then
	// this node's own link, and more bytes would only prolong the stall. So the others get the majority's time again.
	answeredCount, elapsed := r.storageNodeCount-r.neededCount, time.Since(r.startTime)
	if answeredCount < r.majority || elapsed < max(stallMultiplier*w.getHedgeDelay(), 2*time.Duration(r.majorityLatency.Load())) {
		return nil
	}
	for _, node := range r.late {
		w.selector.MarkUnhealthy(node, elapsed)
	}
	dataShardCount := r.DataShardCount - r.neededCount
	if !w.allowExtraBytes(w.computeRoundBytes(dataShardCount, answeredCount)) {
		return nil
	}
	w.result.ReencodingCount++
	return w.startRound(dataShardCount)
}
