package engine

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

const trainingParameterCount = 256

// training is a task whose clients move their base model toward their group's optimum. Each parameter starts with an error of about 1.
type training struct {
	*testTask
	random *rand.Rand
	optima map[uint64][]float32
	// clientRate is the share of the way that a client goes, and clientNoise the deviation of its own optimum.
	clientRate, clientNoise float32
}

func newTraining(t *testing.T, centroids ...[]float32) *training {
	random := rand.New(rand.NewPCG(1, 1))
	initialModel, optimum := tensor.DrawNormal(random, trainingParameterCount, 0.7), tensor.DrawNormal(random, trainingParameterCount, 0.7)
	c := &training{testTask: newTestTask(t, initialModel, centroids...), random: random, optima: map[uint64][]float32{}, clientRate: 1, clientNoise: 0.3}
	for id := range c.Groups {
		c.optima[id] = optimum
	}
	c.ClientCount = 1000
	return c
}

func (c *training) trainClients(count int, group uint64) []testUpdate {
	updates, model := c.newUpdates(count, group, c.GetBase(group), nil), c.readVector(group, ServedModel)
	for index := range updates {
		delta := tensor.DrawNormal(c.random, trainingParameterCount, float64(c.clientNoise))
		tensor.Axpy(1, c.optima[group], delta)
		tensor.Axpy(-1, model, delta)
		updates[index].delta = Values(delta)
		updates[index].scaleDelta(c.clientRate)
	}
	return updates
}

func (u *testUpdate) scaleDelta(factor float32) {
	delta := u.delta.(Values)
	tensor.Scale(factor, delta)
	u.DeltaNorm = float32(math.Sqrt(float64(tensor.Dot(delta, delta))))
}

// runEpochs uploads the updates of each epoch's check-ins drawDelay epochs later.
func (c *training) runEpochs(epochCount int, train func() []testUpdate, drawDelay func() int) {
	arrivals := map[int][]testUpdate{}
	for epoch := range epochCount {
		for _, update := range train() {
			arrival := epoch + drawDelay()
			arrivals[arrival] = append(arrivals[arrival], update)
		}
		c.TaskTime += 300
		c.runEpoch(arrivals[epoch])
		delete(arrivals, epoch)
	}
}

func (c *training) measureError(group uint64) float64 {
	return math.Sqrt(float64(tensor.SquaredDistance(c.readVector(group, ServedModel), c.optima[group])) / trainingParameterCount)
}

func (c *training) expectErrorBelow(group uint64, limit float64) {
	c.t.Helper()
	if actual := c.measureError(group); !(actual < limit) {
		c.t.Errorf("group %d has the error %.3g at version %d, expected less than %v", group, actual, c.Version, limit)
	}
}

func TestModelConvergesUnderAnyDelayAndClientRate(t *testing.T) {
	for _, clientRate := range []float32{1, 0.2, 0.04} {
		for _, clientsPerEpoch := range []int{1, 20} {
			for _, staleShare := range []float64{0, 0.5, 1} {
				t.Run(fmt.Sprint(clientRate, clientsPerEpoch, staleShare), func(t *testing.T) {
					c := newTraining(t, []float32{1})
					c.clientRate = clientRate
					initialError := c.measureError(1)
					// Stale clients need 54 epochs a round, and equal rows give the step size no room while they agree.
					c.runEpochs(600+int(1800*staleShare), func() []testUpdate {
						if c.expectErrorBelow(1, 1.01*initialError); t.Failed() {
							t.FailNow()
						}
						return c.trainClients(clientsPerEpoch, 1)
					}, func() int {
						if c.random.Float64() < staleShare {
							return 36 + c.random.IntN(37)
						}
						return 0
					})
					c.expectErrorBelow(1, 0.2)
				})
			}
		}
	}
}

func TestNightOfUpdatesFromOneBaseTakesOneStep(t *testing.T) {
	for _, clientsPerEpoch := range []int{2, 500} {
		c := newTraining(t, []float32{1})
		for range 3 {
			previousError := c.measureError(1)
			for updates := range slices.Chunk(c.trainClients(36*clientsPerEpoch, 1), clientsPerEpoch) {
				c.TaskTime += 300
				c.runEpoch(updates)
			}
			c.runEpochs(252, func() []testUpdate { return nil }, nil)
			c.expectErrorBelow(1, previousError)
		}
		c.expectErrorBelow(1, 0.3)
	}
}

