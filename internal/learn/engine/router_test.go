package engine

import (
	"math"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// community is a set of clients with one signature and one optimum. The test chooses its group.
type community struct {
	group              uint64
	signature, optimum []float32
	// clientCount clients run a round in each epoch.
	clientCount int
	lowestError float64
}

// routedTraining fails as soon as a check-in returns a community a model that is worse than an earlier one, or than the initial one.
type routedTraining struct {
	*training
	communities []*community
}

func newRoutedTraining(t *testing.T, centroids ...[]float32) *routedTraining {
	c := &routedTraining{training: newTraining(t, centroids...)}
	c.ClientCount, c.clientRate = 200, 0.3
	return c
}

// addCommunity draws an optimum if that is nil.
func (c *routedTraining) addCommunity(group uint64, clientCount int, optimum []float32, signature ...float32) *community {
	if optimum == nil {
		optimum = tensor.DrawNormal(c.random, trainingParameterCount, 1)
		tensor.Axpy(1, c.InitialModel.(Values), optimum)
	}
	added := &community{group: group, signature: signature, optimum: optimum, clientCount: clientCount}
	added.lowestError, c.communities = added.measureError(c.InitialModel), append(c.communities, added)
	return added
}

func (m *community) measureError(model Vector) float64 {
	return math.Sqrt(float64(tensor.SquaredDistance(model.(Values), m.optimum)) / trainingParameterCount)
}

func (c *routedTraining) checkIn(m *community) Deployment {
	return require.Value(c.NewRouter(c.t.Context())).SelectModel(m.group, m.signature)
}

func (c *routedTraining) runRound(m *community, client grouping.ClientKey) (testUpdate, check.Report) {
	deployment := c.checkIn(m)
	assignment := require.Value(c.NewRouter(c.t.Context())).AssignApplicant(deployment, check.Applicant{Client: client.GetContributorID(), Balance: 1})
	heldOut, delta := tensor.DrawNormal(c.random, trainingParameterCount, 0.3), tensor.DrawNormal(c.random, trainingParameterCount, 0.3)
	tensor.Axpy(1, m.optimum, heldOut)
	computeLoss := func(model Vector) float32 {
		return tensor.SquaredDistance(require.Value(model.ReadValues(c.t.Context())), heldOut) / trainingParameterCount
	}
	report := check.Report{Request: *assignment.Request, Client: client.GetContributorID(), ServedLoss: computeLoss(deployment.GetModel())}
	for _, model := range assignment.Models {
		report.Losses = append(report.Losses, computeLoss(model))
	}
	tensor.Axpy(1, m.optimum, delta)
	tensor.Axpy(-1, (&vectorReader{ctx: c.t.Context()}).readVector(assignment.TrainingModel, deployment.GetModel()), delta)
	update := c.newUpdates(1, m.group, assignment.Base, Values(delta))[0]
	update.scaleDelta(c.clientRate)
	update.Client = client
	return update, report
}

func (c *routedTraining) runRoutedEpochs(epochCount int) {
	c.t.Helper()
	for range epochCount {
		var updates []testUpdate
		var reports []check.Report
		for communityIndex, m := range c.communities {
			for index := range m.clientCount {
				update, report := c.runRound(m, grouping.ClientKey{byte(communityIndex), byte(index), byte(c.Version)})
				updates, reports = append(updates, update), append(reports, report)
			}
		}
		c.runEpoch(updates, reports...)
		c.TaskTime += 300
		c.expectNoRise()
	}
}

func (c *routedTraining) expectNoRise() {
	c.t.Helper()
	for index, m := range c.communities {
		actual := m.measureError(c.checkIn(m).GetModel())
		if actual > m.lowestError+0.05 {
			c.t.Fatalf("the error of community %d rose from %.3f to %.3f at version %d", index, m.lowestError, actual, c.Version)
		}
		m.lowestError = min(m.lowestError, actual)
	}
}

func (c *routedTraining) expectModelOf(m *community, expectedGroup uint64) {
	c.t.Helper()
	deployment := c.checkIn(m)
	if actual := m.measureError(deployment.GetModel()); deployment.Base.Group != expectedGroup || expectedGroup != 0 && actual > 0.4 {
		c.t.Fatalf("a client of group %d gets the model of group %d with an error of %.3f, expected a trained one of group %d", m.group, deployment.Base.Group, actual, expectedGroup)
	}
}

func (c *routedTraining) applyIntent(intent grouping.Intent) Event {
	c.t.Helper()
	c.runEpoch(nil)
	editor := NewEditor(c.State)
	events := require.Value(editor.ApplyIntents(c.t.Context(), c.Pool, []grouping.Intent{intent}))
	c.State = editor.GetState()
	return events[0]
}

func TestNewCommunityGetsTheInitialModelUntilItsOwnIsBetter(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0})
	c.addCommunity(1, 6, nil, 10, 0)
	foreign := c.addCommunity(1, 0, nil, 1, 10)
	c.runRoutedEpochs(20)
	c.expectModelOf(foreign, 0)

	// The child's first releases improve on the parent's model, and are still worse than the initial one.
	foreign.group = c.applyIntent(newSplitIntent(c.Pool.GetSeed(1), []float32{10, 0}, foreign.signature)).Child
	foreign.clientCount, c.clientRate = 1, 0.1
	c.runRoutedEpochs(200)
	c.expectModelOf(foreign, foreign.group)
}

