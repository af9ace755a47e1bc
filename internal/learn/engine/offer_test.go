package engine

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/check"
)

// One client reports in every epoch. All others offer to evaluate, and have no held-out data.
func TestOneReporterDoesNotStopReleases(t *testing.T) {
	for name, storedWeight := range map[string]float64{"new task": 0, "task that release 0.3.0 stalled": 200} {
		t.Run(name, func(t *testing.T) {
			c := newCheckedTraining(t, []float32{10, 0}, []float32{-10, 0})
			for _, group := range c.Groups {
				group.Check.EvaluatorShare, group.Check.EvaluatorWeight = 1, storedWeight
			}
			for range 20 {
				c.runEpoch(append(c.runRounds(6, 1), c.runRounds(6, 2)...), check.Report{Request: check.Request{Group: 1, TaskTime: c.TaskTime}, Client: 1})
				c.TaskTime += 300
			}
			for id := range c.Groups {
				c.expectErrorBelow(id, 0.2)
				if release := c.DescribeRelease(id); release.State != api.ReleaseUnchecked || release.EvaluatorShare >= 0.25 {
					t.Errorf("the release of group %d is %+v, expected an unchecked one with an evaluator share below 0.25", id, release)
				}
			}
		})
	}
}

func TestUpdatesWithLossesKeepAGroupCheckedWhileReportsAreLost(t *testing.T) {
	c := newCheckedTraining(t, []float32{1})
	c.runCheckedEpochs(1, 8)
	for range 20 {
		updates := c.runRounds(6, 1)
		for index := range updates {
			updates[index].ServedLoss = new(float32(1))
		}
		c.runEpoch(updates)
	}
	c.expectVector(1, ServedModel, c.InitialModel.(Values)...)
}

func TestSplitSideWithoutEvaluatorsBecomesUnchecked(t *testing.T) {
	for name, silentGroup := range map[string]uint64{"parent": 1, "child": 2} {
		t.Run(name, func(t *testing.T) {
			c := newCheckedTraining(t, []float32{10, 0})
			c.runCheckedEpochs(20, 12)
			c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, []float32{10, 0}, []float32{10, 5})
			c.optima[2], c.evaluatorShare = c.optima[1], 0
			for range 4 {
				c.runEpoch(c.runRounds(10, silentGroup))
			}
			if release := c.DescribeRelease(silentGroup); release.State != api.ReleaseUnchecked {
				t.Errorf("the release is %+v after 40 updates without an offer, expected an unchecked one", release)
			}
		})
	}
}
