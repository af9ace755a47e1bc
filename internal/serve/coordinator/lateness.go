package coordinator

import (
	"sync/atomic"
	"time"
)

const (
	// An upload is late once its commit has taken maxCommitDelay longer than the fastest one.
	maxCommitDelay = 500 * time.Millisecond
	// lateUploadLoad makes 16 late uploads a congested node.
	lateUploadLoad = congestedLoad / 16
	// Between these counts of late uploads, a node refuses more and more of the rounds that have no invitation.
	lateUploadSoftLimit, lateUploadHardLimit = 48, 64
)

// lateUploadCounter counts the uploads that wait in a queue of the links or the disks. The load of the requests in progress
// has fixed limits, which slow links reach only after a wait of seconds. The zero value is valid, and is safe for concurrent use.
type lateUploadCounter struct {
	count atomic.Int64
	// minDuration is 0 until a commit has succeeded. It is mostly the round trips between the nodes.
	minDuration atomic.Int64
}

// beginCommit counts an upload from the time at which it is late until endCommit is called.
func (l *lateUploadCounter) beginCommit() (endCommit func(isCommitted bool)) {
	startTime := time.Now()
	timer := time.AfterFunc(time.Duration(l.minDuration.Load())+maxCommitDelay, func() { l.count.Add(1) })
	return func(isCommitted bool) {
		if !timer.Stop() {
			l.count.Add(-1)
		}
		// A minimum that loses the race is replaced by a later one.
		duration := max(1, int64(time.Since(startTime)))
		if known := l.minDuration.Load(); isCommitted && (known == 0 || duration < known) {
			l.minDuration.CompareAndSwap(known, duration)
		}
	}
}

// getLoad returns a value on the scale of congestedLoad.
func (l *lateUploadCounter) getLoad() float64 { return float64(lateUploadLoad * l.count.Load()) }

func (l *lateUploadCounter) getPressure() float64 {
	return computePressure(float64(l.count.Load()), lateUploadSoftLimit, lateUploadHardLimit)
}
