package engine

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/task"
)

// varianceDelta belongs to a model with one ordinary parameter, followed by one variance.
type varianceDelta float32

func (varianceDelta) VisitValues(visit func(int, []float32)) { visit(0, []float32{1}) }

func (d varianceDelta) AddStatisticsTo(sum []float32) { sum[0] += float32(d) }

func newVarianceTask(t *testing.T, initialVariance float32) *testTask {
	c := newTestTask(t, Values{0, initialVariance}, testCentroids...)
	c.Layout.Statistics = []task.StatisticRange{{Begin: 1, End: 2, IsVariance: true}}
	c.Layout.Normalizations = []task.Normalization{{Mean: -1}}
	return c
}

func (c *testTask) getVariance(group uint64) float32 { return c.readVector(group, ServedModel)[1] }

// newVarianceUpdates returns the updates of count clients that check in now and measure variance.
func (c *testTask) newVarianceUpdates(count int, group uint64, variance float32) []testUpdate {
	return c.newUpdates(count, group, c.GetBase(group), varianceDelta(variance-c.getVariance(group)))
}

// joinUpdates concatenates two results of newUpdates, and makes their clients distinct.
func joinUpdates(first, second []testUpdate) []testUpdate {
	for index := range second {
		second[index].Client[3] = 1
	}
	return slices.Concat(first, second)
}

func (c *testTask) expectVariance(group uint64, expected float32) {
	c.t.Helper()
	if actual := c.getVariance(group); !(math.Abs(float64(actual-expected)) < 1e-5) {
		c.t.Errorf("group %d serves the variance %v at version %d, expected %v", group, actual, c.Version, expected)
	}
}

func TestVarianceStaysWithinTheReportedValuesUnderAnyDelay(t *testing.T) {
	for _, delays := range [][2]int{{0, 0}, {0, 3}, {0, 72}, {12, 72}, {72, 72}} {
		for _, clientsPerEpoch := range []int{1, 3, 100} {
			c, random, arrivals := newVarianceTask(t, 1), rand.New(rand.NewPCG(1, 1)), map[int][]testUpdate{}
			for epoch := range 250 {
				for _, update := range c.newVarianceUpdates(clientsPerEpoch, 1, 0.05) {
					arrival := epoch + delays[0] + random.IntN(delays[1]-delays[0]+1)
					arrivals[arrival] = append(arrivals[arrival], update)
				}
				c.TaskTime += 300
				c.runEpoch(arrivals[epoch])
				if variance := c.getVariance(1); !(variance >= 0.04999 && variance <= 1) {
					t.Fatalf("delays %v, %d clients: the variance is %v in epoch %d, expected 0.05 to 1", delays, clientsPerEpoch, variance, epoch)
				}
			}
			c.expectVariance(1, 0.05)
		}
	}
}

func TestStatisticsIgnoreUpdatesFromBeforeAnEdit(t *testing.T) {
	c := newVarianceTask(t, 1)
	c.runEpoch(c.newVarianceUpdates(20, 2, 0.2))
	lateUpdates := c.newVarianceUpdates(20, 1, 0.1)
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: 2, Successor: 1})
	undoMerge := api.Operation{Type: api.EventRollback, Group: 1, Version: c.Version}
	c.runEpoch(lateUpdates)
	c.expectVariance(1, (100*1+120*0.2)/220)

	lateUpdates = c.newVarianceUpdates(20, 1, 0.1)
	c.applyOperation(undoMerge)
	c.runEpoch(lateUpdates)
	c.expectVariance(1, 1)

	c.runEpoch(c.newUpdates(20, 1, c.GetBase(4), varianceDelta(5)))
	c.expectVariance(1, 1)

	// This base was served after the backup that is then restored.
	lostBase := Base{Group: 1, Version: c.Version + 5}
	c.Version += 1000
	c.runEpoch(c.newUpdates(20, 1, lostBase, varianceDelta(5)))
	c.expectVariance(1, 1)
}

func TestStatisticsAreTheMeanOfEnoughDistinctClients(t *testing.T) {
	c := newVarianceTask(t, 1)
	clientCount, repeated := c.Pool.GetConfig().MinReleaseClients, c.newVarianceUpdates(1, 1, 9)
	for range 2 * clientCount {
		c.runEpoch(append(c.newUpdates(20, 1, c.GetBase(2), varianceDelta(0)), repeated...))
	}
	c.expectVariance(1, 1)
	c.runEpoch(joinUpdates(c.newVarianceUpdates(10, 1, 2), c.newVarianceUpdates(9, 1, 6)))
	c.expectVariance(1, (9+10*2+9*6)/20.0)
}

func TestMinorityCannotMoveStatistics(t *testing.T) {
	for _, test := range []struct {
		honestCount, faultyCount int
		honest, faulty           float32
	}{{20, 1, 2, 65025}, {3, 2, 2, 1e12}, {4, 1, 9e6, 0}} {
		c := newVarianceTask(t, 1)
		c.runEpoch(joinUpdates(c.newVarianceUpdates(test.faultyCount, 1, test.faulty), c.newVarianceUpdates(test.honestCount, 1, test.honest)))
		c.expectVariance(1, test.honest)
	}
}

func TestZeroStatisticsAreNoContribution(t *testing.T) {
	for _, zeroCount := range []int{2, 4, 100} {
		c := newVarianceTask(t, 1)
		c.runEpoch(joinUpdates(c.newVarianceUpdates(3, 1, 7), c.newVarianceUpdates(zeroCount, 1, 1)))
		c.expectVariance(1, 1)
		c.runEpoch(c.newVarianceUpdates(20, 1, 7))
		c.expectVariance(1, 7)
	}
}

func TestErasureRemovesUnreleasedStatistics(t *testing.T) {
	c := newVarianceTask(t, 1)
	updates := c.newVarianceUpdates(2, 1, 7)
	c.runEpoch(updates)
	editor := NewEditor(c.State)
	editor.EraseClient(updates[1].Client)
	c.State = editor.GetState()
	if slots, round := c.readVector(1, statisticsSum), c.Pool.GetSeed(1).GetState().StatisticsRound; slots != nil || round != nil {
		t.Errorf("the slots are %v and the round is %v, expected neither", slots, round)
	}
}

func TestVarianceIsNeverServedNegative(t *testing.T) {
	c := newVarianceTask(t, -0.35)
	c.runEpoch(c.newVarianceUpdates(20, 1, 0.05))
	c.expectVariance(1, 1)
	c.expectVariance(2, 1)
	// Quantization can round a delta of -0.999 to this value.
	c.runEpoch(c.newUpdates(20, 1, c.GetBase(1), varianceDelta(-1.02)))
	c.expectVariance(1, minVarianceRatio)
}
