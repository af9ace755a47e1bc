package pacing

import "math"

// The delay of a client that a rate limit defers is one to two times the backlog, within these bounds.
// The upper one spreads a burst that recurs each hour over a whole hour.
const minBacklogSeconds, maxBacklogSeconds = 30, 3600

// maxRate replaces an infinite rate.
const maxRate = 1e12

// limiter is a token bucket with priorities. It also counts the clients that it has deferred, to spread their returns.
type limiter struct {
	rate, burstCount float64
	// Both counts drain at rate.
	usedCount, deferredCount float64
	time                     float64
}

// advanceTime drains the counts at the given rate, which may differ from that of the last call.
func (l *limiter) advanceTime(now, rate, burstSeconds float64) {
	l.rate = min(max(rate, 1/maxRate), maxRate)
	l.burstCount = max(l.rate*burstSeconds, 1)
	drainedCount := l.rate * max(now-l.time, 0)
	l.usedCount = min(max(l.usedCount-drainedCount, 0), l.computeMaxUsedCount(1)+2)
	l.deferredCount, l.time = max(l.deferredCount-drainedCount, 0), max(now, l.time)
}

// computeMaxUsedCount returns up to which usedCount a client with priority, from 0 to 1, may take a token. Any client may use the
// first half of the burst, so a limit that does not bind defers none. The second half, at least one token, is divided by priority.
func (l *limiter) computeMaxUsedCount(priority float64) float64 {
	halfCount := (l.burstCount - 1) / 2
	return halfCount + math.Sqrt(priority)*max(halfCount, 1)
}

func (l *limiter) hasToken(priority float64) bool {
	return l.usedCount <= l.computeMaxUsedCount(priority)
}

// scheduleReturn returns the delay of a deferred client. The clients of a burst return at about 70% of the rate.
func (l *limiter) scheduleReturn(draw float64, isCounted bool) (seconds float64) {
	if isCounted {
		l.deferredCount = min(l.deferredCount+1, l.rate*maxBacklogSeconds)
	}
	return min(max(l.deferredCount/l.rate, minBacklogSeconds), maxBacklogSeconds) * (1 + draw)
}

func (l *limiter) isUnused(now float64) bool {
	return max(l.usedCount, l.deferredCount) <= l.rate*(now-l.time)
}
