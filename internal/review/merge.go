package review

import (
	"cmp"
	"slices"

	"gonum.org/v1/gonum/stat"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/grouping"
	"github.com/acfl/acfl/internal/tensor"
)

const (
	// quickTestClients is the size of each side in the first, cheap pair test.
	quickTestClients = 96
	// representativeShare is the share of a group's confirmed clients that the sample must
	// account for before the group is tested again.
	representativeShare = 0.75
)

// testPair compares group with the nearest larger group. A group that passes gets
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

	if !r.isRepresentative(group) || !r.isRepresentative(neighbor) {
		sample.pair.isUndecided = true
		return
	}
	isEstablished := group.GetState().Boundary != nil
	result, passes := r.compareSamples(sample, other, isEstablished)
	if !passes {
		r.mergeGroup(group, neighbor, result)
		return
	}
	// The halves of an elongated community can each be nearer to a third group than to the other.
	if second := r.findOverlappingNeighbor(group); second != nil && second != neighbor {
		if secondResult, passes := r.compareSamples(sample, r.getSample(second.ID), isEstablished); !passes {
			r.mergeGroup(group, second, secondResult)
			return
		}
	}
	sample.expiredCount = 0
	r.refitGroup(group, neighbor, result)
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

// canAbsorb orders groups by sample size, so that a test never fails for want of the larger side's
// clients. Large samples are capped, and support orders those.
func (r *round) canAbsorb(larger, group *grouping.Seed) bool {
	getSize := func(seed *grouping.Seed) int { return min(len(r.getSample(seed.ID).members), quickTestClients) }
	order := cmp.Or(getSize(larger)-getSize(group), cmp.Compare(larger.GetState().Support, group.GetState().Support), cmp.Compare(group.ID, larger.ID))
	return order > 0 && getSize(larger) > 0 && !larger.Pinned && !r.isRemoved[larger.ID]
}

func (r *round) findLargerNeighbor(group *grouping.Seed) *grouping.Seed {
	return r.pool.FindNearestGroup(group.GetCentroid(), func(other *grouping.Seed) bool { return r.canAbsorb(other, group) })
}

// findOverlappingNeighbor returns the larger group towards which group's clients spread the most,
// relative to its distance. It returns nil if the sample is too small for a second test to be safe.
func (r *round) findOverlappingNeighbor(group *grouping.Seed) (neighbor *grouping.Seed) {
	members := r.getSample(group.ID).getLatest(quickTestClients)
	if len(members) < quickTestClients/2 {
		return nil
	}
	signatures := decodeSignatures(members)
	positions := make([]float64, len(members))
	largestSpread := 0.0
	for _, other := range r.pool.ListGroups() {
		if !r.canAbsorb(other, group) || !r.isRepresentative(other) {
			continue
		}
		axis := slices.Clone(other.GetCentroid())
		tensor.Axpy(-1, group.GetCentroid(), axis)
		for index, signature := range signatures {
			positions[index] = float64(tensor.Dot(signature, axis))
		}
		r.work += float64(len(members) * len(axis))
		if spread := stat.StdDev(positions, nil) / max(float64(tensor.Dot(axis, axis)), minVariance); spread > largestSpread {
			neighbor, largestSpread = other, spread
		}
	}
	return neighbor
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
