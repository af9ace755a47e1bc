package check

import (
	"math"
	"slices"
)

const (
	// maxTrackedClientCount bounds State.TrackedClients. A client leaves them after trackingTimeoutSeconds without an update.
	maxTrackedClientCount, trackingTimeoutSeconds = 8, 28 * 24 * 3600
	// A client that has never returned is overdue after overdueMultiple of another's interval, and at least minOverdueSeconds.
	overdueMultiple, minOverdueSeconds = 4, 2 * 24 * 3600
	// signatureNormTolerance is the relative change of a signature's norm that rounding can explain.
	signatureNormTolerance = 1e-3
	// A client whose signature has changed repeats its data again after repetitionSeconds without a further change.
	repetitionSeconds = 7 * 24 * 3600
)

// RecordSignatureNorm records the signature of an update of client at task time now, if that client is tracked or can be.
func (s *State) RecordSignatureNorm(client uint64, norm float32, now float64) {
	index := slices.IndexFunc(s.TrackedClients, func(tracked *TrackedClient) bool { return tracked.Client == client })
	if index < 0 {
		s.TrackedClients = slices.DeleteFunc(s.TrackedClients, func(tracked *TrackedClient) bool { return now-tracked.UpdatedAt > trackingTimeoutSeconds })
		if len(s.TrackedClients) < maxTrackedClientCount {
			s.TrackedClients = append(s.TrackedClients, &TrackedClient{Client: client, SignatureNorm: norm, UnchangedSince: now, UpdatedAt: now})
		}
		return
	}
	tracked := s.TrackedClients[index]
	// Only a client that returns is evidence, so one that is long overdue by the interval of another frees its slot.
	overdueSeconds := max(overdueMultiple*(now-tracked.UpdatedAt), minOverdueSeconds)
	s.TrackedClients = slices.DeleteFunc(s.TrackedClients, func(other *TrackedClient) bool {
		return !other.HasChanged && other.UpdatedAt == other.UnchangedSince && now-other.UpdatedAt > overdueSeconds
	})
	if tracked.UpdatedAt = now; math.Abs(float64(norm-tracked.SignatureNorm)) > signatureNormTolerance*float64(norm) {
		tracked.SignatureNorm, tracked.UnchangedSince, tracked.HasChanged = norm, now, true
	}
}

// EstimateRepeatingShare returns the share of the returning clients that train on the same data again, or 1 if none has returned.
func (s *State) EstimateRepeatingShare() float64 {
	var repeatingCount, changingCount float64
	for _, tracked := range s.TrackedClients {
		if unchangedSeconds := tracked.UpdatedAt - tracked.UnchangedSince; tracked.HasChanged && unchangedSeconds <= repetitionSeconds {
			changingCount++
		} else if unchangedSeconds > 0 {
			repeatingCount++
		}
	}
	return 1 - changingCount/max(changingCount+repeatingCount, 1)
}
