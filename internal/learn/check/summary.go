package check

import (
	"fmt"

	"github.com/acfl/acfl/api"
)

var verdictNames = map[Result_Verdict]string{Result_VERDICT_INCONCLUSIVE: "inconclusive", Result_VERDICT_PASSED: "passed", Result_VERDICT_WORSE: "worse"}

// Summarize returns the check as operators see it. isChecked is false if the group's candidates are served without a trial.
// It omits a trial of fewer than minClientCount clients, whose mean and standard error can be single clients' losses.
func (s *State) Summarize(isChecked, isApprovable bool, minClientCount int) api.Release {
	release := api.Release{
		IsApprovable: isApprovable, HeldCount: s.HeldCount, ResetCount: s.ResetCount, ResetVersion: s.ResetVersion, DroppedUpdateCount: s.DroppedUpdateCount,
		ReportCount: len(s.Trial.GetVotes()), EvaluatorShare: s.estimateEvaluatorShare(),
	}
	if result := s.LastResult; result != nil && int(result.ClientCount) >= minClientCount {
		release.LastTrial = &api.Trial{
			Version: result.Version, Verdict: verdictNames[result.Verdict], Fraction: result.Fraction, IsDiverged: result.Diverged,
			ClientCount: result.ClientCount, LossChange: result.LossChange, StandardError: result.StandardError,
		}
	}
	switch {
	case s.Paused && isApprovable:
		release.State, release.Reason = api.ReleasePaused, "An operator paused releases, and a model awaits approval."
	case s.Paused:
		release.State, release.Reason = api.ReleasePaused, "An operator paused releases, and no model has passed since the last one."
	case !isChecked && s.Trial == nil && s.Lag == nil:
		release.State, release.Reason = api.ReleaseUnchecked, "Too few clients report held-out losses, so each candidate is served without a check."
	case s.HeldCount > 0:
		release.State = api.ReleaseHeld
		release.Reason = "Too few clients evaluated the last candidate to show their losses"
		if trial := release.LastTrial; trial != nil {
			release.Reason = fmt.Sprintf("The last candidate changed the held-out loss of %d clients by %+.3g (standard error %.2g)",
				trial.ClientCount, trial.LossChange, trial.StandardError)
		}
		release.Reason += fmt.Sprintf("; worse candidates since the last release: %d, of which diverged and reset: %d.", s.HeldCount, s.ResetCount)
	case s.Lag != nil:
		release.State, release.Reason = api.ReleaseEvaluating, fmt.Sprintf("Clients are evaluating a candidate; reports so far: %d.", release.ReportCount)
	default:
		release.State, release.Reason = api.ReleaseCurrent, "The served model is the latest candidate."
	}
	if s.DroppedUpdateCount > 0 {
		release.Reason += fmt.Sprintf(" Updates that resets have dropped: %d.", s.DroppedUpdateCount)
	}
	return release
}
