package engine

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/testutil/require"
)

const (
	testPublicationClients = 12
	maxTracedUpdateCount   = 1500
)

// tracedHistory gives each update a parameter of its own, so a model's values show which updates it holds.
type tracedHistory struct {
	*testTask
	random *rand.Rand
	// updates is indexed by the parameter.
	updates []tracedUpdate
}

type tracedUpdate struct {
	client         grouping.ClientKey
	group, version uint64
}

func TestHeadHoldsEnoughClientsSinceItsContributionVersion(t *testing.T) {
	headCount, checkedHeadCount := 0, 0
	for randomSeed := range uint64(30) {
		h := &tracedHistory{
			testTask: newTestTask(t, make(Values, maxTracedUpdateCount), []float32{10, 0}, []float32{0, 10}),
			random:   rand.New(rand.NewPCG(randomSeed, 1)),
		}
		h.setPublicationClients(testPublicationClients)
		h.ClientCount = 100
		for len(h.updates) < maxTracedUpdateCount-100 && h.Version < 120 {
			if h.runRandomEpoch(randomSeed%3 > 0); h.random.IntN(5) == 0 {
				h.applyRandomEdit()
			}
			for id, group := range h.Groups {
				if head := h.DescribeHead(id); head.ContributionVersion != 0 {
					count := h.countClients(id, head.ContributionVersion)
					require.True(t, count >= testPublicationClients, "seed %d: the head %+v holds %d clients", randomSeed, head, count)
					if headCount++; group.Head.IsChecked {
						checkedHeadCount++
					}
				}
			}
		}
	}
	require.True(t, checkedHeadCount > 100 && headCount > checkedHeadCount+100, "%d of %d heads were checked", checkedHeadCount, headCount)
}

func (c *testTask) setPublicationClients(count int) {
	config := c.Pool.GetConfig()
	config.MinPublicationClients = count
	c.Pool = grouping.NewPool(config, c.Pool.ListSeeds())
}

func TestHeadHoldsEnoughClientsForTheCurrentSetting(t *testing.T) {
	headCount := 0
	for randomSeed := range uint64(12) {
		h := &tracedHistory{
			testTask: newTestTask(t, make(Values, maxTracedUpdateCount), []float32{10, 0}, []float32{0, 10}),
			random:   rand.New(rand.NewPCG(randomSeed, 2)),
		}
		h.ClientCount = 100
		for len(h.updates) < maxTracedUpdateCount-100 && h.Version < 120 {
			if h.runRandomEpoch(randomSeed%3 > 0); h.random.IntN(5) == 0 {
				h.applyRandomEdit()
			}
			if h.random.IntN(6) == 0 {
				h.setPublicationClients(5 + h.random.IntN(20))
			}
			for id, group := range h.Groups {
				// Release 0.4.0 stores no count.
				if contributors := group.Check.Contributors; contributors != nil && randomSeed%2 == 0 {
					contributors.MinCount = 0
				}
				if head := h.DescribeHead(id); head.ContributionVersion != 0 {
					count, minCount := h.countClients(id, head.ContributionVersion), h.Pool.GetConfig().MinPublicationClients
					require.True(t, count >= minCount, "seed %d: the head %+v holds %d clients, expected %d", randomSeed, head, count, minCount)
					headCount++
				}
			}
		}
	}
	require.True(t, headCount > 100, "only %d heads were publishable", headCount)
}

// countClients counts the distinct clients of the group id, from firstVersion on, whose updates its head holds.
func (h *tracedHistory) countClients(id, firstVersion uint64) int {
	clients, model := map[grouping.ClientKey]bool{}, h.readVector(id, ServedModel)
	for index, update := range h.updates {
		if update.group == id && update.version >= firstVersion && model[index] != 0 {
			clients[update.client] = true
		}
	}
	return len(clients)
}

func (h *tracedHistory) drawClient() grouping.ClientKey {
	return grouping.ClientKey{byte(1 + h.random.IntN(1+h.random.IntN(40)))}
}

