package inprocess

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestPausedAbsentGroupDoesNotBlockSplits(t *testing.T) {
	f := newFleet(t)
	language, departed := f.addCommunity(f.drawPoint(nil, 1), 80, 0), f.addCommunity(f.drawPoint(nil, 1), 20, 0)
	f.trainUntilGrouped(language, departed)
	require.Value(f.backend.Operate(t.Context(), api.Operation{Type: api.EventPause, Group: f.findGroup(departed)}))
	f.runRounds(16, 12, language)
	dialect := f.addCommunity(f.drawPoint(language.optimum, 1), 30, 0)
	f.runRounds(10, 12, language, dialect)
	require.True(t, f.findGroup(dialect) != f.findGroup(language),
		"the dialect is in its language's group %d after 5 days", f.findGroup(language))
}
