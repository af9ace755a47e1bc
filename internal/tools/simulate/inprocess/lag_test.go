package inprocess

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/review"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
	"github.com/acfl/acfl/internal/tools/simulate"
)

const dialectDistance = 0.4

// moveOptima shifts the data of all communities in the same way.
func moveOptima(shift []float32, communities ...*fleetCommunity) {
	for _, community := range communities {
		tensor.Axpy(1, shift, community.optimum)
		for _, device := range community.devices {
			device.Signature = device.computeGradient(make([]float32, fleetParameterCount), device.trainingOffset)
		}
	}
}

// schedule says when the dialects of runLaggingDialects report. The language reports in every hour.
type schedule struct {
	// The dialects report in the first activeHours of a day, each device with that probability in an hour.
	activeHours int
	probability float64
	// Their updates are applied heldHours after their loss reports.
	heldHours int
	// Their releases are paused during the second day.
	isPaused bool
	// dialectUpdatesPerHour, unless 0, is pacing.max_group_updates_per_hour for the dialects, whose devices then ask first.
	dialectUpdatesPerHour float64
	// losesIDs marks the expected failure.
	losesIDs bool
}

// runLaggingDialects gives each of five young dialects a group beside a language, and then runs three days in which
// the data of all drifts. It fails if a group ends, or if a later dialect gets none.
func runLaggingDialects(t *testing.T, s schedule, isTrained bool) {
	f := newDecidingFleet(t)
	if isTrained {
		f.editConfig(func(config *grouping.Config) { config.CentroidMemory = 20 })
	}
	language := f.addCommunity(f.drawPoint(nil, 1), 120, 120)
	f.trainUntilGrouped(language)
	var dialects []*fleetCommunity
	for range 5 {
		dialects = append(dialects, f.addCommunity(f.drawPoint(language.optimum, dialectDistance), 20, 20))
	}
	all := append([]*fleetCommunity{language}, dialects...)
	f.runRounds(4, 1, all...)
	require.True(t, len(f.backend.state.Groups) == len(all), "there are %d groups at first; expected %d", len(f.backend.state.Groups), len(all))
	groups, eventCount, held := f.listGroups(all), len(f.backend.events), map[int][]simulate.Upload{}
	f.backend.options.Pacing.MaxGroupUpdatesPerHour = s.dialectUpdatesPerHour
	var shift []float32
	for hour := 4; hour < 4*24; hour++ {
		if hour%24 == 4 {
			shift = f.drawPoint(nil, 1.1*dialectDistance/24)
		}
		if operation, isDue := map[int]api.EventType{24: api.EventPause, 48: api.EventResume}[hour]; isDue && s.isPaused {
			for _, dialect := range dialects {
				require.Value(f.backend.Operate(t.Context(), api.Operation{Type: operation, Group: f.findGroup(dialect)}))
			}
		}
		moveOptima(shift, all...)
		for _, index := range f.random.Perm(len(language.devices))[:40] {
			held[hour] = append(held[hour], f.prepareUpload(language.devices[index]))
		}
		for _, dialect := range dialects {
			for _, device := range dialect.devices {
				if hour%24 < s.activeHours && f.random.Float64() < s.probability && (s.dialectUpdatesPerHour == 0 || f.isInvited(device)) {
					held[hour+s.heldHours] = append(held[hour+s.heldHours], f.prepareUpload(device))
				}
			}
		}
		for _, upload := range held[hour] {
			require.NoError(t, f.backend.Upload(t.Context(), upload))
		}
		f.flushEpoch(1)
	}
	// Under a low rate limit some clients do not report for days, which is the drift of TestCommunityThatDriftsOverDaysKeepsItsGroup.
	mayChangeIDs, laterGroups := s.losesIDs, f.listGroups(all)
	for _, event := range f.backend.events[eventCount:] {
		require.True(t, event.Successor == 0 || !slices.Contains(groups, event.Group) || mayChangeIDs && event.Type == api.EventRetire,
			"group %d has ended at hour %.0f: %s", event.Group, event.TaskTimeSeconds/secondsPerHour, event.Evidence)
	}
	liveGroups := slices.Collect(maps.Keys(f.backend.state.Groups))
	areSeparate := len(slices.Compact(slices.Sorted(slices.Values(laterGroups)))) == len(all)
	require.True(t, slices.Equal(laterGroups, groups) || mayChangeIDs && areSeparate,
		"the communities have moved from the groups %v to %v", groups, laterGroups)
	late := f.addCommunity(f.drawPoint(language.optimum, dialectDistance), 20, 20)
	f.runRounds(4, 1, append(all, late)...)
	require.True(t, f.findGroup(late) != f.findGroup(language), "a later dialect gets no group")
	if mayChangeIDs {
		hasEnded := slices.ContainsFunc(groups, func(id uint64) bool { return !slices.Contains(liveGroups, id) })
		require.True(xfail.Mark(t), !hasEnded && slices.Equal(laterGroups, groups), "the groups %v have become %v", groups, laterGroups)
	}
}

