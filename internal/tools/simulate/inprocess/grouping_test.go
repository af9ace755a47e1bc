package inprocess

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/review"
	"github.com/acfl/acfl/internal/testutil/require"
)

const testSignatureSize = 1024

// newSettledPopulation returns a large community, its dialect and an unrelated one, each in its own group.
func newSettledPopulation(t *testing.T) (p *population, large, dialect, other []int) {
	t.Parallel()
	p = newPopulation(t, grouping.DefaultConfig(), testSignatureSize)
	large = p.addCommunity(nil, 0.2, 600)
	dialect = p.addCommunity(large, 0.1, 25)
	other = p.addCommunity(nil, 0.2, 150)
	p.uploadRounds(slices.Concat(large, dialect, other), 3)
	p.requireOwnGroups(large, dialect, other)
	return p, large, dialect, other
}

func TestSingleCommunityEndsWithOneGroup(t *testing.T) {
	t.Parallel()
	p := newPopulation(t, grouping.DefaultConfig(), testSignatureSize)
	clients := p.addCommunity(nil, 0.2, 1500)
	p.uploadRounds(clients, 2)
	p.requireOwnGroups(clients)
	if count := p.countEvents(api.EventSplit); count != 0 {
		t.Errorf("there were %d splits; expected none", count)
	}
}

func TestMoreCommunitiesThanInitialSeeds(t *testing.T) {
	t.Parallel()
	config := grouping.DefaultConfig()
	config.InitialSeeds = 2
	p := newPopulation(t, config, testSignatureSize)
	var communities [][]int
	for range 20 {
		communities = append(communities, p.addCommunity(nil, 0.2, 40))
	}
	p.uploadRounds(slices.Concat(communities...), 4)
	p.requireOwnGroups(communities...)
}

func TestSmallStaticPopulationSettles(t *testing.T) {
	t.Parallel()
	for _, signatureSize := range []int{64, 256, 1024, 4096} {
		p := newPopulation(t, grouping.DefaultConfig(), signatureSize)
		communities := [][]int{p.addCommunity(nil, 2, 70), p.addCommunity(nil, 2, 40), p.addCommunity(nil, 2, 12)}
		p.uploadRounds(slices.Concat(communities...), 8)
		p.requireOwnGroups(communities...)
	}
}

func TestNewCommunityHasGroupAfterThirtyClients(t *testing.T) {
	p, large, dialect, other := newSettledPopulation(t)
	late := p.addCommunity(nil, 0.15, 200)
	p.uploadRounds(slices.Concat(large, other, late[:30]), 1)
	p.requireOwnGroups(large, dialect, other, late)
}

// The rare community's clients are spread over the groups, and one search of the latest arrivals has about 2 of them.
func TestRarelyReportingCommunityHasGroupAfterTwentyClients(t *testing.T) {
	t.Parallel()
	p := newPopulation(t, grouping.DefaultConfig(), testSignatureSize)
	var communities [][]int
	var earlyClients, lateClients []int
	for range 20 {
		clients := p.addCommunity(nil, 0.15, 350)
		communities = append(communities, clients)
		earlyClients, lateClients = append(earlyClients, clients[:150]...), append(lateClients, clients[150:]...)
	}
	p.uploadRounds(earlyClients, 1)
	rare := p.addCommunity(nil, 0.15, 200)
	p.uploadRounds(slices.Concat(lateClients, rare[:20]), 1)
	p.requireOwnGroups(append(communities, rare)...)
}

func TestDriftingClientsJoinTheirNewCommunity(t *testing.T) {
	p, large, dialect, other := newSettledPopulation(t)
	for _, client := range other[1:] {
		p.clients[client].community = p.clients[large[0]].community
	}
	p.uploadRounds(slices.Concat(large, dialect, other[1:]), 3)
	p.requireOwnGroups(slices.Concat(large, other[1:]), dialect)
}

