package review

import (
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/privacy"
)

const (
	// A group's clients must be absent for these multiples of its usual gap and of a recent outage.
	usualGapMultiple = 10
	outageMultiple   = 4
	// memberExpiryMultiple is the multiple of the absence limit at which a member leaves the sample.
	// Members were last seen some time before their group's last update, and must outlast that limit.
	memberExpiryMultiple = 1.5
)

// getAbsenceLimit returns the time after which a client of group is taken to have left.
func (r *round) getAbsenceLimit(group *grouping.Seed) float64 {
	// No absence is unusual during an outage, or the longest recent gap of the largest group. The sample can be newer than the pool.
	outageSeconds := max(r.pool.MeasureOutage(r.lastSeenAt), r.largestGroup.GetState().LongestGap)
	// A task that selects few clients can have none of a small community.
	minSeconds := r.config.RetireAfterSeconds / (1 - r.pool.GetMaxExcludedShare())
	return max(minSeconds, usualGapMultiple*group.GetState().UsualGap.GetValue(), outageMultiple*outageSeconds)
}

// countAbsentMembers counts the members of group that have left but not yet expired.
func (r *round) countAbsentMembers(group *grouping.Seed) (count int) {
	limit := r.getAbsenceLimit(group)
	for _, m := range r.getSample(group.ID).members {
		if r.lastSeenAt-m.seenAt > limit {
			count++
		}
	}
	return count
}

// lacksCohortMembers reports whether a confirmed group of a private task still has clients, of which too few are in the grouping cohort to test it.
func (r *round) lacksCohortMembers(group *grouping.Seed) bool {
	if state := group.GetState(); state.ConfirmedClients == 0 || !privacy.ExceedsNoise(state.Aggregator.GetMeanMass()) {
		return false
	}
	activeCount, _ := r.countActiveClients(group)
	return activeCount < r.config.GetMinTestClients()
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
		if group.Pinned || r.lacksCohortMembers(group) || r.lastSeenAt-group.GetState().ActiveAt <= limit {
			continue
		}
		if r.isChanged[group.ID] {
			continue
		}
		successor := r.pool.FindNearestGroup(group.GetCentroid(), func(other *grouping.Seed) bool {
			return !r.isRemoved[other.ID] && !other.Pinned && !r.pool.IsAnchored(other) && other.GetState().ActiveAt >= r.lastSeenAt-r.config.RetireAfterSeconds
		})
		if successor != nil && r.canFold(group.ID, successor.ID) {
			// Left in the sample, its members would be split off from the successor again.
			for _, m := range slices.Clone(sample.members) {
				r.removeMember(m)
			}
			r.addRemoval(grouping.Intent{
				Type: api.EventRetire, Group: group.ID, Successor: successor.ID, HasDepartedClients: true,
				Evidence: encodeEvidence(map[string]any{"reason": "clients absent", "idle_s": r.lastSeenAt - group.GetState().ActiveAt, "threshold": limit}),
			})
		}
	}
}
