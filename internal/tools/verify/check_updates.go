package verify

import (
	"cmp"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/aggregator"
)

func checkReceipts(history *History, result *CheckResult) {
	updatesByIndex := map[uint64]*Update{}
	for _, update := range history.listAcknowledged() {
		expected := update.Receipts[0]
		expected.Sequence, expected.Duplicate = update.Sequence, false
		if history.IsPrivate {
			expected.Index = 0
		}
		originalCount := 0
		for _, receipt := range update.Receipts {
			result.ObservationCount++
			if !receipt.Duplicate {
				originalCount++
			}
			if receipt.Duplicate = false; receipt != expected {
				result.addViolation("%v has differing receipts", update)
			}
		}
		if originalCount > 1 {
			result.addViolation("%v has %d receipts that are not duplicates", update, originalCount)
		}
		if other, found := updatesByIndex[expected.Index]; found && !history.IsPrivate {
			result.addViolation("%v has the same index as %v", update, other)
		}
		updatesByIndex[expected.Index] = update
	}
}

// checkCounters compares the cluster's counts with the receipts. An unresolved update may
// or may not have been accepted, so each one widens the permitted range by one.
func checkCounters(history *History, result *CheckResult) {
	acknowledged := history.listAcknowledged()
	unknownCount := uint64(history.countUnresolved())
	isInRange := func(actual, minimum uint64) bool {
		result.ObservationCount++
		return actual >= minimum && actual <= minimum+unknownCount
	}
	counts := map[groupEpoch]uint64{}
	for _, update := range acknowledged {
		counts[getGroupAndEpoch(update.Receipts[0])]++
	}
	groups := history.buildLineage()
	for _, list := range history.GroupLists {
		expected, minApplied := map[uint64]uint64{}, map[uint64]uint64{}
		for key, count := range counts {
			group := groups.locateUpdate(api.Receipt{Group: key.group, Epoch: key.epoch}, list.Version)
			if key.epoch <= list.Version {
				expected[group] += count
			}
			if isApplied(list, group, key.epoch) {
				minApplied[group] += count
			}
		}
		for _, group := range list.Groups {
			if !isInRange(group.AppliedUpdateCount+group.HeldUpdateCount, expected[group.ID]) ||
				group.AppliedUpdateCount < minApplied[group.ID] {
				result.addViolation("group %d counts %d updates and holds %d at version %d, but %d were acknowledged",
					group.ID, group.AppliedUpdateCount, group.HeldUpdateCount, list.Version, expected[group.ID])
			}
		}
	}
	acknowledgedCount := uint64(len(acknowledged))
	for _, status := range history.FinalStatuses {
		// A replacement discards the unpublished updates.
		if len(groups.replacements) > 0 {
			status.AppliedUpdateCount += status.DiscardedUpdateCount
		}
		if !isInRange(status.AcceptedUpdateCount, acknowledgedCount) || !isInRange(status.AppliedUpdateCount, acknowledgedCount) {
			result.addViolation("node %d counts %d accepted and %d applied updates, but %d were acknowledged",
				status.NodeID, status.AcceptedUpdateCount, status.AppliedUpdateCount, acknowledgedCount)
		}
	}
	checkRemovedCounts(history, result)
}

// checkRefusedUpdates searches the models and the later check-ins for each refused update.
// One that has neither a mark nor a later check-in is covered by checkCounters.
func checkRefusedUpdates(history *History, result *CheckResult) {
	type clientSequence struct {
		client   int
		sequence uint64
	}
	isAccepted := map[clientSequence]bool{}
	for _, read := range history.Reads {
		isAccepted[clientSequence{read.Client, read.LastSequence}] = true
	}
	changes := history.groupMarkChanges()
	for _, update := range history.Updates {
		if !update.IsRefused {
			continue
		}
		result.ObservationCount++
		if isAccepted[clientSequence{update.Client, update.Sequence}] || len(changes[update.Mark]) > 0 {
			result.addViolation("%v was applied, although every attempt was refused", update)
		}
	}
}

