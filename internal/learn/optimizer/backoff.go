package optimizer

import "math"

// maxBackoff keeps the steps large enough for a later trial to pass once the clients' data has changed.
const maxBackoff = 4

// AdaptToTrial sets the length of later steps by the clients' held-out losses. Unlike the cosine of the deltas,
// those also reveal overfitting, biased updates and saturated units. relativeFraction is the trial's winning
// fraction over its smallest one, or 0 if no point passed.
//
// A candidate that passes at no point and has a higher loss halves the steps. One that passes doubles them for each
// doubling of the winning fraction. The smallest fraction leaves them: the served model then averages the noise of
// many candidates, and shorter steps would only slow the directions that are still improving.
func (s *State) AdaptToTrial(relativeFraction, lossChange float64) (mustRestartMomentum bool) {
	switch {
	case relativeFraction > 0:
		s.Backoff = max(s.Backoff-math.Log2(relativeFraction), 0)
	case lossChange > 0:
		s.Backoff = min(s.Backoff+1, maxBackoff)
		return true
	}
	return false
}

func (s *State) getBackoffFactor() float32 { return float32(math.Exp2(-s.Backoff)) }
