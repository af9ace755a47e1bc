package inprocess

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// A device with only a rare label has a signature unlike the others', although their model suits it.
func TestUncheckedModelReachesOutlierThatItSuits(t *testing.T) {
	for name, createFleet := range map[string]func(*testing.T) *fleet{
		"devices decide": newDecidingFleet, "devices deploy each offer": newFleet,
	} {
		t.Run(name, func(t *testing.T) { runOutlier(t, createFleet(t)) })
	}
}

func runOutlier(t *testing.T, f *fleet) {
	community := f.addCommunity(f.drawPoint(nil, 1), 30, 0)
	outlier := f.addCommunity(community.optimum, 1, 0)
	outlier.devices[0].Signature = f.drawPoint(nil, 1)
	f.trainUntilGrouped(community)
	f.runRounds(10, 1, community, outlier)
	requireBetterThanLocalOnly(t, f.measureError(community))
	requireBetterThanLocalOnly(t, f.measureError(outlier))
}

// The newcomers' signatures overstate their similarity, and they have not reported yet.
func TestCoveredNewcomersAreNotWorseOffThanWithInitialModel(t *testing.T) {
	f := newDecidingFleet(t)
	community := f.addCommunity(f.drawPoint(nil, 1), 30, 30)
	optimum := slices.Clone(community.optimum)
	tensor.Scale(0.45, optimum)
	newcomers := f.addCommunity(optimum, 7, 7)
	for _, device := range newcomers.devices {
		tensor.Scale(1.25, device.Signature)
	}
	initialError := f.measureError(newcomers)
	f.trainUntilGrouped(community)
	f.runRounds(10, 1, community)
	actualError := f.measureError(newcomers)
	require.True(t, actualError < initialError+0.05,
		"the newcomers' model has the error %.2f, expected at most the initial model's %.2f", actualError, initialError)
}
