package inprocess

import (
	"fmt"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
	"github.com/acfl/acfl/internal/tools/simulate"
)

// idleLanguageCase has a trained language, of which changedCount clients move to a dialect at distance. That also has newCount new clients.
type idleLanguageCase struct {
	idleCount, changedCount, newCount int
	distance                          float64
}

// createCommunities returns devices that deploy each offer.
func (c idleLanguageCase) createCommunities(t *testing.T, reportsLosses bool) (f *fleet, language, dialect *fleetCommunity) {
	f = newFleet(t)
	addCommunity := func(optimum []float32, count int) *fleetCommunity {
		return f.addCommunity(optimum, count, map[bool]int{true: count}[reportsLosses])
	}
	language = addCommunity(f.drawPoint(nil, 1), c.idleCount+c.changedCount)
	f.trainUntilGrouped(language)
	f.runRounds(12, 6, language)
	dialect = addCommunity(f.drawPoint(language.optimum, c.distance), c.newCount)
	moveDevices(language, dialect, c.changedCount)
	return f, language, dialect
}

// trainDialect runs 12 epochs of dialect. It returns the error of the language's offer after each one in which their groups differ.
func (f *fleet) trainDialect(language, dialect *fleetCommunity) (distances []float64) {
	for range 12 {
		for _, device := range dialect.devices {
			require.NoError(f.t, f.backend.Upload(f.t.Context(), f.prepareUpload(device)))
		}
		if f.flushEpoch(1); f.findGroup(dialect) != f.findGroup(language) {
			distances = append(distances, f.measureError(language))
		}
	}
	require.True(f.t, len(distances) > 0, "the dialect has no group")
	return distances
}

func requireNoRise(t require.TestingT, distances []float64) {
	t.Helper()
	require.True(t, slices.Max(distances) < distances[0]+0.02, "the distances of the idle side's offers since the split are %.2f", distances)
}

// Whichever side of the split is the child, the idle side is not offered what the other side trains afterwards.
func TestIdleSideOfASplitKeepsItsModelWithoutDeviceRule(t *testing.T) {
	for _, test := range []idleLanguageCase{
		{60, 40, 0, 0.6}, {40, 60, 0, 0.6}, {20, 80, 0, 0.6}, {40, 60, 0, dialectDistance}, {10, 30, 0, 0.6}, {30, 0, 50, 0.6}, {30, 0, 100, 0.6},
	} {
		for _, reportsLosses := range []bool{false, true} {
			t.Run(fmt.Sprintf("%+v, reports losses %t", test, reportsLosses), func(t *testing.T) {
				t.Parallel()
				f, language, dialect := test.createCommunities(t, reportsLosses)
				requireNoRise(t, f.trainDialect(language, dialect))
				requireBetterThanLocalOnly(t, f.measureError(language))
				f.runRounds(6, 2, language, dialect)
				require.True(t, max(f.measureError(language), f.measureError(dialect)) < 0.2,
					"the final distances are %.2f and %.2f", f.measureError(language), f.measureError(dialect))
			})
		}
	}
}

// The newcomers move the anchor of the last release before the split. If they are distant, that release does not cover the idle clients.
func TestIdleCommunityKeepsItsModelAfterABurstOfManyMoreNewClients(t *testing.T) {
	for _, distance := range []float64{dialectDistance, 1, 2} {
		for _, reportsLosses := range []bool{false, true} {
			t.Run(fmt.Sprintf("distance %v, reports losses %t", distance, reportsLosses), func(t *testing.T) {
				t.Parallel()
				f, language, dialect := idleLanguageCase{idleCount: 50, newCount: 200, distance: distance}.createCommunities(t, reportsLosses)
				distances := f.trainDialect(language, dialect)
				requireNoRise(t, distances)
				// Without a trial, the newcomers' first epoch has already moved the model.
				if distance == 1 && !reportsLosses {
					requireBetterThanLocalOnly(xfail.Mark(t), distances[0])
				}
				requireBetterThanLocalOnly(t, distances[0])
			})
		}
	}
}

func TestIdleChildOfAHardlyTrainedGroupBeatsLocalTraining(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	other := f.addCommunity(f.drawPoint(nil, 1), 60, 0)
	f.trainUntilGrouped(other)
	language := f.addCommunity(f.drawPoint(nil, 1), 60, 0)
	f.runRounds(1, 0.1, language)
	f.runRounds(1, 0.1, &fleetCommunity{devices: language.devices[:20]})
	dialect := &fleetCommunity{optimum: f.drawPoint(language.optimum, 0.25)}
	moveDevices(language, dialect, 36)
	f.trainDialect(language, dialect)
	requireBetterThanLocalOnly(t, f.measureError(language))
}

