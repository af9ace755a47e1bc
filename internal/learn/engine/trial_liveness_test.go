package engine

import (
	"testing"

	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// runFixedClients lets the same clientCount clients of group 1 run a round in each epoch. The first evaluatorCount of them evaluate.
func (c *checkedTraining) runFixedClients(epochCount, clientCount, evaluatorCount int) {
	for range epochCount {
		updates := c.trainClients(clientCount, 1)
		for index := range updates {
			if updates[index].Client = (grouping.ClientKey{byte(index + 1)}); index < evaluatorCount {
				c.offerEvaluation(&updates[index])
			}
		}
		c.runEpoch(updates, c.reports[c.Version]...)
		c.TaskTime += 300
		c.Groups[1].Check.UpdatesPerSecond = float64(clientCount) / 300 // The fixture's epochs have no duration.
	}
}

func TestSmallGroupReleasesAgainAfterHeldCandidates(t *testing.T) {
	for name, test := range map[string]struct{ knownCount, initialCount, clientCount, evaluatorCount int }{
		"one departed client":        {7, 7, 6, 6},
		"departed clients elsewhere": {100, 6, 6, 6},
		"half of the clients report": {12, 12, 12, 6},
		"20 active of 20,000":        {20_000, 20, 20, 20},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCheckedTraining(t, []float32{1})
			c.ClientCount, c.clientRate = uint64(test.knownCount), 0.1
			c.runFixedClients(1, test.initialCount, test.evaluatorCount)
			c.runFixedClients(300, test.clientCount, test.evaluatorCount)
			c.clientRate, c.clientNoise = 10, 10
			c.runFixedClients(30, test.clientCount, test.evaluatorCount)
			c.clientRate, c.clientNoise, c.optima[1] = 0.1, 0.3, tensor.DrawNormal(c.random, trainingParameterCount, 0.7)
			c.runFixedClients(200, test.clientCount, test.evaluatorCount)
			c.expectErrorBelow(1, 0.2)
		})
	}
}

func TestGroupThatNeverReportsLearnsBesideOneThatDoes(t *testing.T) {
	c := newCheckedTraining(t, []float32{10, 0}, []float32{-10, 0})
	c.optima[2] = tensor.DrawNormal(c.random, trainingParameterCount, 0.7)
	for c.TaskTime < 9*secondsPerDay {
		updates := c.runRounds(6, 2)
		clear(c.reports)
		updates = append(updates, c.runRounds(6, 1)...)
		c.runEpoch(updates, c.reports[c.Version]...)
		c.TaskTime += secondsPerHour
	}
	c.expectErrorBelow(2, 0.2)
}

func TestGroupLearnsIfEveryReportIsLate(t *testing.T) {
	const delayEpochCount = 6
	c := newCheckedTraining(t, []float32{1})
	c.runCheckedEpochs(1, 6)
	for range 300 {
		var reports []check.Report
		if c.Version > delayEpochCount {
			reports = c.reports[c.Version-delayEpochCount]
		}
		c.runEpoch(c.runRounds(6, 1), reports...)
		c.TaskTime += 300
	}
	c.expectErrorBelow(1, 0.2)
}
