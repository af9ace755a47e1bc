package review

import (
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/grouping"
)

const (
	// quickTestClients is the size of each side in the first, cheap pair test.
	quickTestClients = 96
	// representativeShare is the share of a group's confirmed clients that the sample must
	// account for before a failed test counts against the group.
	representativeShare = 0.75
	// A group's clients must be absent for these multiples of its usual gap and of a recent outage.
	usualGapMultiple = 10
	outageMultiple   = 4
	// memberExpiryMultiple is the multiple of the absence limit at which a member leaves the sample.
	// Members were last seen some time before their group fell silent, and must outlast that limit.
	memberExpiryMultiple = 1.5
	// minSpareSupport is the support below which a spare has faded, and maxSpareMass the mass at
	// which it is taken to follow a part of an existing group.
	minSpareSupport = 0.25
	maxSpareMass    = 200
)

// testPair compares group with the nearest group that has more support. A group that passes gets
// a new boundary, and one that fails is merged.
func (r *round) testPair(group *grouping.Seed) {
	sample, mark := r.refreshSample(group)
	neighbor := r.findLargerNeighbor(group)
	if neighbor == nil {
		sample.pair = mark
		return
	}
	other := r.getSample(neighbor.ID)
	mark.neighbor, mark.neighborRevision, mark.neighborArrivalCount = neighbor.ID, neighbor.GetState().Revision, other.arrivalCount
	sample.pair = mark

	result, passes := r.compareSamples(sample, other, group.GetState().Boundary != nil)
	switch {
	case passes:
		r.refitGroup(group, neighbor, result)
	case r.isRepresentative(group) && r.isRepresentative(neighbor):
		r.mergeGroup(group, neighbor, result)
	default:
		sample.pair.isUndecided = true
	}
}

// compareSamples tries cohorts of growing size. A clear result needs only the first, and a boundary
// gains little beyond the second. The largest is the last chance of a group that has passed before.
func (r *round) compareSamples(sample, other *groupSample, isEstablished bool) (result *candidate, passes bool) {
	sideLimits := []int{quickTestClients, 6 * quickTestClients}
	if isEstablished {
		sideLimits = append(sideLimits, maxCohortClients)
	}
	for attempt, sideLimit := range sideLimits {
		inside := sample.getLatest(min(sideLimit, r.getCohortLimit()/4))
		result = r.comparePair(inside, other.getLatest(min(sideLimit, r.getCohortLimit()-len(inside))))
		passes = result != nil && (result.evidence.supportsConfirming(r.config) || isEstablished && result.evidence.supportsKeeping(r.config))
		if passes && (attempt > 0 || result.evidence.isClear(r.config)) || max(len(sample.members), len(other.members)) <= sideLimit {
			break
		}
	}
	return result, passes
}

func (r *round) findLargerNeighbor(group *grouping.Seed) *grouping.Seed {
	support := group.GetState().Support
	// A test against a much smaller sample would fail for want of evidence.
	minCount := max(min(len(r.getSample(group.ID).members), minSideClients), min(len(r.getSample(group.ID).members), quickTestClients)/2, 1)
	return r.pool.FindNearestGroup(group.GetCentroid(), func(other *grouping.Seed) bool {
		otherSupport := other.GetState().Support
		isLarger := otherSupport > support || otherSupport == support && other.ID < group.ID
		return isLarger && !other.Pinned && !r.isRemoved[other.ID] && len(r.getSample(other.ID).members) >= min(minCount, r.getCohortLimit())
	})
}

// isRepresentative reports whether the sample accounts for the clients with which group was last
// confirmed. It does not just after a leader change, or while those clients stay silent.
func (r *round) isRepresentative(group *grouping.Seed) bool {
	sample, state := r.getSample(group.ID), group.GetState()
	required := representativeShare * float64(min(int(state.ConfirmedClients), quickTestClients, r.getCohortLimit()/4))
	return state.CreatedAt > r.firstSeenAt || float64(len(sample.members)+sample.departureCount) >= required ||
		r.lastSeenAt-r.firstSeenAt > memberExpiryMultiple*r.getAbsenceLimit(group)
}

