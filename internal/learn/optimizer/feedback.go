package optimizer

import "math"

const (
	// maxBackoff keeps the steps large enough for a later trial to pass.
	maxBackoff = 4
	// maxExpansion bounds State.Expansion, and the doublings that one trial can indicate.
	maxExpansion = 2
	// maxDampingFactor bounds the factor by which one trial lowers the damping.
	maxDampingFactor = 8
)

// Trial is what clients' held-out losses show of the line from the served model to a candidate.
type Trial struct {
	// BestFraction is the position of the lowest loss: 0 is the served model, and 1 the candidate. It can be +Inf.
	BestFraction float64
	// Mass is the released mass between the two models.
	Mass                   float64
	HasPassed, HasDiverged bool
}

// AdaptToTrial lengthens the steps while the lowest loss lies beyond the candidate, and shortens them after an overshoot.
//
//   - The radius of the singular values follows BestFraction, but never falls below that of a group without trials.
//   - The step size grows if even twice the step would have fallen short. The damping then falls by the
//     whole shortfall. It is that of a converged model, or of more clients than the group now has.
//   - A diverged candidate halves the whole step, and a passed one doubles it again. Unlike the cosine of the
//     deltas, losses also reveal saturated units, and a reset erases the movement that the cosine needs.
//
// A candidate that is merely worse does not lower the step size. The served model averages the noise of many
// candidates, and shorter steps would slow the directions that still improve.
//
// During a backoff the momentum points along steps that diverged and outweighs the shortened ones, so it must restart.
func (s *State) AdaptToTrial(trial Trial) (mustRestartMomentum bool) {
	mustRestartMomentum = s.Backoff > 0
	if trial.HasDiverged {
		s.Backoff = min(s.Backoff+1, maxBackoff)
	} else if trial.HasPassed && s.Backoff > 0 {
		s.Backoff--
	}
	doublingCount := min(max(math.Log2(trial.BestFraction), -1), maxExpansion)
	// Only a passed trial has a quorum against false reports.
	if trial.Mass > 0 && s.RoundMass > 0 && (trial.HasPassed || doublingCount < 0) {
		// The trials of one round together count once. A line that spans many rounds shows little of one step.
		weight := min(trial.Mass/s.RoundMass, s.RoundMass/trial.Mass)
		s.Expansion = min(max(s.Expansion+weight*doublingCount, 0), maxExpansion)
		s.StepSize = min(s.StepSize*math.Exp2(weight*max(doublingCount-1, 0)), maxStepSize)
		// Only the staleness in a round delays the effect of a lower damping.
		dampingWeight := min(trial.Mass/max(s.RoundMass-s.Damping, trial.Mass), s.RoundMass/trial.Mass)
		damping := s.Damping / math.Pow(min(max(trial.BestFraction/2, 1), maxDampingFactor), dampingWeight)
		s.Damping, s.RoundMass = damping, max(s.RoundMass-s.Damping, 0)+min(damping, s.RoundMass)
	}
	return mustRestartMomentum
}

func (s *State) getBackoffFactor() float32 { return 1 / float32(uint32(1)<<s.Backoff) }
