package engine

import (
	"context"
	"math"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/optimizer"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// minPriorShare is the other groups' share below which they predict nothing. A division by less would magnify the trunk's rounding errors.
const minPriorShare = 1e-3

// computePrior returns what the other groups predict for a group. It reads only candidates, so it passes on nothing that clients could not already see.
func (e *Epoch) computePrior(reader *vectorReader, seed *grouping.Seed, group *Group, aggregate *aggregator.Aggregate) *optimizer.Prior {
	fit := e.getHierarchy().FitPrior(seed, aggregate.Mass)
	prior := &optimizer.Prior{Model: reader.readVector(group.Vectors[priorModel], group.Vectors[CandidateModel]), Precision: fit.Precision}
	prior.IsChecked = e.previous.isChecked(group) && group.Check.HeldCount == 0 && seed.GetState().Optimizer.Backoff == 0
	// Trials stop overfitting without slowing the group.
	if !e.previous.isChecked(group) {
		prior.InitialModel, prior.ClientCount = reader.readVector(e.previous.InitialModel), max(float64(e.previous.ClientCount), aggregate.Mass)
		// The noise of new data averages out over the rounds.
		prior.NoiseRatio = measureNoiseRatio(seed) * group.Check.EstimateRepeatingShare()
	}
	if 1-fit.OwnShare < minPriorShare {
		prior.Prediction = prior.Model
		return prior
	}
	prior.Prediction, prior.Share = make([]float32, e.previous.Layout.ParameterCount), 1-fit.OwnShare
	tensor.Axpy(float32(fit.TrunkShare), e.computeTrunk(reader), prior.Prediction)
	e.addModels(reader, append(fit.Relatives, grouping.Term{Group: seed.ID, Coefficient: -fit.OwnShare}), prior.Prediction)
	tensor.Scale(float32(1/prior.Share), prior.Prediction)
	return prior
}

// measureNoiseRatio returns the variance of the group's signatures over the squared norm of their mean, or 0 if it has no signatures.
func measureNoiseRatio(seed *grouping.Seed) float64 {
	state := seed.GetState()
	if state.CentroidMass == 0 || state.Composite {
		return 0
	}
	return state.SquaredRadius.GetValue() / max(float64(tensor.Dot(seed.GetCentroid(), seed.GetCentroid()))-state.CentroidNoise, math.SmallestNonzeroFloat32)
}

func (e *Epoch) addModels(reader *vectorReader, terms []grouping.Term, sum []float32) {
	for _, term := range terms {
		if term.Coefficient != 0 {
			reader.addVector(term.Coefficient, e.previous.Groups[term.Group].Vectors[CandidateModel], sum)
		}
	}
}

// computeTrunk returns the trunk's model, which the caller must not modify. The releases of one epoch share it.
func (e *Epoch) computeTrunk(reader *vectorReader) []float32 {
	if trunk := e.trunk.Load(); trunk != nil {
		return *trunk
	}
	trunk := make([]float32, e.previous.Layout.ParameterCount)
	if e.addModels(reader, e.getHierarchy().Trunk, trunk); reader.err == nil {
		e.trunk.Store(&trunk)
	}
	return trunk
}

// followPrediction moves the model of a group that has too few clients to release toward what the others predict for it.
func (e *Epoch) followPrediction(ctx context.Context, seed *grouping.Seed, group *Group, evidence *aggregator.Aggregate) error {
	if evidence == nil {
		return nil
	}
	reader := &vectorReader{ctx: ctx}
	release := e.readRelease(reader, seed, group, evidence)
	if reader.err == nil && release.Prior.Share > 0 && release.FollowPrediction(e.previous.Pool.GetConfig().GetOptimizerSettings()) &&
		e.previous.Layout.areStatisticsSupported(reader, group, release.Served) {
		group.replaceCandidate(seed.GetState().Optimizer, Values(release.Served), e.version, e.taskTime)
		seed.GetState().Optimizer.Displaced = true
		// Until the group's first release, its candidate stands for the prior's model.
		if group.Vectors[priorModel] != nil {
			group.Vectors[priorModel] = Values(release.Prior.Model)
		}
	}
	return reader.err
}