func TestLostSampleCausesNoEvent(t *testing.T) {
	p, large, dialect, other := newSettledPopulation(t)
	eventCount := len(p.backend.events)
	for _, reporting := range [][]int{slices.Concat(large, dialect[:5]), slices.Concat(other, dialect, large[:2]), large} {
		p.backend.reviewer = review.New(1)
		for range 6 {
			p.uploadUpdates(reporting, 50, secondsPerHour)
		}
	}
	if events := p.backend.events[eventCount:]; len(events) > 0 {
		t.Errorf("partial samples caused the events %+v", events)
	}
}

func TestSilentCommunityStaysAndDepartedOneRetires(t *testing.T) {
	p, large, dialect, other := newSettledPopulation(t)
	runDays := func(dayCount int) {
		for range dayCount {
			p.uploadUpdates(slices.Concat(large, other), 200, 6*secondsPerHour)
		}
	}
	runDays(6)
	p.requireOwnGroups(large, dialect, other)
	retireCount := p.countEvents(api.EventRetire)
	runDays(2)
	p.requireOwnGroups(large, other)
	if count := p.countEvents(api.EventRetire) - retireCount; count != 1 {
		t.Errorf("there were %d retirements; expected 1", count)
	}
}

func TestOutageRetiresNoGroup(t *testing.T) {
	p, large, dialect, other := newSettledPopulation(t)
	require.NoError(t, p.backend.Flush(t.Context(), 30*24*secondsPerHour))
	p.uploadRounds(large, 1)
	p.requireOwnGroups(large, dialect, other)
}

func TestReviewerSkipsPinnedGroups(t *testing.T) {
	t.Parallel()
	config := grouping.DefaultConfig()
	config.InitialSeeds = 3
	p := newPopulation(t, config, testSignatureSize)
	for id := range uint64(3) {
		require.Value(p.backend.Operate(t.Context(), api.Operation{Type: api.EventPin, Group: id + 1}))
	}
	var clients []int
	for range 6 {
		clients = append(clients, p.addCommunity(nil, 0.5, 60)...)
	}
	p.uploadRounds(clients, 3)
	if events := p.backend.events[3:]; len(events) > 0 {
		t.Errorf("the reviewer changed pinned groups: %+v", events)
	}
}

func TestRunIsDeterministic(t *testing.T) {
	t.Parallel()
	var runs [2][]api.Event
	for index := range runs {
		p := newPopulation(t, grouping.DefaultConfig(), 256)
		p.uploadRounds(slices.Concat(p.addCommunity(nil, 0.5, 300), p.addCommunity(nil, 0.5, 40)), 4)
		runs[index] = p.backend.events
	}
	isEqual := slices.EqualFunc(runs[0], runs[1], func(a, b api.Event) bool {
		return a.Version == b.Version && a.Group == b.Group && a.Successor == b.Successor && slices.Equal(a.Evidence, b.Evidence)
	})
	if len(runs[0]) == 0 || !isEqual {
		t.Errorf("two runs gave %d and %d events; expected the same non-empty list", len(runs[0]), len(runs[1]))
	}
}

func TestDistinctCommunityReplacesAGroupAboveMaxGroups(t *testing.T) {
	t.Parallel()
	f := newDecidingFleet(t)
	language, other := f.addCommunity(f.drawPoint(nil, 1), 60, 60), f.addCommunity(f.drawPoint(nil, 1), 40, 40)
	dialect := f.addCommunity(f.drawPoint(language.optimum, dialectDistance), 20, 20)
	f.trainUntilGrouped(language, other, dialect)
	f.runRounds(12, 4, language, other, dialect)
	f.editConfig(func(config *grouping.Config) { config.MaxGroups = 2 })
	late := f.addCommunity(f.drawPoint(nil, 1), 20, 20)
	f.runRounds(12, 4, language, other, dialect, late)
	groups := f.listGroups([]*fleetCommunity{language, other, dialect})
	require.True(t, !slices.Contains(groups, f.findGroup(late)) && len(f.backend.state.Groups) == 3,
		"the distinct community is in group %d of %d, and the others are in %v", f.findGroup(late), len(f.backend.state.Groups), groups)
}