// checkMarks follows each marked update through the parameters.
//
// A marked update is the only one with a non-zero delta at its parameter, which starts at zero.
// A split copies that parameter and a merge takes a convex combination. So, whatever the step rule,
// its largest magnitude over all groups rises exactly once, in the receipt's epoch, and stays above zero.
// A replacement can change it in any way, and must leave it at zero exactly if it removes the update.
// A rollback can change it in any way too, but only in its own group, and removes only the updates of that group.
func checkMarks(history *History, result *CheckResult) {
	changes := history.groupMarkChanges()
	groups := history.buildLineage()
	finalVersion := history.GroupLists[len(history.GroupLists)-1].Version
	for _, update := range history.Updates {
		own := changes[update.Mark]
		delete(changes, update.Mark)
		if update.Mark == noMark || len(update.Receipts) == 0 || history.FinalModels == nil {
			continue
		}
		result.ObservationCount++
		receipt := update.Receipts[0]
		finalGroup := groups.locateUpdate(receipt, finalVersion)
		model, isRemoved := history.FinalModels[finalGroup], finalGroup == 0 && len(groups.replacements) > 0
		isWithinGeneration := func(change MarkChange) bool {
			return groups.getGeneration(change.PreviousVersion) == groups.getGeneration(change.Version) && !groups.isRollbackEffect(change)
		}
		rollback, isRolledBack := groups.findRollback(receipt, finalVersion)
		isObservedAsApplied := func(list api.GroupList) bool {
			return list.Version < rollback.Version && isApplied(list, groups.locateUpdate(receipt, list.Version), receipt.Epoch)
		}
		switch {
		case len(own) == 0 && !isRemoved && (!isRolledBack || slices.ContainsFunc(history.GroupLists, isObservedAsApplied)):
			result.addViolation("%v is lost: it never reached a model", update)
		case len(own) > 1 && slices.ContainsFunc(own[1:], isWithinGeneration):
			result.addViolation("%v was applied again or removed: %+v", update, own)
		case len(own) > 0 && (receipt.Epoch > own[0].Version || isWithinGeneration(own[0]) &&
			isApplied(history.findGroupList(own[0].PreviousVersion), groups.locateUpdate(receipt, own[0].PreviousVersion), receipt.Epoch)):
			result.addViolation("%v was applied in another epoch: %+v", update, own[0])
		case isRemoved:
			if len(own) > 0 && own[len(own)-1].Value != 0 {
				result.addViolation("%v is in a final model, although a restore has removed it: %+v", update, own)
			}
		case !isRolledBack && (model == nil || !(model[update.Mark] > 0)):
			result.addViolation("%v is missing from the final model of group %d", update, finalGroup)
		}
	}
	for mark, unexplained := range changes {
		result.addViolation("parameter %d changed, but no update marks it: %+v", mark, unexplained)
	}
}

func (h *History) groupMarkChanges() map[int][]MarkChange {
	changes := map[int][]MarkChange{}
	for _, change := range h.MarkChanges {
		changes[change.Mark] = append(changes[change.Mark], change)
	}
	return changes
}

// The bounds on the ratio of two step rates. Summing either update twice moves it by a factor of 2, out of these bounds.
const minRateRatio, maxRateRatio = 0.99, 1.01

// checkMarkWeights detects an update that was summed twice within its epoch.
//
// The load's updates have equal norms and example counts, so those with the same epoch, group and base model
// differ only in their balance weights. Their marks are proportional to the resulting weight up to a common limit,
// apart from one fixed factor for a client that dominates its group's buffer.
func checkMarkWeights(history *History, result *CheckResult) {
	type cohort struct {
		epoch, group, baseGroup, baseVersion uint64
		trainingURL                          string
	}
	changes, groups := history.groupMarkChanges(), history.buildLineage()
	cohorts := map[cohort][]*Update{}
	for _, update := range history.listAcknowledged() {
		if own := changes[update.Mark]; len(own) > 0 && !groups.isRollbackEffect(own[0]) {
			key := cohort{update.Receipts[0].Epoch, update.Receipts[0].Group, update.BaseGroup, update.BaseVersion, update.TrainingURL}
			cohorts[key] = append(cohorts[key], update)
		}
	}
	for _, updates := range cohorts {
		slices.SortFunc(updates, func(a, b *Update) int { return cmp.Compare(a.Receipts[0].Balance, b.Receipts[0].Balance) })
		isLimitReached := false
		for index := 1; index < len(updates); index++ {
			result.ObservationCount++
			lighter, heavier := updates[index-1], updates[index]
			ratio := float64(changes[heavier.Mark][0].Value / changes[lighter.Mark][0].Value)
			weightRatio := aggregator.ComputeWeight(heavier.Receipts[0].Balance) / aggregator.ComputeWeight(lighter.Receipts[0].Balance)
			if isLimitReached {
				weightRatio = 1
			}
			isRatioWithin := func(low, high float64) bool {
				return slices.ContainsFunc([]float64{
					1, aggregator.DominantClientWeight, 1 / aggregator.DominantClientWeight,
				}, func(factor float64) bool {
					return ratio >= minRateRatio*factor*low && ratio <= maxRateRatio*factor*high
				})
			}
			switch {
			case isRatioWithin(weightRatio, weightRatio):
			case isRatioWithin(1, weightRatio):
				isLimitReached = true
			default:
				result.addViolation("%v has %.3f times the step rate of %v", heavier, ratio/weightRatio, lighter)
			}
		}
	}
}