func TestClientsThatMoveToAnUntrainedGroupKeepTheirModel(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0}, []float32{10, 1})
	c.Pool.GetSeed(2).GetState().Support = 20
	large := c.addCommunity(1, 12, nil, 10, 0)
	moved := c.addCommunity(1, 1, large.optimum, 10, 1)
	c.runRoutedEpochs(20)
	moved.group = 2
	if c.runRoutedEpochs(1); !c.Groups[2].Check.Trailing {
		t.Fatal("group 2 does not trail before its first release")
	}
	c.runRoutedEpochs(30)
	if c.Groups[2].ReleasedVersion == 0 {
		t.Fatal("group 2 has released nothing")
	}

	moved.optimum, moved.lowestError = slices.Clone(large.optimum), 1
	tensor.Axpy(1, tensor.DrawNormal(c.random, trainingParameterCount, 0.6), moved.optimum)
	c.runRoutedEpochs(100)
	c.expectModelOf(moved, 2)
}

func TestFoldChangesNoModelUntilTheSuccessorIsBetter(t *testing.T) {
	for _, eventType := range []api.EventType{api.EventMerge, api.EventRetire} {
		c := newRoutedTraining(t, []float32{10, 0}, []float32{10, 5})
		large, small := c.addCommunity(1, 12, nil, 10, 0), c.addCommunity(2, 6, nil, 10, 5)
		c.runRoutedEpochs(30)
		c.applyIntent(grouping.Intent{Type: eventType, Group: 2, Successor: 1})
		small.group, small.clientCount = 1, 1
		c.expectNoRise()
		c.runRoutedEpochs(30)
		c.expectModelOf(small, 2)

		small.optimum, small.lowestError = large.optimum, math.Inf(1)
		c.runRoutedEpochs(30)
		c.expectModelOf(small, 1)
		if name, _ := formatRetainedNames(2); c.Groups[1].Vectors[name] != nil {
			t.Errorf("%s: the successor still stores the folded model", eventType)
		}
		if gains := c.Groups[1].Check.SubstituteGains; len(gains) > 0 {
			t.Errorf("%s: the successor still stores %d gains against the folded model", eventType, len(gains))
		}
	}
}

func TestReportsExtendTheCoverageOnlyToClientsThatGain(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0})
	large := c.addCommunity(1, 12, nil, 10, 0)
	helped, harmed := c.addCommunity(1, 0, large.optimum, 3, 5), c.addCommunity(1, 0, nil, 2, -5)
	c.runRoutedEpochs(20)
	c.expectModelOf(helped, 0)
	helped.clientCount, harmed.clientCount = 1, 1
	c.runRoutedEpochs(10)
	c.expectModelOf(helped, 1)
	c.expectModelOf(harmed, 0)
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
		{Type: api.EventPause, Group: 2}, {Type: api.EventApprove, Group: 1, IsForced: true}, {Type: api.EventRollback, Group: 1, Version: checkpoints[len(checkpoints)-1].Version},
	} {
		c.applyOperation(operation)
		expectRoutes()
	}
	c.TaskTime += 8 * secondsPerDay
	c.runEpoch(nil)
	expectRoutes()
}