func (f *fleet) listGroups(communities []*fleetCommunity) (groups []uint64) {
	for _, community := range communities {
		groups = append(groups, f.findGroup(community))
	}
	return groups
}

func (f *fleet) isInvited(device *fleetDevice) bool {
	checkIn := device.CheckIn
	checkIn.AtSeconds = f.backend.state.TaskTime + secondsPerHour*f.random.Float64()
	return require.Value(f.backend.Ask(f.t.Context(), checkIn)).Deferral == ""
}

func TestDialectsKeepTheirGroupsWhateverTheirLag(t *testing.T) {
	for name, s := range map[string]schedule{
		"any hour":       {activeHours: 24, probability: 0.2},
		"nightly":        {activeHours: 4, probability: 0.8},
		"sparse nights":  {activeHours: 2, probability: 0.4},
		"held updates":   {activeHours: 4, probability: 0.8, heldHours: 3},
		"pause":          {activeHours: 24, probability: 0.2, isPaused: true},
		"rate limit":     {activeHours: 24, probability: 0.2, dialectUpdatesPerHour: 0.5},
		"low rate limit": {activeHours: 24, probability: 0.2, dialectUpdatesPerHour: 0.25, losesIDs: true},
	} {
		// A group with a full centroid counts as trained, and its own measurements can then end it.
		for _, isTrained := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, trained %t", name, isTrained), func(t *testing.T) {
				t.Parallel()
				runLaggingDialects(t, s, isTrained)
			})
		}
	}
}

func TestResumptionKeepsADialectThatWasSplitOffDuringThePause(t *testing.T) {
	t.Parallel()
	f := newDecidingFleet(t)
	f.editConfig(func(config *grouping.Config) { config.CentroidMemory = 20 })
	language := f.addCommunity(f.drawPoint(nil, 1), 120, 120)
	f.trainUntilGrouped(language)
	f.runRounds(8, 2, language)
	require.Value(f.backend.Operate(t.Context(), api.Operation{Type: api.EventPause}))
	dialect := f.addCommunity(f.drawPoint(language.optimum, dialectDistance), 40, 40)
	f.runRounds(14, 2, language, dialect)
	group := f.findGroup(dialect)
	require.Value(f.backend.Operate(t.Context(), api.Operation{Type: api.EventResume}))
	f.flushEpoch(0)
	f.runRounds(4, 2, language, dialect)
	require.True(t, f.findGroup(dialect) == group && group != f.findGroup(language),
		"the dialect has moved from group %d to %d, and the language is in %d", group, f.findGroup(dialect), f.findGroup(language))
}

func TestArmWithoutAClientOfACommunityKeepsItsGroup(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	selected, excluded := f.addCommunity(f.drawPoint(nil, 1), 20, 0), f.addCommunity(f.drawPoint(nil, 1), 15, 0)
	f.trainUntilGrouped(selected, excluded)
	f.backend.state.ExcludedShare = 0.9
	f.runRounds(10, 24, selected)
	f.backend.state.ExcludedShare = 0
	f.runRounds(6, 24, selected)
	require.True(t, len(f.backend.state.Groups) == 2, "the group is retired before its clients have had 7 days to return")
	f.runRounds(2, 24, selected)
	require.True(t, len(f.backend.state.Groups) == 1, "the absent group is not retired")
}

func TestNewDialectThatReportsOnceBesideChangingSignaturesIsSplit(t *testing.T) {
	t.Parallel()
	f := newDecidingFleet(t)
	language := f.addCommunity(f.drawPoint(nil, 1), 60, 60)
	f.trainUntilGrouped(language)
	dialect := f.addCommunity(f.drawPoint(language.optimum, 1), 20, 20)
	moveOptima(f.drawPoint(nil, 0.1), language)
	for _, device := range slices.Concat(language.devices, dialect.devices) {
		require.NoError(t, f.backend.Upload(t.Context(), f.prepareUpload(device)))
	}
	f.flushEpoch(1)
	require.True(t, f.findGroup(dialect) != f.findGroup(language), "the dialect has no group")
}

