package pacing

//go:generate protoc --proto_path=../../.. --go_out=../../.. --go_opt=paths=source_relative internal/learn/pacing/state.proto

import "github.com/acfl/acfl/api"

const (
	// worthwhileGain is the share of its loss by which a group must improve to count as learning.
	worthwhileGain = 0.005
	// A group has converged after updatesPerClient updates for each of its clients without such a gain, within these limits.
	// Further passes over the same clients add no evidence. The lower limit lets a tiny group decide several trials first.
	updatesPerClient, minUpdateCount, maxUpdateCount = 3, 100, 500
	// A gap between trials counts for at most maxGapSeconds, or the time before it if that is longer.
	// The day of a community that trains at night is no evidence of convergence, and neither is an outage.
	maxGapSeconds = 3600
)

// RecordTrial returns the progress after a trial that ended at now, when the group of clientCount clients had released updateCount updates.
// gain is the share of the loss that the trial has saved. The receiver may be nil.
//
// A client of a converged group waits for as long as the group has not improved, so the passes over its clients
// grow only with the logarithm of that time, whatever the fleet's own pace.
func (p *Progress) RecordTrial(gain float64, updateCount uint64, clientCount, now float64) *Progress {
	if p == nil || p.Gain+gain >= worthwhileGain || updateCount < p.FirstUpdateCount {
		return &Progress{LastTrialAt: now, FirstUpdateCount: updateCount}
	}
	next := &Progress{LastTrialAt: now, FirstUpdateCount: p.FirstUpdateCount, Gain: p.Gain + gain}
	next.ActiveSeconds = p.ActiveSeconds + min(now-p.LastTrialAt, max(p.ActiveSeconds, maxGapSeconds))
	if float64(updateCount-p.FirstUpdateCount) >= min(max(updatesPerClient*clientCount, minUpdateCount), maxUpdateCount) {
		next.IntervalSeconds = min(next.ActiveSeconds, api.RefreshIntervalSeconds)
	}
	return next
}
