package verify

import (
	"slices"

	"github.com/acfl/acfl/api"
)

// Each function here reports whether a run was such that a check must have observed something. It reads only
// what the load did and what the cluster counted, never the models or the reads that the check itself depends on.

func isAlwaysApplicable(*History) bool { return true }

// isOptional is for the checks of refusals, which a cluster need not give.
func isOptional(*History) bool { return false }

func (h *History) hasSeveralNodes() bool { return len(h.FinalStatuses) > 1 }

func (h *History) hasEndedGroup() bool {
	return slices.ContainsFunc(h.Events, func(event api.Event) bool { return event.Successor != 0 })
}

func (h *History) hasSettledCommunities() bool {
	const minWindowCount = 3
	return len(h.listAcknowledged()) >= minWindowCount*communityWindowSize && len(h.countMarksBy(getEpoch)) >= 2*settledEpochCount
}

// hasLikeMarks is true if so many marked updates share a group and an epoch that some must share a base model too.
func (h *History) hasLikeMarks() bool {
	const minPairCount = 20
	pairCount := 0
	for _, count := range h.countMarksBy(getGroupAndEpoch) {
		pairCount += count - 1
	}
	return pairCount >= minPairCount
}

// hasReleasableMarks is true if a group had ten times the marked updates that a release needs by default.
func (h *History) hasReleasableMarks() bool {
	const minMarkCount = 50
	for _, count := range h.countMarksBy(getGroup) {
		if count >= minMarkCount {
			return true
		}
	}
	return false
}

// hasManyReleases is true if a group released marked updates between so many observations that checkServedSteps can judge it twice over.
func (h *History) hasManyReleases() bool {
	markCounts, releaseCounts := h.countMarksBy(getGroupAndEpoch), map[uint64]int{}
	for _, list := range h.GroupLists {
		for _, group := range list.Groups {
			if group.UnreleasedUpdateCount == 0 && markCounts[groupEpoch{group.ID, list.Version}] > 0 {
				releaseCounts[group.ID]++
			}
			if releaseCounts[group.ID] >= 2*(minOldMarkRatio+minStepCount) {
				return true
			}
		}
	}
	return false
}

// hasPreferredModels is true if many models each got enough favorable reports to pass a trial.
func (h *History) hasPreferredModels() bool {
	const minReportCount, minModelCount = 5, 10
	modelCount := 0
	for digest, reports := range h.LossReports {
		if isBetterModel(digest) && len(reports) >= minReportCount {
			modelCount++
		}
	}
	return modelCount >= minModelCount && len(h.countMarksBy(getEpoch)) >= 2*settledEpochCount
}

type groupEpoch struct{ group, epoch uint64 }

func getGroup(receipt api.Receipt) groupEpoch { return groupEpoch{group: receipt.Group} }
func getEpoch(receipt api.Receipt) groupEpoch { return groupEpoch{epoch: receipt.Epoch} }
func getGroupAndEpoch(receipt api.Receipt) groupEpoch {
	return groupEpoch{receipt.Group, receipt.Epoch}
}

// countMarksBy counts the acknowledged marked updates for each key.
func (h *History) countMarksBy(getKey func(api.Receipt) groupEpoch) map[groupEpoch]int {
	counts := map[groupEpoch]int{}
	for _, update := range h.listAcknowledged() {
		if update.Mark != noMark {
			counts[getKey(update.Receipts[0])]++
		}
	}
	return counts
}
