package epoch

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

const phasePollInterval = 100 * time.Millisecond

var errLaggingNode = errors.New("the node is behind the cluster")

// phase decides when the leader cancels the parallel calls of one step.
//
// A second attempt repeats most of the work on fewer nodes, so a busy cluster that cancels for mere slowness falls further behind.
// A call is suspect after the timeout, or while its node lags. The calls are cancelled once all running ones are suspect, and
// either none of their nodes has progressed for half of the timeout, or they are stragglers: a second attempt without them
// would have taken no longer than the wait for them has.
type phase struct {
	startTime time.Time
	timeout   time.Duration
	// attemptDuration is that of the last successful attempt.
	attemptDuration time.Duration
	isCurrent       func(node uint64) bool
	getProgressTime func(node uint64) time.Time

	runningNodes []uint64
	finished     nodeDurations
}

func (p *phase) finishCall(node uint64) {
	p.runningNodes, p.finished[node] = subtractNodes(p.runningNodes, []uint64{node}), time.Since(p.startTime)
}

// checkRunningCalls returns the cause for which to cancel them, or nil.
func (p *phase) checkRunningCalls() error {
	elapsed, isLagging := time.Since(p.startTime), !slices.ContainsFunc(p.runningNodes, p.isCurrent)
	if elapsed < p.timeout && !isLagging {
		return nil
	}
	finishedDuration := slices.Max(append(slices.Collect(maps.Values(p.finished)), 0))
	isLate := elapsed >= max(2*finishedDuration, p.attemptDuration)
	isProgressing := func(node uint64) bool { return min(elapsed, time.Since(p.getProgressTime(node))) < p.timeout/2 }
	switch {
	case isLagging && isLate:
		return errLaggingNode
	case !slices.ContainsFunc(p.runningNodes, isProgressing):
		return fmt.Errorf("no progress for %v", p.timeout/2)
	case isLate && len(p.finished) > len(p.runningNodes):
		return fmt.Errorf("no reply after %v, and %d other nodes needed at most %v", elapsed, len(p.finished), finishedDuration)
	}
	return nil
}
