package bench

import (
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/check"
)

// newEvaluator returns the synthetic losses of one check-in, or nil if the run is unchecked. The middle point wins
// every trial, which costs the nodes most, since it is a new blob. The alternatives of a comparison equal the served model, so signatures alone decide merges.
func (s *shard) newEvaluator(scope *connectionScope) client.EvaluateFunc {
	if s.Config.IsUnchecked {
		return nil
	}
	trialLosses, callCount := [1 + len(check.Fractions)]float32{1, 0.9, 0.8, 0.9}, 0
	return func(client.Parameters) (float32, error) {
		scope.startEvaluation()
		if callCount++; callCount == 1 || callCount <= len(trialLosses) && scope.requestedModelCount >= len(check.Fractions) {
			return trialLosses[callCount-1], nil
		}
		return trialLosses[0], nil
	}
}