// runRandomEpoch has updates that are zero or discarded, trials that pass or diverge, and lost buffers and candidates.
func (h *tracedHistory) runRandomEpoch(hasReports bool) {
	var recoveries map[uint64]Recovery
	if group := h.Groups[h.drawGroup()]; h.random.IntN(15) == 0 {
		lost := group.ListVectors(drawChoice(h.random, UnitBuffer, UnitCandidate))
		h.State, recoveries = h.RecoverUnits(func(vector Vector) bool {
			values, isValues := vector.(Values)
			return isValues && len(values) > 0 && slices.ContainsFunc(lost, func(other Vector) bool {
				otherValues, _ := other.(Values)
				return len(otherValues) > 0 && &otherValues[0] == &values[0] && &values[0] != &h.InitialModel.(Values)[0]
			})
		})
	}
	var updates []testUpdate
	var reports []check.Report
	router := require.Value(h.NewRouter(h.t.Context()))
	for _, id := range slices.Sorted(maps.Keys(h.Groups)) {
		lossChange := drawChoice[float32](h.random, -0.1, -0.1, -0.1, -0.1, 0.5)
		for range drawChoice(h.random, 0, 2, 4, 9) {
			client, delta := h.drawClient(), make(Values, maxTracedUpdateCount)
			update := h.newUpdates(1, id, h.GetBase(id), delta)[0]
			update.Client, update.IsEvaluator = client, hasReports
			switch h.random.IntN(60) {
			case 0:
				update.delta = nil
			case 1, 2, 3, 4, 5:
				update.DeltaNorm = 0
			default:
				delta[len(h.updates)] = 1
			}
			updates, h.updates = append(updates, update), append(h.updates, tracedUpdate{client, id, h.Version + 1})
			applicant := check.Applicant{Client: client.GetContributorID(), Balance: 1}
			if assignment := router.AssignApplicant(router.SelectModel(id, registry.Client{}), applicant); hasReports && assignment.Request != nil {
				losses := slices.Repeat([]float32{1 + lossChange*(1+h.random.Float32()/10)}, len(assignment.Models))
				reports = append(reports, check.Report{Request: *assignment.Request, Client: applicant.Client, ServedLoss: 1, Losses: losses})
			}
		}
	}
	h.TaskTime += 1000
	h.runEpochAfterRecovery(updates, recoveries, reports...)
}

func (h *tracedHistory) drawGroup() uint64 {
	return drawChoice(h.random, slices.Sorted(maps.Keys(h.Groups))...)
}

func (h *tracedHistory) applyRandomEdit() {
	editor := NewEditor(h.State)
	editor.EraseClient(h.drawClient())
	operation := api.Operation{
		Type:  drawChoice(h.random, api.EventSplit, api.EventMerge, api.EventRollback, api.EventPause, api.EventResume, api.EventApprove, api.EventApprove),
		Group: h.drawGroup(), Successor: h.drawGroup(), IsForced: h.random.IntN(2) == 0,
	}
	if checkpoints := h.Groups[operation.Group].Checkpoints; len(checkpoints) > 0 {
		operation.Version = drawChoice(h.random, checkpoints...).Version
	}
	_, err := editor.ApplyOperation(h.t.Context(), operation, func(pool *grouping.Pool, group uint64) (grouping.Intent, error) {
		return newSplitIntent(pool.GetSeed(group), pool.GetSeed(group).GetCentroid(), []float32{5, 5}), nil
	})
	if !errors.As(err, &RejectionError{}) {
		require.NoError(h.t, err)
		h.State = editor.GetState()
	}
}

func TestContributionVersionCountsEachClientOnce(t *testing.T) {
	c := newTraining(t, []float32{1, 0})
	runClients := func(firstClient, count int) api.Head {
		updates := c.trainClients(count, 1)
		for index := range updates {
			updates[index].Client = grouping.ClientKey{byte(firstClient + index)}
		}
		c.runEpoch(updates)
		return c.DescribeHead(1)
	}
	for range 3 {
		head := runClients(0, 99)
		require.True(t, head.Version == c.Version && head.ContributionVersion == 0, "99 clients give the head %+v", head)
	}
	editor := NewEditor(c.State)
	editor.EraseClient(grouping.ClientKey{7})
	c.State = editor.GetState()
	require.True(t, !slices.Contains(c.Groups[1].Check.Contributors.Clients, 7), "the erased client is still recorded")
	head := runClients(90, 11)
	require.True(t, head.ContributionVersion == 3, "100 clients since version 3 give the head %+v", head)
}
