package engine

import (
	"math"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func (c *testTask) setMinReleaseClients(count int) {
	config := c.Pool.GetConfig()
	config.MinReleaseClients = count
	c.Pool = grouping.NewPool(config, c.Pool.ListSeeds())
}

// newMarkedUpdate returns a fresh update for group 1, whose delta is value at the index client and 0 elsewhere.
func (c *testTask) newMarkedUpdate(client int, value float32) []testUpdate {
	delta := make(Values, c.Layout.ParameterCount)
	delta[client] = value
	updates := c.newUpdates(1, 1, c.GetBase(1), delta)
	updates[0].Client, updates[0].DeltaNorm = grouping.ClientKey{byte(client), byte(client >> 8)}, value
	return updates
}

func (c *testTask) readWorkingModel(group uint64) []float32 {
	return require.Value(c.Groups[group].ReadWorkingModel(c.t.Context()))
}

func TestLaterUpdatesDoNotChangeAPublishedCoefficient(t *testing.T) {
	for _, laterValue := range []float32{1e-22, 1e-10, 0.01, 1e5} {
		for _, earlyCount := range []int{1, 7} {
			c := newTestTask(t, make(Values, 64), []float32{1})
			c.setMinReleaseClients(30)
			for client := range earlyCount {
				c.runEpoch(c.newMarkedUpdate(client, 1))
			}
			expected := c.readWorkingModel(1)[:earlyCount]
			for client := range 8 {
				c.runEpoch(c.newMarkedUpdate(earlyCount+client, laterValue))
			}
			if actual := c.readWorkingModel(1)[:earlyCount]; expected[0] != 0.2 || !slices.Equal(actual, expected) {
				t.Errorf("deltas of %v changed the coefficients from %v to %v, expected 0.2 throughout", laterValue, expected, actual)
			}
		}
	}
}

func TestSmallerDeltasNeitherBlockNorShrinkTheReleaseOfEarlierOnes(t *testing.T) {
	computeServedValue := func(laterValue float32) float32 {
		c := newTestTask(t, make(Values, 64), []float32{1})
		c.setMinReleaseClients(30)
		for client := 0; client < 64 && c.Groups[1].ReleasedVersion == 0; client++ {
			c.runEpoch(c.newMarkedUpdate(client, []float32{1, laterValue}[min(client/16, 1)]))
		}
		return c.readVector(1, ServedModel)[0]
	}
	if actual, expected := computeServedValue(1e-10), computeServedValue(1); !(actual > expected/3 && actual < 3*expected) {
		t.Errorf("the first update is served as %v after tiny deltas, expected about %v", actual, expected)
	}
}

func TestLateDeltasFromADiscardedModelAreClipped(t *testing.T) {
	c := newTestTask(t, make(Values, 32), []float32{1})
	c.runEpoch(c.newUpdates(5, 1, c.GetBase(1), c.newMarkedUpdate(31, 1)[0].delta))
	var late []testUpdate
	for client := range 10 {
		late = append(late, c.newMarkedUpdate(5+client, 1e5)...)
	}
	c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: 0})
	c.runEpoch(late)
	for client := range 5 {
		c.runEpoch(c.newMarkedUpdate(client, 0.01))
	}
	if model := c.readVector(1, ServedModel); !(model[5] < 1e-4*model[0]) {
		t.Errorf("a late delta moved the served model by %v and an honest one by %v, expected a ratio below 1e-4", model[5], model[0])
	}
}

func TestDepartedClientsDelayNoRelease(t *testing.T) {
	const knownCount = 20_000
	for _, activeCount := range []int{8, 200} {
		c := newTestTask(t, make(Values, 256), []float32{1})
		nextClient := 0
		sendActiveUpdate := func() {
			updates := c.newMarkedUpdate(nextClient, 1)
			updates[0].Balance, nextClient = grouping.ComputeBalance(uint64(activeCount), knownCount, false), (nextClient+1)%activeCount
			c.runEpoch(updates)
		}
		for client := range 20 {
			c.runEpoch(c.newMarkedUpdate(activeCount+1+client, 1))
		}
		for range 400 {
			sendActiveUpdate()
		}
		c.runEpoch(c.newMarkedUpdate(activeCount, 1))
		delay := 0
		for ; c.readVector(1, ServedModel)[activeCount] == 0 && delay < knownCount; delay++ {
			sendActiveUpdate()
		}
		if delay > 100 {
			t.Errorf("with %d active clients, a first update delayed the release by %d updates, expected at most 100", activeCount, delay)
		}
	}
}

// sharedRowsLength is the number of leading parameters that trainSharedRows changes.
const sharedRowsLength = trainingParameterCount / 4

func (c *training) trainSharedRows() []testUpdate {
	updates := c.trainClients(5, 1)
	for index := range updates {
		clear(updates[index].delta.(Values)[sharedRowsLength:])
		updates[index].scaleDelta(1)
	}
	return updates
}

