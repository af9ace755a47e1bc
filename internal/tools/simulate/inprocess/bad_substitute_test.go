package inprocess

import (
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestBadEntryDoesNotReachDevicesThatItCovers(t *testing.T) {
	f := newDecidingFleet(t)
	language := f.addCommunity(f.drawPoint(nil, 1), 30, 30)
	// The dialect's devices only check in, so they get no group, and report no losses.
	dialect := f.addCommunity(f.drawPoint(language.optimum, 0.2), 12, 0)
	f.trainUntilGrouped(language)
	f.runRounds(10, 1, language)
	requireBetterThanLocalOnly(t, f.measureError(dialect))

	language.optimum = f.drawPoint(language.optimum, 4)
	f.runRounds(8, 0.5, language)
	offer := f.getAssignment(dialect.devices[0]).Parameters
	require.True(t, dialect.measureDistance(offer) > 1, "the dialect is offered no bad model")
	requireBetterThanLocalOnly(t, f.measureError(dialect))
}
