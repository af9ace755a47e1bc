package quorum

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/storage/erasure"
)

// A Transfer sends the fragments of one Round. Its methods are called from the goroutine of Write, and must not block.
type Transfer interface {
	// SendFragments leads to one call of Round.ReportOutcome for each of nodes. A node is passed at most once.
	SendFragments(nodes []uint64)
	// Close is called when Write returns. isDurable is true for the round that succeeded.
	Close(isDurable bool)
}

// A Layout describes where the fragments of one Round belong.
type Layout struct {
	// Voters is sorted, and must not be modified.
	Voters []uint64
	// TargetNodeCount storage nodes make the data durable and give it its margin.
	// Write does not wait for the margin of an odd number of voters.
	TargetNodeCount int
}

// A Round tries to make data durable with one code. Acknowledgments of different rounds are never added together.
type Round struct {
	erasure.Code
	Layout
	write             *write
	startTime         time.Time
	majority          int
	storageNodeCount  int
	acknowledgedCount atomic.Int64
	// majorityLatency is the time from startTime until a majority had acknowledged, in nanoseconds.
	majorityLatency atomic.Int64

	// Only the goroutine of Write uses the remaining fields.
	transfer    Transfer
	neededCount int
	// candidates have not been asked. Of the storage nodes that have not answered, late
	// ones have exceeded the hedge delay, and pending ones have not.
	candidates, pending, late []uint64
}

type outcome struct {
	round *Round
	node  uint64
	err   error
}

// GetShardIndex returns the index of the shard that the voter node stores.
func (l Layout) GetShardIndex(node uint64) int {
	return slices.Index(l.Voters, node)
}

// ReportOutcome records that node has synced its fragment, or has failed with err. It never blocks.
func (r *Round) ReportOutcome(node uint64, err error) {
	r.write.outcomes <- outcome{r, node, err}
	if err == nil {
		count := int(r.acknowledgedCount.Add(1))
		if count == r.majority {
			r.majorityLatency.Store(int64(time.Since(r.startTime)))
		}
		// Waking Write for each storage node would cost more than the encoding.
		if count != r.storageNodeCount {
			return
		}
	}
	syncutil.Notify(r.write.needsDecision)
}