func TestReportsRejectAHarmfulSubstitute(t *testing.T) {
	const untrained, unrelated = 2, 3
	for _, group := range []uint64{untrained, unrelated} {
		c := newRoutedTraining(t, []float32{10, 0}, []float32{10, 1}, []float32{0, 10})
		c.addCommunity(1, 6, nil, 10, 0)
		c.addCommunity(unrelated, 12, nil, 0, 10)
		c.runRoutedEpochs(20)
		harmed := c.addCommunity(group, 1, nil, 10, 1)
		harmed.lowestError = math.Inf(1)
		before := c.checkIn(harmed).Base.Group
		if c.runRoutedEpochs(3); before != 1 || c.checkIn(harmed).Base.Group == 1 {
			t.Errorf("a client of group %d got the models of groups %d and %d, expected that of group 1 only at first", group, before, c.checkIn(harmed).Base.Group)
		}
	}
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
	for range 10 {
		if c.runRoutedEpochs(1); c.checkIn(members).Base.Group != 1 {
			t.Fatalf("the group's clients get the initial model at version %d", c.Version)
		}
	}
}

func TestAtypicalClientKeepsItsModelWhenAGroupNearTheOriginWinsIt(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0}, []float32{0, 1})
	c.addCommunity(2, 6, nil, 0, 1)
	atypical := c.addCommunity(1, 1, c.addCommunity(1, 12, nil, 10, 0).optimum, 4, 0.4)
	c.runRoutedEpochs(20)
	atypical.signature = []float32{4, 1}
	for _, atypical.group = range []uint64{1, 2} {
		c.expectModelOf(atypical, 1)
	}
}

func TestUncheckedReleaseDropsEarlierVerdicts(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0})
	members := c.addCommunity(1, 6, c.optima[1], 10, 0)
	c.runRoutedEpochs(20)
	c.Groups[1].Check.Unproven, c.Groups[1].Check.EvaluatorShare = true, 0
	c.runEpoch(c.trainClients(6, 1))
	c.Groups[1].Check.EvaluatorShare = 1
	c.runEpoch(nil)
	c.expectModelOf(members, 1)
}

func TestUnsampledEvaluatorTrainsFromItsOwnGroup(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0})
	c.addCommunity(1, 6, nil, 10, 0)
	c.runRoutedEpochs(20)
	c.ClientCount, c.Groups[1].Check.UpdatesPerSecond = 1e6, 667
	deployment := c.checkIn(c.addCommunity(1, 0, nil, 1, 10))
	assignment := require.Value(c.NewRouter(t.Context())).AssignApplicant(deployment, check.Applicant{Draw: 0.5})
	if model, _ := assignment.TrainingModel.(Values); deployment.Base.Group != 0 || assignment.Request != nil || !slices.Equal(model, c.readVector(1, ServedModel)) {
		t.Errorf("got the model of group %d and the request %v, expected the initial model, no request and training from the served model", deployment.Base.Group, assignment.Request)
	}
}

func TestClientsThatLeaveAfterAWrongMergeKeepTheRetainedModel(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0}, []float32{0, 10}, []float32{1, 10})
	c.addCommunity(1, 12, nil, 10, 0)
	moved := c.addCommunity(2, 6, nil, 1, 10)
	c.runRoutedEpochs(20)
	c.applyIntent(grouping.Intent{Type: api.EventMerge, Group: 2, Successor: 1})
	moved.group, moved.clientCount, c.clientRate = 3, 2, 0.1
	if c.runRoutedEpochs(24); c.Groups[3].ReleasedVersion == 0 {
		t.Error("group 3 has released nothing")
	}
}

func TestChildOutsideItsParentsCoverageKeepsItsSubstitute(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0}, []float32{0, 10})
	c.addCommunity(1, 6, nil, 10, 0)
	moved := c.addCommunity(1, 0, c.addCommunity(2, 12, nil, 0, 10).optimum, 1, 10)
	c.runRoutedEpochs(20)
	moved.group = c.applyIntent(newSplitIntent(c.Pool.GetSeed(1), []float32{10, 0}, moved.signature)).Child
	moved.clientCount, c.clientRate = 2, 0.1
	if c.runRoutedEpochs(40); c.Groups[moved.group].Check.Unproven {
		t.Error("the child's model is not yet better than the initial one")
	}
}
