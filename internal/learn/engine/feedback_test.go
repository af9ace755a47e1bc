package engine

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
)

// Each client overshoots so far that even a quarter of a candidate's first step raises the loss.
func TestDivergedCandidatesShortenTheStepsUntilOnePasses(t *testing.T) {
	c := newCheckedTraining(t, []float32{1})
	c.clientRate = 300
	c.runCheckedEpochs(20, 6)
	c.expectErrorBelow(1, 0.3)
}

func TestTrialsLengthenStepsThatFallShort(t *testing.T) {
	c := newCheckedTraining(t, []float32{1})
	c.clientRate, c.clientNoise = 0.01, 1
	c.runCheckedEpochs(1, 20)
	stepSize := c.Pool.GetSeed(1).GetState().Optimizer.StepSize
	c.runRounds(8, 1)
	c.runEpoch(nil, c.reports[c.Version]...)
	c.runEpoch(c.runRounds(20, 1))
	if state := c.Pool.GetSeed(1).GetState().Optimizer; state.StepSize < 1.5*stepSize || state.Expansion < 1 {
		t.Errorf("the state is %v, expected an expansion and well over the step size %v", state, stepSize)
	}
}

// The deltas lead from the initial model to the optimum. Added to the trained model, they would lead as far beyond it.
func TestUpdatesFromAnotherGroupsInitialModelKeepTheirBase(t *testing.T) {
	c := newTraining(t, []float32{10, 0}, []float32{-10, 0})
	updates := c.trainClients(300, 2)
	for range 10 {
		c.runEpoch(c.trainClients(6, 1))
	}
	c.Pool.GetSeed(1).GetState().Optimizer.Snapshots = nil
	for batch := range slices.Chunk(updates, 3) {
		for index := range batch {
			batch[index].Group = 1
		}
		c.runEpoch(batch)
	}
	c.expectErrorBelow(1, 0.6)
}

func TestLaggingUpdatesPullTheCandidateBackOnlyIfNoOthersCorrectIt(t *testing.T) {
	group := &Group{Head: &registry.Entry{Model: Values{1}}, Vectors: map[string]Vector{CandidateModel: Values{9}}}
	for laggingShare, expected := range map[float64]float32{0.5: 3, 1: 0} {
		aggregate := &aggregator.Aggregate{CoefficientSum: 1, Bases: []*aggregator.Base{{Weight: laggingShare, Lagging: true}, {Weight: 1 - laggingShare}}}
		if lead := group.computeLead(&vectorReader{ctx: t.Context()}, aggregate); lead[0] != expected {
			t.Errorf("the lead is %v for the lagging share %v, expected %v", lead, laggingShare, expected)
		}
	}
}

func TestCandidateAdvancesWhileMostClientsTrainFromAPausedModel(t *testing.T) {
	c := newCheckedTraining(t, []float32{1})
	c.clientRate, c.evaluatorShare = 0.02, 0.3
	c.applyOperation(api.Operation{Type: api.EventPause})
	c.runCheckedEpochs(40, 20)
	c.applyOperation(api.Operation{Type: api.EventApprove, IsForced: true})
	c.expectErrorBelow(1, 0.6)
}

func TestServedModelIsNotStaleAfterAPartialRelease(t *testing.T) {
	c := newCheckedTraining(t, []float32{1})
	c.clientRate = 2
	c.runCheckedEpochs(1, 8)
	c.runRounds(8, 1)
	c.runEpoch(nil, c.reports[c.Version]...)
	if base, expected := c.GetBase(1), c.Pool.GetSeed(1).GetReleasedMass(); !base.IsLagging || base.Mass != expected {
		t.Errorf("the base is %+v, expected a lagging one with the mass %v", base, expected)
	}
}

// The initial model is the optimum, so all that the 10 clients can teach is the noise of their fixed data.
func TestUncheckedSoleGroupDoesNotFitTheNoiseOfFewClients(t *testing.T) {
	const clientCount = 10
	c := newTraining(t, []float32{1})
	c.ClientCount, c.clientNoise, c.optima[1] = clientCount, 1, c.InitialModel.(Values)
	c.Pool.GetSeed(1).GetState().SquaredRadius = &grouping.RunningMedian{Value: 10}
	for range 50 {
		c.random = rand.New(rand.NewPCG(2, 2))
		c.runEpoch(c.trainClients(clientCount, 1))
	}
	c.expectErrorBelow(1, 0.85/math.Sqrt(clientCount))
}
