package review

import (
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// testGroup compares group with the nearest larger groups.
func (r *round) testGroup(group *grouping.Seed) {
	if r.isChanged[group.ID] || r.hasReachedFoldLimit() {
		return
	}
	sample := r.refreshSample(group)
	neighbors := r.listLargerNeighbors(group)
	if slices.ContainsFunc(neighbors, func(neighbor *grouping.Seed) bool { return !r.isRepresentative(neighbor) }) {
		return
	}
	sample.pair = r.newTestRecord(group, neighbors)
	if sample.pair.keepsAnchor = r.hasForeignMajority(group, r.listRepresentatives(sample, nil)); sample.pair.keepsAnchor {
		return
	}
	required := getSplitRequirement(r.config)
	if group.HasPassedTest() {
		required = getMergeRequirement(r.config)
	}
	neighbors = r.addTailNeighbor(group, neighbors)
	arrivalCount, members := sample.arrivalCount, r.listRepresentatives(sample, nil)
	comparisons := r.compareWithGroups(members, neighbors, required)
	// A failed comparison refreshes the neighbor's sample, which can return clients whose updates still named the neighbor.
	// The failure stands unless they outnumber the tested clients, since a boundary also returns some of an arbitrary partition.
	if findFailure(comparisons) != nil && sample.arrivalCount-arrivalCount > max(minSideClients, len(members)) {
		comparisons = r.compareWithGroups(r.listRepresentatives(sample, nil), neighbors, required)
	}
	r.decideGroup(group, comparisons)
}

const (
	// minArbitraryClients is the size from which an initial group without a loss gain is not just too small to show one.
	minArbitraryClients = quickTestClients / 2
	// maxArbitraryGain is the total gain, in nats, below which signatures do not separate two groups at all.
	maxArbitraryGain = 1
)

// isArbitraryPart reports whether group and the neighbor of failed divide one population arbitrarily.
// Any such part can fit its own model best, so no measurement vetoes its merge.
func isArbitraryPart(group *grouping.Seed, activeCount int, failed *comparison) bool {
	return failed.computeTotalGain() < maxArbitraryGain || activeCount >= minArbitraryClients && !group.HasPassedTest()
}

// decideGroup merges group if it is not worth its cost against one of the neighbors, and gives it new boundaries otherwise.
func (r *round) decideGroup(group *grouping.Seed, comparisons []comparison) {
	sample, failed := r.getSample(group.ID), findFailure(comparisons)
	if failed == nil {
		if failed = r.findMeasuredFailure(group, comparisons); failed != nil {
			r.addRefutedSplit(group, failed)
		} else if failed = r.findRefutedComparison(group, comparisons); failed != nil {
			failed.IsRefuted = true
		} else if failed = r.findFeatureComparison(group, comparisons); failed != nil {
			failed.IsFeature = true
			r.addRefutedSplit(group, failed)
		}
	}
	if failed != nil && !r.pool.IsInTransition(failed.neighbor) && r.canFold(group.ID, failed.neighbor.ID) {
		activeCount, threshold := r.countActiveClients(group)
		if activeCount < threshold || isArbitraryPart(group, activeCount, failed) || r.canMerge(group, failed.neighbor, r.config.GroupCost) {
			r.mergeGroup(group, failed.neighbor, failed.evidence)
			return
		}
		// The group's clients evaluate the model of the first boundary's neighbor.
		comparisons[0], *failed = *failed, comparisons[0]
		if !group.HasPassedTest() {
			// A fitted boundary would sharpen an arbitrary partition until it meets the weaker merge requirement.
			for index := range comparisons {
				comparisons[index].partition = nil
			}
		}
	}
	sample.mergeOption = findMergeOption(group.ID, comparisons)
	intent := grouping.Intent{Type: grouping.IntentRefit, Group: group.ID, Revision: group.GetState().Revision, Fits: makeFits(comparisons, group.GetSize())}
	intent.Result, intent.ResultNeighbor = r.makeResult(group, comparisons), r.getMeasurement(group).GetNeighbor()
	if failed == nil && len(comparisons) > 0 && len(sample.members) <= quickTestClients && comparisons[0].ClientCount >= int(group.GetState().ConfirmedClients) {
		// The running mean counts a client at each report, and so underrates a small group's noise.
		intent.Estimate = estimateMembers(comparisons[0].listInside())
	} else if failed == nil {
		intent.Estimate = r.estimateDriftedCentroid(group)
	}
	// A group that has outgrown all its neighbors drops its boundaries, which theirs replace.
	if len(intent.Fits)+len(group.GetState().Boundaries) > 0 || r.pool.IsAnchored(group) || intent.Estimate != nil {
		r.intents = append(r.intents, intent)
	}
}

// countActiveClients also returns the threshold below which a failed group retires instead of merging.
func (r *round) countActiveClients(group *grouping.Seed) (count, threshold int) {
	return len(r.getSample(group.ID).members) - r.countAbsentMembers(group), max(minSideClients, r.countDepartedMembers(group))
}

func (r *round) countDepartedMembers(group *grouping.Seed) int {
	return r.countAbsentMembers(group) + r.getSample(group.ID).expiredCount
}

func (r *round) mergeGroup(group, successor *grouping.Seed, result evidence) {
	// An event is permanent, and must not show the loss of a group's last few clients.
	if measurement := r.getMeasurement(group); measurement.GetNeighbor() == successor.ID && int(measurement.ClientCount) >= r.config.MinReleaseClients {
		result.MeasuredLossGain = &measurement.MeanGain
	}
	intent := grouping.Intent{Type: api.EventMerge, Group: group.ID, Successor: successor.ID, Evidence: encodeEvidence(result)}
	if activeCount, threshold := r.countActiveClients(group); activeCount < threshold {
		intent.Type, intent.HasDepartedClients = api.EventRetire, r.countDepartedMembers(group) > activeCount
		intent.Evidence = encodeEvidence(map[string]any{"reason": "too few distinct clients", "client_count": activeCount, "threshold": threshold})
	} else if result.PredictedLossGain == 0 && r.isSecondGroup(successor, group) {
		intent.Group, intent.Successor = successor.ID, group.ID
	}
	r.addRemoval(intent)
}

func (r *round) addRemoval(intent grouping.Intent) {
	r.intents = append(r.intents, intent)
	r.isRemoved[intent.Group], r.isChanged[intent.Group], r.isChanged[intent.Successor] = true, true, true
}
