package review

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// runRetirementEpoch applies the updates of samples on day, and returns the round that has looked for absent groups.
func (r *round) runRetirementEpoch(samples []Sample, day int) *round {
	now := float64(day * 24 * 3600)
	var updates []grouping.Update
	for index := range samples {
		samples[index].Outcome = r.pool.Compete(samples[index].Signature)
		updates = append(updates, samples[index].Update)
	}
	plan := r.pool.PlanEpoch(updates, now)
	var seeds []*grouping.Seed
	for _, seed := range r.pool.ListSeeds() {
		seeds = append(seeds, plan.AdvanceSeed(seed.ID, nil))
	}
	r.Observe(samples, now)
	next := r.newRound(grouping.NewPool(r.config, seeds), now)
	next.retireAbsentGroups()
	return next
}

func TestGroupRetiresOnlyWhileOtherClientsReport(t *testing.T) {
	const outageDays = 8
	for name, test := range map[string]struct {
		remainingClientCount int
		isUpgraded           bool
	}{"no traffic": {0, false}, "two clients remain": {2, false}, "upgrade during the outage": {0, true}} {
		t.Run(name, func(t *testing.T) {
			g := newGenerator()
			large, small := g.drawCommunity(20, 2), g.drawCommunity(10, 2)
			r := newTestRound(t, large, small).runRetirementEpoch(slices.Concat(large, small), 0)
			r.pool.GetSeed(1).GetState().Support = 1e5
			for day := 1; day <= outageDays; day++ {
				r = r.runRetirementEpoch(small[:test.remainingClientCount], day)
				requireIntents(t, r)
			}
			if test.isUpgraded {
				for _, group := range r.pool.ListGroups() {
					group.GetState().Traffic = nil
				}
			}
			r = r.runRetirementEpoch(small[:1], outageDays)
			for day := outageDays; day <= outageDays+8; day++ {
				requireIntents(t, r)
				r = r.runRetirementEpoch(small, day)
			}
			requireIntents(t, r, api.EventRetire)
		})
	}
}
