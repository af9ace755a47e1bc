package engine

import (
	"math"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestNewCommunityGetsTheInitialModelUntilItsOwnIsBetter(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0})
	c.addCommunity(1, 6, nil, 10, 0)
	foreign := c.addCommunity(1, 0, nil, 1, 10)
	c.runRoutedEpochs(20)
	c.expectModelOf(foreign, 0)

	foreign.group = c.applyIntent(newSplitIntent(c.Pool.GetSeed(1), []float32{10, 0}, foreign.signature)).Child
	c.expectVector(foreign.group, CandidateModel, c.InitialModel.(Values)...)
	foreign.clientCount, c.clientRate = 1, 0.1
	c.runRoutedEpochs(200)
	c.expectModelOf(foreign, foreign.group)
}

func TestChildStartsFromTheEntryThatItsCentroidIsOffered(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0}, []float32{0, 10})
	c.addCommunity(1, 6, nil, 10, 0)
	moved := c.addCommunity(1, 0, c.addCommunity(2, 12, nil, 0, 10).optimum, 1, 10)
	c.runRoutedEpochs(20)
	moved.group = c.applyIntent(newSplitIntent(c.Pool.GetSeed(1), []float32{10, 0}, moved.signature)).Child
	require.True(t, c.Groups[moved.group].Head.ID == c.Groups[2].Head.ID, "the child has the head %v, expected that of group 2", c.Groups[moved.group].Head.ID)
	moved.clientCount, c.clientRate = 2, 0.1
	c.runRoutedEpochs(40)
}

func TestClientsThatMoveToAnUntrainedGroupKeepTheirModel(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0}, []float32{10, 1})
	c.Pool.GetSeed(2).GetState().Support = 20
	large := c.addCommunity(1, 12, nil, 10, 0)
	moved := c.addCommunity(1, 1, large.optimum, 10, 1)
	c.runRoutedEpochs(20)
	moved.group = 2
	c.runRoutedEpochs(30)

	moved.optimum, moved.lowestError = slices.Clone(large.optimum), 1
	tensor.Axpy(1, tensor.DrawNormal(c.random, trainingParameterCount, 0.6), moved.optimum)
	c.runRoutedEpochs(100)
	c.expectModelOf(moved, 2)
}

func TestOperationsAndIdlenessChangeNoRoute(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0}, []float32{10, 1})
	follower, foreign := c.addCommunity(2, 0, c.addCommunity(1, 6, nil, 10, 0).optimum, 10, 1), c.addCommunity(1, 0, nil, 1, 10)
	c.runRoutedEpochs(40)
	expectRoutes := func() {
		t.Helper()
		c.expectModelOf(follower, 1)
		c.expectModelOf(foreign, 0)
	}
	checkpoints := c.Groups[1].Checkpoints
	for _, operation := range []api.Operation{
		{Type: api.EventPause, Group: 2}, {Type: api.EventApprove, Group: 1, IsForced: true},
		{Type: api.EventRollback, Group: 1, Version: checkpoints[len(checkpoints)-1].Version},
	} {
		c.applyOperation(operation)
		expectRoutes()
	}
	c.TaskTime += 8 * secondsPerDay
	c.runEpoch(nil)
	expectRoutes()
}

func TestDescentExcludesAClientThatOnlyTheCentroidWouldCover(t *testing.T) {
	c := newRoutedTraining(t, append([]float32{10, 10}, make([]float32, 1022)...))
	// The model's gain follows the first element of a signature alone.
	c.Layout.SketchDescent = func([]float32) []float32 { return append([]float32{1}, make([]float32, 1023)...) }
	c.addCommunity(1, 6, nil, c.Pool.GetSeed(1).GetCentroid()...)
	related := c.addCommunity(1, 0, nil, append([]float32{1, 13}, make([]float32, 1022)...)...)
	c.runRoutedEpochs(20)
	c.expectModelOf(related, 0)
}