func TestIdleChildOfAGroupThatIsTrainedOnItsFirstDayKeepsItsModel(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	language := f.addCommunity(f.drawPoint(nil, 1), 100, 0)
	f.runRounds(20, 0.1, language)
	requireBetterThanLocalOnly(t, f.measureError(language))
	dialect := &fleetCommunity{optimum: f.drawPoint(language.optimum, 0.6)}
	moveDevices(language, dialect, 60)
	requireNoRise(xfail.Mark(t), f.trainDialect(language, dialect))
}

func TestRollbackOfAMergeReturnsAnIdleChildWithItsModel(t *testing.T) {
	t.Parallel()
	f, language, dialect := idleLanguageCase{idleCount: 40, changedCount: 60, distance: 0.6}.createCommunities(t, false)
	distances, parent := f.trainDialect(language, dialect), f.findGroup(dialect)
	merge := require.Value(f.backend.Operate(t.Context(), api.Operation{Type: api.EventMerge, Group: f.findGroup(language), Successor: parent}))
	require.Value(f.backend.Operate(t.Context(), api.Operation{Type: api.EventRollback, Group: parent, Version: merge.Version}))
	requireNoRise(t, append(distances, f.trainDialect(language, dialect)...))
}

// undoMergeOfFollowingChild merges a child that has followed its parent's releases, and rolls that back.
// It returns the child's offers before and after.
func undoMergeOfFollowingChild(t *testing.T, isPaused bool) (before, after simulate.Assignment) {
	f, language, dialect := idleLanguageCase{idleCount: 100, newCount: 15, distance: dialectDistance}.createCommunities(t, false)
	for _, device := range dialect.devices {
		require.NoError(t, f.backend.Upload(t.Context(), f.prepareUpload(device)))
	}
	f.flushEpoch(1)
	if f.runRounds(4, 6, language); isPaused {
		require.Value(f.backend.Operate(t.Context(), api.Operation{Type: api.EventPause}))
	}
	parent, before := f.getAssignment(language.devices[0]), f.getAssignment(dialect.devices[0])
	merge := require.Value(f.backend.Operate(t.Context(), api.Operation{Type: api.EventMerge, Group: before.Group, Successor: parent.Group}))
	require.Value(f.backend.Operate(t.Context(), api.Operation{Type: api.EventRollback, Group: parent.Group, Version: merge.Version}))
	after = f.getAssignment(dialect.devices[0])
	require.True(t, before.Entry == parent.Entry && after.Group != parent.Group, "the child did not follow its parent, or has not returned")
	return before, after
}

func TestRollbackOfAMergeReturnsAChildThatStillFollowsItsParent(t *testing.T) {
	t.Parallel()
	before, after := undoMergeOfFollowingChild(t, false)
	require.True(t, after.Entry == before.Entry, "the offer is the entry %s, expected %s", after.Entry, before.Entry)
}

func TestRollbackOfAMergeReturnsAPausedChildWithTheModelThatItHad(t *testing.T) {
	t.Parallel()
	before, after := undoMergeOfFollowingChild(t, true)
	require.True(xfail.Mark(t), slices.Equal(after.Parameters, before.Parameters), "the offer %s is not the model of %s", after.Entry, before.Entry)
}

// A client can move to the child at any time, and must then get no earlier model than it had.
func TestChildWhoseSideTrainedTheHeadNoMoreThanTheOtherFollowsItsParent(t *testing.T) {
	for clientCount := 20; clientCount < 28; clientCount++ {
		t.Run(fmt.Sprint(clientCount), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t)
			first := f.addCommunity(f.drawPoint(nil, 1), clientCount, 0)
			f.trainUntilGrouped(first)
			f.editConfig(func(config *grouping.Config) { config.MaxGroups = 1 })
			second := f.addCommunity(f.drawPoint(first.optimum, dialectDistance), clientCount, 0)
			f.runRounds(60, 6, first, second)
			f.editConfig(func(config *grouping.Config) { config.MaxGroups = 2 })
			split := require.Value(f.backend.Operate(t.Context(), api.Operation{Type: api.EventSplit, Group: f.findGroup(first)}))
			require.True(t, !f.backend.state.Groups[split.Child].Check.KeepsInheritedModel, "the child does not follow its parent")
		})
	}
}