func TestNoEarlyUpdateOrPhaseStopsOrRuinsLearning(t *testing.T) {
	for name, test := range map[string]struct {
		earlyCount            int
		earlyScale, zeroShare float32
	}{
		"a zero first update":             {1, 0, 0},
		"a tiny first update":             {1, 1e-9, 0},
		"a huge first update":             {1, 1000, 0},
		"two huge first updates":          {2, 1000, 0},
		"a round at a tiny learning rate": {100, 1e-6, 0},
		"mostly zero deltas":              {0, 0, 0.6},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTraining(t, []float32{1})
			c.clientRate = 0.2
			initialError := c.measureError(1)
			for index := 0; index < test.earlyCount+300 && !t.Failed(); index++ {
				updates := c.trainClients(1, 1)
				if index < test.earlyCount || c.random.Float32() < test.zeroShare {
					updates[0].scaleDelta(test.earlyScale)
				}
				c.runEpoch(updates)
				c.expectErrorBelow(1, 1.01*initialError)
			}
			c.expectErrorBelow(1, 0.15)
		})
	}
}

func TestSlowGroupLearnsFromItsRelativeAndNotFromOthers(t *testing.T) {
	const large, slow, unrelated = 1, 2, 3
	c := newTraining(t, []float32{10, 0}, []float32{10, 1}, []float32{-10, 0})
	c.clientRate, c.clientNoise, c.optima[unrelated] = 0.2, 1, tensor.DrawNormal(c.random, trainingParameterCount, 0.7)
	// These updates have too little weight to move the model themselves.
	releaseSlowGroup := func() {
		updates := c.trainClients(5, slow)
		for index := range updates {
			updates[index].Balance = 1
		}
		c.runEpoch(updates)
	}
	c.runEpoch(slices.Concat(c.trainClients(5, large), c.trainClients(5, unrelated)))
	releaseSlowGroup()
	initialError := c.measureError(slow)
	for range 60 {
		c.runEpoch(slices.Concat(c.trainClients(20, large), c.trainClients(20, unrelated)))
	}
	releaseSlowGroup()
	c.expectErrorBelow(slow, 0.6*initialError)
	c.expectErrorBelow(large, 0.15)
	c.expectErrorBelow(unrelated, 0.15)
}

// The observer sees every served model, and tries the difference of each new one from all that were served shortly before.
func TestNoDifferenceOfServedModelsIsDominatedByOneClient(t *testing.T) {
	c := newTraining(t, testCentroids...)
	// The noise makes the deltas nearly orthogonal, so a high cosine can only come from the client itself.
	c.clientRate, c.clientNoise = 1e-3, 300
	var deltas, models [][]float32
	var maxCosine float64
	for epoch := range 600 {
		groups := slices.Sorted(maps.Keys(c.Groups))
		group, successor := groups[epoch%len(groups)], groups[(epoch+1)%len(groups)]
		c.optima[group] = c.optima[1]
		updates := c.trainClients(3, group)
		for index := range updates {
			if c.random.Float64() < 0.7 {
				updates[index].Balance = uint32(1 + c.random.IntN(grouping.BalanceOne/20))
			}
			deltas = append(deltas, updates[index].delta.(Values))
		}
		c.runEpoch(updates)
		switch checkpoints := c.Groups[group].Checkpoints; {
		case epoch%20 != 19:
		case len(groups) < 3:
			c.applyOperation(api.Operation{Type: api.EventSplit, Group: group}, testCentroids...)
		case epoch/20%3 == 0 && len(checkpoints) > 0:
			c.applyOperation(api.Operation{Type: api.EventRollback, Group: group, Version: checkpoints[0].Version})
		default:
			c.applyOperation(api.Operation{Type: []api.EventType{api.EventMerge, api.EventRetire}[c.random.IntN(2)], Group: group, Successor: successor})
		}
		for id := range c.Groups {
			model := c.readVector(id, ServedModel)
			if slices.ContainsFunc(models, func(seen []float32) bool { return slices.Equal(seen, model) }) {
				continue
			}
			for _, earlier := range models[max(0, len(models)-12):] {
				difference := slices.Clone(model)
				tensor.Axpy(-1, earlier, difference)
				for _, delta := range deltas[max(0, len(deltas)-150):] {
					squaredNorms := float64(tensor.Dot(difference, difference)) * float64(tensor.Dot(delta, delta))
					maxCosine = max(maxCosine, math.Abs(float64(tensor.Dot(difference, delta)))/math.Sqrt(squaredNorms))
				}
			}
			models = append(models, model)
		}
	}
	if len(models) < 100 || !(maxCosine < 0.8) {
		t.Errorf("%d models were served, with a cosine of up to %.3f to one delta; expected at least 100, and less than 0.8", len(models), maxCosine)
	}
}

