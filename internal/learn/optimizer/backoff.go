package optimizer

// maxBackoff keeps the steps large enough for a later trial to pass.
const maxBackoff = 4

// AdaptToTrial halves the steps after a candidate has diverged, and doubles them again after one has passed. Unlike the
// cosine of the deltas, held-out losses also reveal saturated units, and a reset erases the movement that the cosine needs.
//
// A candidate that is merely worse than the served model leaves the steps unchanged. The served model averages the noise
// of many candidates, and shorter steps would slow the directions that still improve; see journal/trust-region.md.
//
// While a group recovers, its momentum still points along the steps that diverged, and must restart.
func (s *State) AdaptToTrial(hasPassed, hasDiverged bool) (mustRestartMomentum bool) {
	isRecovering := hasPassed && !hasDiverged && s.Backoff > 0
	if isRecovering {
		s.Backoff--
	} else if hasDiverged {
		s.Backoff = min(s.Backoff+1, maxBackoff)
	}
	return isRecovering
}

func (s *State) getBackoffFactor() float32 { return 1 / float32(uint32(1)<<s.Backoff) }