// newTrainingOnSharedRows returns a group whose optimizer amplifies the other rows, which no client has used.
func newTrainingOnSharedRows(t *testing.T) *training {
	c := newTraining(t, []float32{1})
	c.clientRate, c.clientNoise = 1e-6, 300
	for range 20 {
		c.runEpoch(c.trainSharedRows())
	}
	return c
}

func TestClientWithItsOwnRowsDoesNotDominateAServedChange(t *testing.T) {
	for _, isCancelling := range []bool{false, true} {
		c := newTrainingOnSharedRows(t)
		updates, before := c.trainSharedRows(), c.readVector(1, ServedModel)
		slices.Reverse(updates[4].delta.(Values))
		for index := 0; isCancelling && index < 2; index++ {
			copy(updates[index].delta.(Values), updates[index+2].delta.(Values))
			updates[index].scaleDelta(-0.9)
		}
		c.runEpoch(updates)
		after := c.readVector(1, ServedModel)
		if share := tensor.SquaredDistance(after[sharedRowsLength:], before[sharedRowsLength:]) / tensor.SquaredDistance(after, before); !(share > 0.01 && share <= 0.4) {
			t.Errorf("cancelling deltas %t: the client supplies %.3f of the change's squared norm, expected 0.01 to 0.4", isCancelling, share)
		}
	}
}

func TestUpdatesThatContributeNothingAreNotContributors(t *testing.T) {
	for name, change := range map[string]func(*testUpdate){
		"a discarded payload": func(u *testUpdate) { u.delta = nil },
		"a zero delta":        func(u *testUpdate) { u.scaleDelta(0) },
		"a negligible delta":  func(u *testUpdate) { u.scaleDelta(1e-9) },
		"a huge delta":        func(u *testUpdate) { u.scaleDelta(1e5) },
	} {
		for realCount := 1; realCount < 5; realCount++ {
			c := newTestTask(t, make(Values, 16), []float32{1})
			c.runEpoch(c.newUpdates(15, 1, c.GetBase(1), c.newMarkedUpdate(15, 1)[0].delta))
			var updates []testUpdate
			for client := range 5 {
				if updates = append(updates, c.newMarkedUpdate(client, 1)...); client >= realCount {
					change(&updates[client])
				}
			}
			if c.runEpoch(updates); c.readVector(1, ServedModel)[0] != 0 {
				t.Errorf("%s: %d real updates were released", name, realCount)
			}
			for client := range 5 - realCount {
				c.runEpoch(c.newMarkedUpdate(5+client, 1))
			}
			if c.readVector(1, ServedModel)[0] == 0 {
				t.Errorf("%s: 5 real updates, %d of them early, were not released", name, realCount)
			}
		}
	}
}

func TestBurstOfHugeDeltasDoesNotDamageItsOwnGroup(t *testing.T) {
	for _, clientsPerEpoch := range []int{1, 12} {
		c := newTraining(t, []float32{1})
		for range 30 {
			c.runEpoch(c.trainClients(12, 1))
		}
		limit := math.Sqrt2 * c.measureError(1)
		for _, c.clientRate = range []float32{1e5, 1} {
			for range 12 / clientsPerEpoch {
				c.runEpoch(c.trainClients(clientsPerEpoch, 1))
			}
			c.expectErrorBelow(1, limit)
		}
	}
}

func TestMisalignedUpdateLosesWeight(t *testing.T) {
	c := newTestTask(t, make(Values, 2), []float32{1})
	c.Pool.GetSeed(1).GetState().StrongAlignmentShare = &grouping.RunningMean{Value: 1, Mass: 100}
	updates := slices.Concat(c.newMarkedUpdate(0, 1), c.newMarkedUpdate(1, 1))
	updates[0].Alignment, updates[1].Alignment = new(int32(30)), new(int32(-30))
	c.runEpoch(updates)
	c.expectVector(1, BufferedSum, 0.2, 0.002)
}

func TestUpdateOfFormat5HasTheWeightOfTheEarlierRelease(t *testing.T) {
	for isFormat5, expected := range map[bool]float64{true: 1.0 / 6, false: 1.0 / 3} {
		c := newTestTask(t, Values{0}, []float32{1})
		updates := c.newUpdates(3, 1, c.GetBase(1), Values{1})
		for index := range updates {
			updates[index].Balance, updates[index].IsFormat5 = grouping.BalanceOne/1000, isFormat5
		}
		c.runEpoch(updates)
		actual := c.Pool.GetSeed(1).GetState().Aggregator.Buffer.Mass / 3
		require.True(t, math.Abs(actual-expected) < 1e-6, "with IsFormat5 %t, the weight is %v, expected %v", isFormat5, actual, expected)
	}
}