func TestGroupWhoseClientsASpareWinsServesItsModel(t *testing.T) {
	c := newRoutedTraining(t, []float32{-1e-6, 0})
	c.Pool.GetSeed(1).GetState().CentroidMass = 0
	members := c.addCommunity(1, 6, nil, 10, 0)
	c.runRoutedEpochs(20)
	c.expectModelOf(members, 1)
}

func TestRoutedClientTrainsFromTheModelOfItsTicket(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0}, []float32{0, 10})
	c.ClientCount, c.Groups[1].Check.UpdatesPerSecond = 1e6, 1000
	if base := c.selectModel(1, registry.Client{Signature: []float32{-10, 0}}).Base; base.Group != 0 || !base.IsInitial {
		t.Errorf("the base of an uncovered client is %+v, expected the initial model", base)
	}
	client := registry.Client{Signature: c.communities[1].signature}
	deployment := c.selectModel(1, client)
	evaluator := require.Value(c.NewRouter(t.Context())).AssignApplicant(deployment, check.Applicant{HasReported: true})
	client.Decides = true
	for name, assignment := range map[string]Assignment{"unsampled evaluator": evaluator, "deciding client": c.selectModel(1, client).Assignment} {
		if model, _ := assignment.TrainingModel.(Values); assignment.Request != nil || assignment.Base.Group != 1 || !slices.Equal(model, c.readVector(1, ServedModel)) {
			t.Errorf("the %s does not train from the head of group 1; its base is %+v", name, assignment.Base)
		}
	}
	c.applyOperation(api.Operation{Type: api.EventRollback, Group: 2, Version: c.Groups[2].Checkpoints[0].Version})
	if !c.Pool.IsModelDiscarded(deployment.Base.Group, deployment.Base.Version) {
		t.Errorf("the rollback of the offer does not discard the base %+v", deployment.Base)
	}
}

func TestFirstUncheckedReleaseStartsFromTheOffer(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0}, []float32{10, 1})
	follower := c.addCommunity(2, 0, c.addCommunity(1, 12, nil, 10, 0).optimum, 10, 1)
	c.runRoutedEpochs(40)
	deployment := c.selectModel(2, registry.Client{Signature: follower.signature})
	updates := make([]testUpdate, 6)
	for index := range updates {
		delta := tensor.DrawNormal(c.random, trainingParameterCount, 0.3)
		tensor.Axpy(1, follower.optimum, delta)
		tensor.Axpy(-1, deployment.Offer.Model.(Values), delta)
		updates[index] = c.newUpdates(1, 2, deployment.Base, Values(delta))[0]
		updates[index].Client = grouping.ClientKey{0xff, byte(index)}
		updates[index].scaleDelta(c.clientRate)
	}
	c.runEpoch(updates[:3])
	c.runEpoch(updates[3:])
	c.expectModelOf(follower, 2)
}

func TestReviewerGetsTheGainOverTheRunnerUp(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0})
	parent := c.addCommunity(1, 12, nil, 10, 0)
	c.runRoutedEpochs(20)
	group := c.applyIntent(newSplitIntent(c.Pool.GetSeed(1), []float32{10, 0}, []float32{10, 3})).Child
	child := c.addCommunity(group, 6, nil, 10, 3)
	child.lowestError = math.Inf(1)
	c.runRoutedEpochs(40)
	parentError, ownError := child.measureError(c.checkIn(parent).Offer.Model), child.measureError(c.checkIn(child).Offer.Model)
	actual, expectedGain := c.Pool.GetSeed(group).GetState().NeighborComparison, parentError*parentError-ownError*ownError
	require.True(t, actual.GetNeighbor() == 1 && actual.ClientCount >= 12 && math.Abs(actual.MeanGain-expectedGain) < 0.1*expectedGain,
		"the measurement is %v, expected a gain of %.2f over group 1 from 12 clients", actual, expectedGain)
}
