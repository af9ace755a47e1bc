package review

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
)

// splitMixture reviews one group that has a large community and communityCount small ones, and applies the intents.
func splitMixture(t *testing.T, g *generator, communityCount int) (r *round, pool *grouping.Pool, communities [][]Sample) {
	for range communityCount {
		communities = append(communities, g.drawCommunity(12, 1))
	}
	r = newTestRound(t, g.shuffleSamples(append(communities, g.drawSamples(100, nil))...))
	r.searchGroup(r.pool.GetSeed(1))
	pool = r.pool
	for index, intent := range r.intents {
		require.True(t, intent.Type == api.EventSplit, "intent %d has the type %s, expected a split", index, intent.Type)
		var err error
		pool, _, err = pool.ApplyIntent(intent, uint64(10+index), 0)
		require.NoError(t, err)
	}
	return r, pool, communities
}

func TestOneReviewSplitsManyCommunitiesFromOneGroup(t *testing.T) {
	const communityCount = 3 * neighborhoodStarts
	_, pool, communities := splitMixture(t, newGenerator(), communityCount)
	communityCounts, totalSupport := map[uint64]int{}, 0.0
	for _, community := range communities {
		communityCounts[pool.Compete(community[0].Signature).Group]++
	}
	for _, group := range pool.ListGroups() {
		require.True(t, group.ID == 1 || communityCounts[group.ID] > 0, "group %d serves no community", group.ID)
		totalSupport += group.GetState().Support
	}
	require.True(t, len(communityCounts) > 2*neighborhoodStarts, "%d communities have %d groups", communityCount, len(communityCounts))
	require.True(t, pool.GetSeed(1).GetState().Support >= 99, "the parent keeps the support %v of %v", pool.GetSeed(1).GetState().Support, totalSupport)
}

func TestMembersCompeteOnlyAgainstSeedsThatCanWinThem(t *testing.T) {
	g := newGenerator()
	var communities [][]Sample
	for range 6 * relatedGroupCount {
		communities = append(communities, g.drawCommunity(6, 1))
	}
	newcomers := g.drawCommunity(6, 16)
	communities[0] = append(communities[0], newcomers...)
	r := newTestRound(t, communities...)
	for _, group := range r.liveGroups {
		group.GetState().ConfirmedClients = 6
	}
	r.refreshSample(r.pool.GetSeed(1))
	fullWork := r.work
	r = r.newRound(r.pool, 0)
	r.refreshSample(r.pool.GetSeed(1))
	require.True(t, r.work > 0 && r.work < fullWork/2, "the second refresh took the work %v, and the first %v", r.work, fullWork)

	// The child is far from every group, and not among the largest.
	split := grouping.Intent{Type: api.EventSplit, Group: 2, ChildEstimate: estimateMembers(r.listMembers(newcomers))}
	pool, _, err := r.pool.ApplyIntent(split, 1000, 0)
	require.NoError(t, err)
	pool.GetSeed(1000).GetState().ConfirmedClients = 6
	r = r.newRound(pool, 0)
	r.refreshSample(pool.GetSeed(1))
	for _, m := range r.listMembers(slices.Concat(communities[:2]...)) {
		expected := r.competeMember(pool, m).Group
		require.True(t, m.group == expected, "a member is in group %d, expected %d", m.group, expected)
	}
	require.True(t, len(r.getSample(1000).members) == len(newcomers), "the child has %d members", len(r.getSample(1000).members))
}

func TestSamplesAndWorkFollowElapsedTime(t *testing.T) {
	updates := make([]grouping.Update, 20_000)
	r := newTestRound(t, newGenerator().drawSamples(10, nil))
	for seconds, expected := range map[float64]float64{0: minIntervalSeconds, 10: 10, 3600: maxIntervalSeconds} {
		count := len(slices.DeleteFunc(SelectSamples(updates, seconds), func(isSelected bool) bool { return !isSelected }))
		work := r.newRound(r.pool, seconds).workLimit
		require.True(t, float64(count) == expected*samplesPerSecond && work == expected*workPerSecond,
			"%v s give %d samples and the work %v, expected those of %v s", seconds, count, work, expected)
	}
}

func TestHugeCentroidDoesNotChangeOtherGroupsNeighbors(t *testing.T) {
	g := newGenerator()
	r := newTestRound(t, g.drawCommunity(8, 1e12), g.drawCommunity(8, 16), g.drawCommunity(8, 4), g.drawCommunity(8, 1), g.drawSamples(8, nil))
	for _, group := range r.liveGroups[1:] {
		require.True(t, slices.Equal(r.rankNeighbors(group), r.rankGroups(group.GetCentroid())), "the neighbors of group %d are out of order", group.ID)
	}
}
