package engine

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// runReportEpoch publishes an epoch with the reports of 8 clients of group 1, and without their updates.
func (c *checkedTraining) runReportEpoch() {
	c.runRounds(8, 1)
	c.runEpoch(nil, c.reports[c.Version]...)
}

func TestResetCountsTheUpdatesThatItDrops(t *testing.T) {
	for name, isPaused := range map[string]bool{"served model": false, "model that awaits approval": true} {
		t.Run(name, func(t *testing.T) {
			c := newCheckedTraining(t, []float32{1})
			if isPaused {
				c.applyOperation(api.Operation{Type: api.EventPause})
			}
			c.runCheckedEpochs(1, 8)
			c.runReportEpoch()
			c.clientRate, c.evaluatorShare = -3, 0
			c.runEpoch(c.runRounds(7, 1))
			c.runEpoch(c.runRounds(6, 1))
			c.evaluatorShare = 1
			var events []Event
			for range 4 {
				epoch := c.planEpoch(nil)
				c.runReportEpoch()
				events = append(events, epoch.ListResetEvents(1, c.Groups[1].Check)...)
			}
			const expected = `{"dropped_update_count":13,"client_count":8}`
			require.True(t, len(events) == 1 && events[0].Type == api.EventReset && string(events[0].Evidence) == expected, "the events are %+v, expected one reset with %s", events, expected)
			require.True(t, c.DescribeRelease(1).DroppedUpdateCount == 13, "the release is %+v, expected 13 dropped updates", c.DescribeRelease(1))
		})
	}
}

func TestUnchangedCandidateIsHeldOnce(t *testing.T) {
	c := newCheckedTraining(t, []float32{1})
	c.clientRate = -0.01
	c.runCheckedEpochs(1, 8)
	for range 10 {
		c.runReportEpoch()
	}
	release := c.DescribeRelease(1)
	require.True(t, release.State == api.ReleaseHeld && release.HeldCount == 1, "the release is %+v, expected one held candidate", release)
	c.TaskTime += 30 * 24 * 3600
	c.runEpoch(nil)
	c.expectVector(1, ServedModel, c.InitialModel.(Values)...)

	c.clientRate = 1
	c.runCheckedEpochs(20, 8)
	c.expectErrorBelow(1, 0.2)
}

func TestFoldKeepsTheModelThatAwaitsApproval(t *testing.T) {
	c := newCheckedTraining(t, []float32{1}, []float32{-1})
	c.applyOperation(api.Operation{Type: api.EventPause})
	c.runCheckedEpochs(1, 8)
	c.runReportEpoch()
	expected := c.readVector(1, passedModel)
	require.True(t, expected != nil, "no model awaits approval")
	c.applyOperation(api.Operation{Type: api.EventRetire, Group: 2, Successor: 1})
	c.applyOperation(api.Operation{Type: api.EventApprove})
	c.expectVector(1, ServedModel, expected...)
}
