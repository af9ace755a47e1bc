package engine

import (
	"testing"

	"github.com/acfl/acfl/api"
)

func TestRollbackDiscardsTheCandidatesAheadOfTheCheckpoint(t *testing.T) {
	for _, release := range []api.Operation{{Type: api.EventResume, Group: 1}, {Type: api.EventApprove, Group: 1, IsForced: true}, {Type: api.EventMerge, Group: 2, Successor: 1}} {
		c := newTestTask(t, Values{0}, testCentroids...)
		keptBase := c.GetBase(1)
		c.applyOperation(api.Operation{Type: api.EventPause, Group: 1})
		c.runEpoch(c.newUpdates(20, 1, keptBase, Values{1}))
		servedBase, candidateBase := c.GetBase(1), Base{Group: 1, Version: c.Version, Mass: c.getCandidateBase(1).Mass}
		c.applyOperation(release)
		c.runEpoch(nil)
		c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: c.Groups[1].Checkpoints[0].Version})
		for base, expected := range map[Base]bool{keptBase: false, servedBase: false, candidateBase: true, c.GetBase(1): false} {
			if actual := c.isDiscarded(base, 1); actual != expected {
				t.Errorf("after the rollback of a %s, IsBaseDiscarded is %t for %+v, expected %t", release.Type, actual, base, expected)
			}
		}
	}
}
