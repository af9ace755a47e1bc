package engine

import (
	"math"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/testutil/require"
)

// releaseWindows closes the window, and releases the parents and then their children.
func (c *testTask) releaseWindows() {
	c.closeWindow()
	c.runEpoch(nil)
	c.runEpoch(nil)
}

func TestEmptyWindowsKeepPrivateModelsAndCheckpoints(t *testing.T) {
	c := newPrivateTask(t, 3.3, 2, []float32{1, 0}, []float32{1, 0.2})
	for range 4 {
		c.addProtectedUpdates(2000, 1, Values{1, 0})
		c.addProtectedUpdates(300, 2, Values{0, 1})
		c.releaseWindows()
	}
	trained := *c
	for range 20 {
		c.releaseWindows()
	}
	for id, group := range c.Groups {
		c.expectVector(id, ServedModel, trained.readVector(id, ServedModel)...)
		if !slices.Equal(group.Checkpoints, trained.Groups[id].Checkpoints) {
			t.Errorf("the checkpoints of group %d changed in windows without updates", id)
		}
	}
}

func TestPrivateModelConvergesIfEveryUpdateIsOneWindowLate(t *testing.T) {
	const optimum, clientRate = 5, 0.3
	c := newPrivateTask(t, 1e6, 1, []float32{1, 0})
	var delayed []testUpdate
	for window := range 30 {
		c.runEpoch(delayed)
		offset := optimum - c.readVector(1, ServedModel)[0]
		if relative := float64(offset / optimum); relative < -0.6 || window >= 12 && math.Abs(relative) > 0.25 {
			t.Errorf("the relative error is %.2f in window %d, expected at least -0.6, and at most 0.25 in magnitude from window 12", relative, window)
		}
		delayed = c.newUpdates(20, 1, c.GetBase(1), Values{clientRate * offset})
		c.releaseWindows()
	}
}

func TestWindowSumWithoutAStaleMassIsReleased(t *testing.T) {
	for _, laterCount := range []int{0, 5} {
		var models [2][]float32
		for removedCount := range models {
			c := newPrivateTask(t, 1e6, 1, []float32{1, 0})
			c.addProtectedUpdates(10, 1, Values{1})
			// Release 0.3.0 stored one integer less, which has 2 values.
			sum := c.readVector(1, aggregator.OpenSum)
			c.Groups[1].Vectors[aggregator.OpenSum] = Values(sum[:len(sum)-2*removedCount])
			c.addProtectedUpdates(laterCount, 1, Values{0.5})
			c.releaseWindows()
			models[removedCount] = append(c.readVector(1, ServedModel), require.Value(c.Groups[1].ReadWorkingModel(t.Context()))...)
		}
		if !slices.Equal(models[0], models[1]) {
			t.Errorf("with %d later updates, the served and the working model are %v, expected %v", laterCount, models[1], models[0])
		}
	}
}
