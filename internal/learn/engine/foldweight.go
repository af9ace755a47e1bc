package engine

import (
	"cmp"
	"context"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// maxRetirementWeight keeps a retired group's updates observable in the candidate, without an effect on the successor's clients.
	maxRetirementWeight = 1e-4
	// minCandidateWeight keeps every weight positive in float32.
	minCandidateWeight = 1e-20
	// maxFoldDistance is the distance between two candidates from which the folded one loses weight, relative to
	// the successor's distance from the initial model. Equally trained models have at most 2.
	maxFoldDistance = 3
)

// computeCandidateWeight returns the folded group's weight in the successor's candidate, buffer and optimizer state.
// It is at most change.FoldWeight. Beyond maxFoldDistance it falls with the squared distance, as a clipped delta's does,
// unless isTrusted is set and the folded group is the larger.
func (e *Editor) computeCandidateWeight(ctx context.Context, previous *grouping.Pool, change grouping.Change, isTrusted bool) (float32, error) {
	weight := float64(change.FoldWeight)
	if change.Type == api.EventRetire {
		weight = min(weight, maxRetirementWeight)
	} else if isTrusted && weight > 0.5 {
		return change.FoldWeight, nil // The successor can be untrained, and most clients need the folded model.
	}
	reader := vectorReader{ctx: ctx}
	successor, folded := reader.readVector(e.state.Groups[change.Successor].Vectors[CandidateModel]), reader.readVector(e.state.Groups[change.Group].Vectors[CandidateModel])
	initial := reader.readVector(e.state.InitialModel)
	if reader.err != nil {
		return 0, reader.err
	}
	squaredDistance := float64(tensor.SquaredDistance(folded, successor))
	// A buffer without a scale takes that of the successor.
	if buffer := previous.GetSeed(change.Group).GetState().Aggregator.Buffer; buffer.Scale > 0 {
		squaredDistance = max(squaredDistance, buffer.MaxNorm*buffer.MaxNorm)
	}
	typicalNorm := previous.GetSeed(change.Successor).GetState().Aggregator.TypicalNorm
	squaredScale := cmp.Or(max(float64(tensor.SquaredDistance(successor, initial)), typicalNorm*typicalNorm), float64(tensor.Dot(initial, initial)))
	if limit := maxFoldDistance * maxFoldDistance * squaredScale; limit > 0 && squaredDistance > limit {
		weight = max(weight*limit/squaredDistance, minCandidateWeight)
	}
	return float32(weight), nil
}

// limitBufferWeight returns the weight of the folded buffer: candidateWeight, unless its coefficients would then exceed those of the successor's
// fresh updates. A damped successor would otherwise need hundreds of updates before no folded client dominates its buffer.
func limitBufferWeight(previous *grouping.Pool, change grouping.Change, candidateWeight float32) float32 {
	buffer := previous.GetSeed(change.Group).GetState().Aggregator.Buffer
	if buffer.CoefficientSum == 0 {
		return candidateWeight
	}
	freshDivisor := previous.GetSeed(change.Successor).GetState().Optimizer.GetFreshDivisor(previous.GetConfig().GetOptimizerSettings())
	return min(candidateWeight, float32(buffer.Mass/buffer.CoefficientSum/freshDivisor))
}
