package review

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
)

// The first migrated clients of a dialect's group belong to the communities that the app has reached earlier.
func TestAnchoringWaitsForTheGroupsOwnCommunity(t *testing.T) {
	const dialectID, sourceClientCount, formerCount = 100, 120, 600
	for _, sourceCount := range []int{1, 4} {
		g, r, template := newGenerator(), New(1), newSingleGroupPool(testSignatureSize)
		var seeds []*grouping.Seed
		buildPool := func() *grouping.Pool {
			for _, seed := range seeds {
				estimate, state := estimateMembers(r.getSample(seed.ID).members), seed.GetState()
				seed.Centroid, state.CentroidMass, state.CentroidNoise, state.Support = estimate.Centroid, estimate.Mass, estimate.Noise, estimate.Mass
				state.Transition.MigratedClientCount = uint64(estimate.Mass)
			}
			return grouping.NewPool(template.GetConfig(), seeds)
		}
		addGroup := func(id, formerCount uint64) {
			seeds = append(seeds, grouping.NewInheritedSeed(template.GetSeed(1), formerCount, template.GetConfig(), testSignatureSize, 0))
			seeds[len(seeds)-1].ID = id
		}
		observeClients := func(id uint64, samples []Sample) {
			for index := range samples {
				samples[index].Group, samples[index].Winner = id, id
			}
			r.Observe(samples, 0)
		}
		for id := range uint64(sourceCount) {
			samples := g.drawCommunity(sourceClientCount+100/sourceCount, 1)
			addGroup(id+1, sourceClientCount)
			observeClients(id+1, samples[:sourceClientCount])
			observeClients(dialectID, samples[sourceClientCount:])
		}
		addGroup(dialectID, formerCount)
		isRefitted := func() bool {
			return slices.ContainsFunc(slices.Concat(r.Review(buildPool(), 0), r.Review(buildPool(), 0)), func(intent grouping.Intent) bool { return intent.Group == dialectID })
		}
		if isRefitted() {
			t.Errorf("100 clients of %d other communities have ended the anchoring", sourceCount)
		}
		if observeClients(dialectID, g.drawCommunity(120, 1)); !isRefitted() {
			t.Errorf("120 of the dialect's clients, after 100 of %d other communities, have not ended the anchoring", sourceCount)
		}
	}
}

func TestSecondGroupOfACommunityIsMergedIntoItsInheritedOne(t *testing.T) {
	const newID, inheritedID = 1, 2
	for formerCount, expectedSuccessor := range map[uint64]uint64{100: inheritedID, 20: newID} {
		g, r, pool := newGenerator(), New(1), newSingleGroupPool(testSignatureSize)
		r.Observe(g.drawSamples(120, nil), 0)
		inherited := grouping.NewInheritedSeed(pool.GetSeed(newID), formerCount, pool.GetConfig(), testSignatureSize, 0)
		inherited.ID = inheritedID
		samples := g.drawSamples(20, nil)
		for index := range samples {
			samples[index].Group, samples[index].Winner = inheritedID, inheritedID
		}
		r.Observe(samples, 0)
		current := r.newRound(grouping.NewPool(pool.GetConfig(), []*grouping.Seed{pool.GetSeed(newID), inherited}), 0)
		if current.mergeGroup(inherited, pool.GetSeed(newID), evidence{}); current.intents[0].Successor != expectedSuccessor {
			t.Errorf("with %d former clients the intent is %+v, expected the successor %d", formerCount, current.intents[0], expectedSuccessor)
		}
	}
}
