package review

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// setTransition returns the round in which the group id has transition.
func (r *round) setTransition(id uint64, transition *grouping.Transition) *round {
	r.pool.GetSeed(id).GetState().Transition = transition
	return r.newRound(grouping.NewPool(r.config, r.pool.ListSeeds()), r.now)
}

func TestAnchoredGroupKeepsItsSample(t *testing.T) {
	g := newGenerator()
	r := newTestRound(t, g.drawSamples(90, nil), g.drawCommunity(10, 1)).setTransition(2, &grouping.Transition{FormerClientCount: 40, Anchored: true})
	if memberCount := len(r.refreshSample(r.pool.GetSeed(2)).members); memberCount != 10 {
		t.Errorf("the anchored group has %d members; expected 10", memberCount)
	}
}

func TestNewClientsOfAnAnchoredCommunityGetNoSecondGroup(t *testing.T) {
	for isAnchored, expected := range map[bool][]api.EventType{true: nil, false: {api.EventSplit}} {
		g := newGenerator()
		community := g.drawCommunity(30, 0.5)
		r := newTestRound(t, slices.Concat(community[:20], g.drawCommunity(200, 0.5)), community[20:])
		r = r.setTransition(2, &grouping.Transition{FormerClientCount: 40, Anchored: isAnchored})
		r.proposeSplit(r.pool.GetSeed(1), r.searchMembers(r.getSample(1).members)[0], 0.1)
		requireIntents(t, r, expected...)
	}
}

func TestInheritedGroupNeedsOnlyTheMergeBenefit(t *testing.T) {
	for transition, expected := range map[*grouping.Transition]api.EventType{nil: api.EventMerge, {FormerClientCount: 30, MigratedClientCount: 30}: grouping.IntentRefit} {
		g := newGenerator()
		r := newTestRound(t, g.drawSamples(90, nil), g.drawCommunity(30, 1)).setTransition(2, transition)
		r.config.SplitBenefit = 1e6
		r.testGroup(r.pool.GetSeed(2))
		requireIntents(t, r, expected)
	}
}
