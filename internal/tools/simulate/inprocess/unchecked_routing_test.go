package inprocess

import (
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestUncheckedModelIsNotServedToUnrelatedClients(t *testing.T) {
	f := newDecidingFleet(t)
	community, unrelated := f.addCommunity(f.drawPoint(nil, 1), 30, 0), f.addCommunity(f.drawPoint(nil, 1), 7, 0)
	initialError := f.measureError(unrelated)
	f.trainUntilGrouped(community)
	f.runRounds(10, 1, community)
	requireBetterThanLocalOnly(t, f.measureError(community))
	actualError := f.measureError(unrelated)
	require.True(t, actualError < initialError+0.05,
		"unrelated clients get a model with the error %.2f, expected at most the initial model's %.2f", actualError, initialError)
}

func TestClientsOfRetiredUncheckedGroupGetNoHarmfulModel(t *testing.T) {
	f := newDecidingFleet(t)
	successor, absent := f.addCommunity(f.drawPoint(nil, 1), 30, 0), f.addCommunity(f.drawPoint(nil, 1), 12, 0)
	initialError := f.measureError(absent)
	f.trainUntilGrouped(successor, absent)
	f.runRounds(10, 1, successor, absent)
	requireBetterThanLocalOnly(t, f.measureError(absent))
	f.trainUntilGrouped(successor)
	actualError := f.measureError(absent)
	require.True(t, actualError < initialError+0.05,
		"returning clients get a model with the error %.2f, expected at most the initial model's %.2f", actualError, initialError)
}
