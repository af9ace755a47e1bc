package engine

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
)

// newTrainedGroups returns a trained group at each centroid, with one community that then stops reporting.
func newTrainedGroups(t *testing.T, centroids ...[]float32) *routedTraining {
	c := newRoutedTraining(t, centroids...)
	for index, centroid := range centroids {
		c.addCommunity(uint64(index+1), 6, nil, centroid...)
	}
	c.runRoutedEpochs(20)
	for _, m := range c.communities {
		m.clientCount = 0
	}
	return c
}

func TestFoldedModelIsNotServedIfWithdrawnUnprovenOrExpired(t *testing.T) {
	for name, test := range map[string]struct {
		operation                         api.EventType
		isUnproven, isTrailing, isExpired bool
		expectedGroup                     uint64
	}{
		"merged":   {operation: api.EventMerge, expectedGroup: 2},
		"retired":  {operation: api.EventRetire},
		"unproven": {operation: api.EventMerge, isUnproven: true},
		"trailing": {operation: api.EventMerge, isTrailing: true},
		"expired":  {operation: api.EventMerge, isExpired: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTrainedGroups(t, []float32{10, 0}, []float32{0, 10})
			c.Groups[2].Check.Unproven, c.Groups[2].Check.Trailing = test.isUnproven, test.isTrailing
			editor := NewEditor(c.State)
			require.Value(editor.ApplyOperation(t.Context(), api.Operation{Type: test.operation, Group: 2, Successor: 1}, nil))
			if c.State, c.communities[1].group = editor.GetState(), 1; test.isExpired {
				c.TaskTime += c.Pool.GetConfig().RetireAfterSeconds + 1
			}
			c.runEpoch(nil)
			c.expectModelOf(c.communities[1], test.expectedGroup)
		})
	}
}

func TestChainOfMergesRetainsTheTwoLargestModels(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0}, []float32{0, 10}, []float32{-10, 0}, []float32{0, -10})
	supports := map[uint64]float64{2: 50, 3: 10, 4: 100}
	for id := uint64(4); id > 1; id-- {
		c.Pool.GetSeed(id).GetState().Support, c.communities[id-1].group = supports[id], 1
		c.applyIntent(grouping.Intent{Type: api.EventMerge, Group: id, Successor: id - 1})
	}
	for index, expectedGroup := range []uint64{1, 2, 0, 4} {
		c.expectModelOf(c.communities[index], expectedGroup)
	}
}

func TestUnprovenModelIsNoSubstitute(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0}, []float32{0, 10})
	misassigned := c.addCommunity(1, 0, c.communities[1].optimum, 0, 10)
	c.expectModelOf(misassigned, 2)
	c.Groups[2].Check.Unproven = true
	c.expectModelOf(misassigned, 0)
}

func TestTicketNamesTheModelThatARoutedClientTrainsFrom(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0}, []float32{0, 10})
	c.ClientCount, c.Groups[1].Check.UpdatesPerSecond = 1e6, 1000
	router := require.Value(c.NewRouter(t.Context()))
	if base := router.SelectModel(1, []float32{-10, 0}).Base; base.Group != 0 || base.Mass != initialModelMass {
		t.Errorf("the base of an uncovered client is %+v, expected the initial model", base)
	}
	deployment := router.SelectModel(1, c.communities[1].signature)
	assignment := router.AssignApplicant(deployment, check.Applicant{HasReported: true})
	if model, _ := assignment.TrainingModel.(Values); assignment.Request != nil || assignment.Base.Group != 1 || !slices.Equal(model, c.readVector(1, ServedModel)) {
		t.Errorf("an evaluator that is not sampled does not train from the served model of group 1; its base is %+v", assignment.Base)
	}
	c.applyOperation(api.Operation{Type: api.EventRollback, Group: 2, Version: c.Groups[2].Checkpoints[0].Version})
	if !c.Pool.IsModelDiscarded(deployment.Base.Group, deployment.Base.Version) {
		t.Errorf("the rollback of the substitute does not discard the base %+v", deployment.Base)
	}
}

func TestNoiseOfACentroidDoesNotUncoverItsClients(t *testing.T) {
	// The second element is the estimation noise.
	c := newTrainedGroups(t, []float32{8, 10})
	members := c.addCommunity(1, 0, c.communities[0].optimum, 8, 0)
	c.expectModelOf(members, 0)
	c.Pool.GetSeed(1).GetState().CentroidNoise = 100
	delete(c.Groups[1].Vectors, servedCoverage)
	c.runEpoch(nil)
	c.expectModelOf(members, 1)
}

func TestHarmedClientsDoNotRaiseTheThresholdOfNoisySimilarities(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0})
	member := c.addCommunity(1, 0, c.communities[0].optimum, 5.5, 0)
	c.Groups[1].Check.InitialGains = slices.Repeat([]*check.Gain{{Similarity: 0.6, Value: -1}}, 8)
	for squaredRadius, expectedGroup := range map[float64]uint64{100: 0, 1e5: 1} {
		c.Pool.GetSeed(1).GetState().SquaredRadius = &grouping.RunningMedian{Value: squaredRadius}
		c.expectModelOf(member, expectedGroup)
	}
}

func TestTypicalClientsDoNotChooseTheSubstituteOfARemoteOne(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0}, []float32{0, 10})
	typical, remote := c.addCommunity(1, 0, c.communities[1].optimum, 9, 6), c.addCommunity(1, 0, c.communities[0].optimum, 4, 6)
	state := c.Groups[1].Check
	state.InitialGains = []*check.Gain{{Similarity: 0.4, Value: 1}}
	state.SubstituteGains = slices.Repeat([]*check.Gain{{Substitute: 2, Value: -1}}, 8)
	c.expectModelOf(typical, 2)
	c.expectModelOf(remote, 1)
}
