package engine

import (
	"testing"

	"github.com/acfl/acfl/api"
)

func TestForeignVotersReleaseNothingWhileTheGroupsClientsAreIdle(t *testing.T) {
	for name, isRolledBack := range map[string]bool{"after a release": false, "after a rollback": true} {
		t.Run(name, func(t *testing.T) {
			c := newRoutedTraining(t, []float32{10, 0})
			own, foreign := c.addCommunity(1, 12, nil, 10, 0), c.addCommunity(1, 0, nil, 1, 10)
			c.runRoutedEpochs(100)
			if checkpoints := c.Groups[1].Checkpoints; isRolledBack {
				c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: checkpoints[len(checkpoints)-1].Version})
			}
			own.clientCount, foreign.clientCount = 0, 12
			c.runRoutedEpochs(100)
			c.expectModelOf(own, 1)

			// The foreign votes must not outnumber those of the returning clients.
			own.clientCount, foreign.clientCount = 12, 0
			returnVersion := c.Version
			c.runRoutedEpochs(2)
			if result := c.Groups[1].Check.LastResult; result.GetVersion() <= returnVersion {
				t.Errorf("the last result is %v, expected one after version %d", result, returnVersion)
			}
		})
	}
}
