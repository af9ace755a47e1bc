package engine

import (
	"math"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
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

// routedTraining fails as soon as a community is offered a model that is worse than an earlier offer, or than the initial model.
// Its clients have no incumbent, so the device rule hides no fault of the offer.
type routedTraining struct {
	*training
	communities []*community
}

func newRoutedTraining(t *testing.T, centroids ...[]float32) *routedTraining {
	c := &routedTraining{training: newTraining(t, centroids...)}
	c.ClientCount, c.clientRate = 200, 0.3
	return c
}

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

func (c *testTask) selectModel(group uint64, client registry.Client) Deployment {
	return require.Value(c.NewRouter(c.t.Context())).SelectModel(group, client)
}

func (c *routedTraining) checkIn(m *community) Deployment {
	return c.selectModel(m.group, registry.Client{Signature: m.signature, Decides: true})
}

func (c *routedTraining) runRound(m *community, client grouping.ClientKey) (testUpdate, check.Report) {
	deployment := c.checkIn(m)
	applicant := check.Applicant{Client: client.GetContributorID(), Balance: 1}
	assignment := require.Value(c.NewRouter(c.t.Context())).AssignApplicant(deployment, applicant)
	heldOut, delta := tensor.DrawNormal(c.random, trainingParameterCount, 0.3), tensor.DrawNormal(c.random, trainingParameterCount, 0.3)
	tensor.Axpy(1, m.optimum, heldOut)
	computeLoss := func(model Vector) float32 {
		return tensor.SquaredDistance(require.Value(model.ReadValues(c.t.Context())), heldOut) / trainingParameterCount
	}
	report := check.Report{Request: *assignment.Request, Client: client.GetContributorID(), ServedLoss: computeLoss(deployment.Offer.Model)}
	for _, model := range assignment.Models {
		report.Losses = append(report.Losses, computeLoss(model))
	}
	tensor.Axpy(1, m.optimum, delta)
	tensor.Axpy(-1, (&vectorReader{ctx: c.t.Context()}).readVector(assignment.TrainingModel, deployment.Offer.Model), delta)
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
		actual := m.measureError(c.checkIn(m).Offer.Model)
		if actual > m.lowestError+0.05 {
			c.t.Fatalf("the error of community %d rose from %.3f to %.3f at version %d", index, m.lowestError, actual, c.Version)
		}
		m.lowestError = min(m.lowestError, actual)
	}
}

// expectModelOf requires an offer that expectedGroup has published and that is trained for m, or with 0 the initial model.
func (c *routedTraining) expectModelOf(m *community, expectedGroup uint64) {
	c.t.Helper()
	offer := c.checkIn(m).Offer
	if actual := m.measureError(offer.Model); offer.ID.Group != expectedGroup || expectedGroup != 0 && actual > 0.4 {
		c.t.Fatalf("a client of group %d is offered entry %v with an error of %.3f, expected a trained one of group %d",
			m.group, offer.ID, actual, expectedGroup)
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

// applyAndReassign applies operation, and lets the competition choose each community's group.
func (c *routedTraining) applyAndReassign(operation api.Operation, centroids ...[]float32) {
	c.applyOperation(operation, centroids...)
	for _, m := range c.communities {
		m.group = c.Pool.Compete(m.signature).Group
	}
}

// mergeGroups returns the operation that undoes the merge.
func (c *routedTraining) mergeGroups(group, successor uint64) api.Operation {
	c.applyAndReassign(api.Operation{Type: api.EventMerge, Group: group, Successor: successor})
	return api.Operation{Type: api.EventRollback, Group: successor, Version: c.Version}
}
