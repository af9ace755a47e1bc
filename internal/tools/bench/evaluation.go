package bench

import (
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/check"
)

// trialLosses are the losses of the served model, and of each of check.Fractions.
type trialLosses [1 + len(check.Fractions)]float32

var (
	// middlePointLosses cost the nodes most, since the winner is a new blob.
	middlePointLosses = trialLosses{1, 0.9, 0.8, 0.9}
	candidateLosses   = trialLosses{1, 0.9125, 0.85, 0.8}
)

// newEvaluator returns the synthetic losses of one check-in, or nil if the run is unchecked. Another group's model is
// worse if areGroupsDistinct. Otherwise it equals the served one, so that signatures alone decide merges.
func (s *shard) newEvaluator(scope *connectionScope, losses trialLosses, areGroupsDistinct bool) client.EvaluateFunc {
	if s.Config.IsUnchecked {
		return nil
	}
	otherLoss, callCount := losses[0], 0
	if areGroupsDistinct {
		otherLoss *= 1.5
	}
	return func(client.Parameters) (float32, error) {
		scope.startEvaluation()
		if callCount++; callCount == 1 || callCount <= len(losses) && scope.requestedModelCount >= len(check.Fractions) {
			return losses[callCount-1], nil
		}
		return otherLoss, nil
	}
}
