package epoch

import (
	"log/slog"
	"strconv"
	"time"
)

// slowWorkDuration is the duration from which an attempt, or a node's part of one, logs its phases.
const slowWorkDuration = 3 * time.Second

// phaseTimer measures consecutive phases. It is not safe for concurrent use.
type phaseTimer struct {
	startTime, phaseTime time.Time
	attributes           []any
}

func newPhaseTimer() *phaseTimer {
	now := time.Now()
	return &phaseTimer{startTime: now, phaseTime: now}
}

// endPhase logs the time since the previous phase under key, with further attributes, and returns it.
func (t *phaseTimer) endPhase(key string, attributes ...any) time.Duration {
	duration := time.Since(t.phaseTime)
	t.phaseTime = t.phaseTime.Add(duration)
	t.attributes = append(append(t.attributes, key, roundSeconds(duration)), attributes...)
	return duration
}

func (t *phaseTimer) logIfSlow(logger *slog.Logger, message string, attributes ...any) {
	if t.phaseTime.Sub(t.startTime) >= slowWorkDuration {
		logger.Info(message, append(attributes, t.attributes...)...)
	}
}

func roundSeconds(duration time.Duration) float64 { return float64(duration.Milliseconds()) / 1000 }

// nodeDurations holds the time after which each node finished a phase.
type nodeDurations map[uint64]time.Duration

// LogValue implements slog.LogValuer.
func (n nodeDurations) LogValue() slog.Value {
	seconds := map[string]float64{}
	for node, duration := range n {
		seconds[strconv.FormatUint(node, 10)] = roundSeconds(duration)
	}
	return slog.AnyValue(seconds)
}