func TestSmallOppositeGroupsReachTheirOptimaAndStayThereAfterASplit(t *testing.T) {
	c := newTraining(t, []float32{10, 0}, []float32{-10, 0})
	c.ClientCount, c.clientNoise, c.optima[2] = 40, 0.03, slices.Clone(c.optima[1])
	tensor.Scale(-1, c.optima[2])
	for range 40 {
		c.runEpoch(slices.Concat(c.trainClients(20, 1), c.trainClients(20, 2)))
	}
	child := c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, []float32{10, 1}, []float32{10, -1})[0].Child
	c.optima[child] = c.optima[1]
	for range 3 {
		c.runEpoch(slices.Concat(c.trainClients(10, 1), c.trainClients(20, 2), c.trainClients(10, child)))
		for id := range c.Groups {
			c.expectErrorBelow(id, 0.02)
		}
	}
}

func TestModelRecoversFromAReleaseOfHugeUpdates(t *testing.T) {
	c := newTraining(t, []float32{1})
	c.clientRate = 300
	c.runEpoch(c.trainClients(5, 1))
	c.clientRate = 0.3
	for range 100 {
		c.runEpoch(c.trainClients(10, 1))
	}
	c.expectErrorBelow(1, 0.15)
}

func TestFaultyFifthOfClientsWithMostOfTheTrafficNeitherStopsNorRuinsLearning(t *testing.T) {
	const clientCount, faultyCount, faultyUpdateShare, firstFaultyEpoch = 100, 20, 0.7, 30
	for name, alterUpdate := range map[string]func(*testUpdate){"huge": groupFaults["huge"], "tiny": groupFaults["tiny"]} {
		t.Run(name, func(t *testing.T) {
			c := newTraining(t, []float32{1})
			c.clientRate = 0.3
			var updateCount uint64
			var lastUpdates [clientCount]uint64
			for epoch := range 200 {
				if epoch == firstFaultyEpoch {
					c.optima[1] = tensor.DrawNormal(c.random, trainingParameterCount, 0.7)
				}
				updates := c.trainClients(20, 1)
				for index := range updates {
					client := faultyCount + c.random.IntN(clientCount-faultyCount)
					if updateCount++; c.random.Float64() < faultyUpdateShare {
						client = c.random.IntN(faultyCount)
					}
					updates[index].Client = grouping.ClientKey{byte(client)}
					updates[index].Balance = grouping.ComputeBalance(updateCount-lastUpdates[client], clientCount, lastUpdates[client] == 0)
					if lastUpdates[client] = updateCount; client < faultyCount && epoch >= firstFaultyEpoch {
						alterUpdate(&updates[index])
					}
				}
				c.runEpoch(updates)
			}
			c.expectErrorBelow(1, 0.1)
		})
	}
}

func TestGroupWhoseFifthClientContributesNothingLearnsFromOthers(t *testing.T) {
	const large, tiny = 1, 2
	c := newTraining(t, []float32{10, 0}, []float32{10, 1})
	c.clientRate = 0.2
	for epoch := range 100 {
		updates := c.trainClients(1, tiny)
		if updates[0].Client = (grouping.ClientKey{byte(epoch % 5)}); epoch%5 == 4 {
			updates[0].scaleDelta(1e-6)
		}
		c.runEpoch(append(updates, c.trainClients(20, large)...))
	}
	c.expectErrorBelow(tiny, 0.15)
}