func TestClientsThatJoinAnIdleGroupAreSplitOffAtOnce(t *testing.T) {
	t.Parallel()
	f := newDecidingFleet(t)
	language := f.addCommunity(f.drawPoint(nil, 1), 120, 120)
	dialect := f.addCommunity(f.drawPoint(language.optimum, 0.5), 30, 30)
	f.trainUntilGrouped(language, dialect)
	f.runRounds(2, 2, language, dialect)
	group, slang := f.findGroup(dialect), &fleetCommunity{optimum: f.drawPoint(dialect.optimum, 0.7)}
	for range 4 {
		for _, device := range language.devices[:10] {
			device.community, slang.devices = slang, append(slang.devices, device)
		}
		language.devices = language.devices[10:]
		moveOptima(f.drawPoint(nil, 0.01), slang)
		f.runRounds(1, 1, language, slang)
	}
	require.True(t, f.findGroup(dialect) == group && f.findGroup(slang) != group,
		"the dialect of group %d is in group %d, and the new community in %d", group, f.findGroup(dialect), f.findGroup(slang))
}

func TestDriftBesideDepartedClientsBlocksNoLaterDialect(t *testing.T) {
	for _, dayCount := range []int{1, 14} {
		t.Run(fmt.Sprintf("after %d days", dayCount), func(t *testing.T) {
			t.Parallel()
			f := newDecidingFleet(t)
			language := f.addCommunity(f.drawPoint(nil, 1), 100, 100)
			f.trainUntilGrouped(language)
			language.devices = language.devices[:40]
			moveOptima(f.drawPoint(nil, 1), language)
			f.runRounds(2*dayCount, 12, language)
			dialect := &fleetCommunity{optimum: f.drawPoint(language.optimum, 0.5), devices: language.devices[:15]}
			language.devices = language.devices[15:]
			for _, device := range dialect.devices {
				device.community = dialect
			}
			moveOptima(make([]float32, fleetParameterCount), dialect)
			f.runRounds(4, 12, language, dialect)
			require.True(t, f.findGroup(dialect) != f.findGroup(language), "the dialect has no group")
		})
	}
}

func TestRepeatedReportsBesideIdleClientsDoNotInflateAChild(t *testing.T) {
	t.Parallel()
	f := newDecidingFleet(t)
	language := f.addCommunity(f.drawPoint(nil, 1), 120, 120)
	dialect := f.addCommunity(slices.Clone(language.optimum), 20, 20)
	f.runRounds(12, 6, language, dialect)
	moveOptima(f.drawPoint(nil, dialectDistance), dialect)
	f.runRounds(20, 0.5, dialect)
	f.runRounds(1, 2, language)
	size := f.backend.state.Pool.GetSeed(f.findGroup(dialect)).GetSize()
	require.True(t, size < 25, "the group of 20 clients has the size %.0f", size)
}

func TestLeaderChangeAfterTrafficShareIsRaisedRetiresNoExcludedCommunity(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	selected, excluded := f.addCommunity(f.drawPoint(nil, 1), 20, 0), f.addCommunity(f.drawPoint(nil, 1), 15, 0)
	f.trainUntilGrouped(selected, excluded)
	f.backend.state.ExcludedShare = 0.9
	f.runRounds(10, 24, selected)
	require.True(t, len(f.backend.state.Groups) == 2, "the group is retired while its clients are excluded")
	f.backend.state.ExcludedShare = 0
	f.backend.reviewer = review.New(1)
	f.runRounds(3, 24, selected)
	require.True(t, len(f.backend.state.Groups) == 2, "the group is retired before its clients have had 7 days to return")
}

func TestPauseDoesNotBlockReplacementAtMaxGroups(t *testing.T) {
	t.Parallel()
	f := newDecidingFleet(t)
	language := f.addCommunity(f.drawPoint(nil, 1), 60, 60)
	dialect := f.addCommunity(f.drawPoint(language.optimum, dialectDistance), 20, 20)
	f.trainUntilGrouped(language, dialect)
	f.runRounds(12, 4, language, dialect)
	f.editConfig(func(config *grouping.Config) { config.MaxGroups = 2 })
	require.Value(f.backend.Operate(t.Context(), api.Operation{Type: api.EventPause}))
	late := f.addCommunity(f.drawPoint(nil, 1), 20, 20)
	f.runRounds(12, 4, language, dialect, late)
	group := f.findGroup(late)
	require.True(t, group != f.findGroup(language) && group != f.findGroup(dialect), "the distinct community has no group")
}