func (r *round) refitGroup(group, neighbor *grouping.Seed, result *candidate) {
	// Samples are capped and enriched, so the prior odds come from the supports.
	priorOdds := (group.GetState().Support + 1) / (neighbor.GetState().Support + 1)
	intent := grouping.Intent{
		Type: grouping.IntentRefit, Group: group.ID, Revision: group.GetState().Revision,
		Fit: result.makeFit(neighbor.ID, priorOdds),
	}
	if len(r.getSample(group.ID).members) <= quickTestClients && result.inside.count >= int(group.GetState().ConfirmedClients) {
		// The running mean counts a client at each report, and so underrates a small group's noise.
		intent.Estimate = result.cohort.estimateSide(result.labels, true)
	}
	r.intents = append(r.intents, intent)
}

func (r *round) mergeGroup(group, successor *grouping.Seed, result *candidate) {
	sample := r.getSample(group.ID)
	clientCount := len(sample.members)
	intent := grouping.Intent{Type: api.EventMerge, Group: group.ID, Successor: successor.ID}
	switch {
	case clientCount < max(minSideClients, sample.expiredCount):
		intent.Type = api.EventRetire
		intent.Evidence = encodeEvidence(map[string]any{"reason": "too few distinct clients", "client_count": clientCount})
	case result == nil:
		intent.Evidence = encodeEvidence(map[string]any{"reason": "no separation", "client_count": clientCount})
	default:
		intent.Evidence = encodeEvidence(result.evidence)
	}
	r.addRemoval(intent)
}

func (r *round) addRemoval(intent grouping.Intent) {
	r.intents = append(r.intents, intent)
	r.isRemoved[intent.Group], r.isChanged[intent.Group], r.isChanged[intent.Successor] = true, true, true
}

// getAbsenceLimit returns the time after which a client of group is taken to have left.
func (r *round) getAbsenceLimit(group *grouping.Seed) float64 {
	return max(r.config.RetireAfterSeconds, usualGapMultiple*group.GetState().UsualGap.GetValue(), outageMultiple*r.outageSeconds)
}

// retireAbsentGroups expires old members, and retires the groups that have had no update for their
// absence limit. Absence is measured up to the last update of any group.
func (r *round) retireAbsentGroups() {
	groups := r.pool.ListGroups()
	for _, group := range groups {
		sample, limit := r.getSample(group.ID), r.getAbsenceLimit(group)
		for _, m := range slices.Clone(sample.members) {
			if r.lastSeenAt-m.seenAt > memberExpiryMultiple*limit {
				r.removeMember(m)
				sample.departureCount++
				sample.expiredCount++
			}
		}
		if group.Pinned || r.lastSeenAt-group.GetState().ActiveAt <= limit {
			continue
		}
		successor := r.pool.FindNearestGroup(group.GetCentroid(), func(other *grouping.Seed) bool {
			return !other.Pinned && other.GetState().ActiveAt >= r.lastSeenAt-r.config.RetireAfterSeconds
		})
		if successor != nil {
			// Left in the sample, its members would be split off from the successor again.
			for _, m := range slices.Clone(sample.members) {
				r.removeMember(m)
			}
			r.addRemoval(grouping.Intent{
				Type: api.EventRetire, Group: group.ID, Successor: successor.ID,
				Evidence: encodeEvidence(map[string]any{"reason": "clients absent", "idle_s": r.lastSeenAt - group.GetState().ActiveAt}),
			})
		}
	}
}

// renewSpares replaces the spares that have faded or settled, which keeps the pool over-specified.
func (r *round) renewSpares(now float64) {
	spareCount := 0
	for _, seed := range r.pool.Seeds() {
		if !seed.Spare {
			continue
		}
		spareCount++
		state := seed.GetState()
		hasFaded := state.CentroidMass > 0 && state.Support < minSpareSupport && now-state.CreatedAt > r.config.SupportHalfLifeSeconds
		if hasFaded || state.CentroidMass >= min(maxSpareMass, r.config.CentroidMemory) {
			r.intents = append(r.intents, grouping.Intent{Type: grouping.IntentRenewSpares, Group: seed.ID})
		}
	}
	if spareCount != r.config.SpareSeeds {
		r.intents = append(r.intents, grouping.Intent{Type: grouping.IntentRenewSpares})
	}
}
