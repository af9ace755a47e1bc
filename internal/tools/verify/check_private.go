package verify

import (
	"cmp"
	"encoding/base64"
	"errors"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// In a private task, one client in cohortStride is in the grouping cohort.
const cohortStride = 2

// unsignedCohortToken enrolls a client at a node without authentication.
var unsignedCohortToken = base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) +
	"." + base64.RawURLEncoding.EncodeToString([]byte(`{"acfl_grouping":true}`)) + "."

// privacyRefusals are the definite refusals that a private task may give to a valid upload.
var privacyRefusals = []api.Code{api.CodeWindowExhausted, api.CodeTicketExpired}

// getPrivacyRefusal returns the code of err if it is one of privacyRefusals, and otherwise "".
func getPrivacyRefusal(err error) api.Code {
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem && slices.Contains(privacyRefusals, problem.Code) {
		return problem.Code
	}
	return ""
}

// WindowRead is the open window in a status. The open epoch is Version + 1, or Version + 2 if one is sealed.
type WindowRead struct{ Version, Window uint64 }

// hasNoisyReleases is true if enough marked updates were spread over several windows.
func (h *History) hasNoisyReleases() bool {
	const minWindowCount = 6
	return h.hasReleasableMarks() && slices.ContainsFunc(h.WindowReads, func(read WindowRead) bool { return read.Window >= minWindowCount })
}

// checkWindows compares each receipt's gap with the most windows that can lie between it and the client's previous receipt.
func checkWindows(history *History, result *CheckResult) {
	const maxGap = 4
	minWindows, maxWindows := map[uint64]float64{}, map[uint64]float64{}
	previousEpochs := map[int]uint64{}
	for _, update := range history.listAcknowledged() {
		receipt := update.Receipts[0]
		if _, found := maxWindows[receipt.Epoch]; !found {
			minWindows[receipt.Epoch], maxWindows[receipt.Epoch] = history.findWindowRange(receipt.Epoch)
		}
		result.ObservationCount++
		if gap, limit := maxGap*receipt.Balance, maxWindows[receipt.Epoch]-minWindows[previousEpochs[update.Client]]; gap < 1 ||
			gap > limit {
			result.addViolation(
				"%v uses the budget of %v windows, but at most %v have begun since the client's previous update", update, gap, limit)
		}
		previousEpochs[update.Client] = receipt.Epoch
	}
}

func (h *History) findWindowRange(epoch uint64) (low, high float64) {
	low, high = 1, math.Inf(1)
	for _, read := range h.WindowReads {
		if epoch <= read.Version+1 {
			high = min(high, float64(read.Window))
		} else {
			low = max(low, float64(read.Window))
		}
	}
	return low, high
}

// summarizeNoisyModel is summarizeServedModel for a private task.
func summarizeNoisyModel(working, served, previous []float32) ServedModel {
	if previous == nil || slices.Equal(served, previous) {
		return ServedModel{}
	}
	for len(working) > 0 && working[len(working)-1] == 0 {
		working = working[:len(working)-1]
	}
	change := slices.Clone(served[:len(working)])
	tensor.Axpy(-1, previous[:len(working)], change)
	tensor.Scale(float32(math.Sqrt(float64(len(served))/float64(tensor.SquaredDistance(served, previous)))), change)
	return ServedModel{NoisyChange: change}
}

// hasRestore reports whether a restore has a version above after, up to and including last.
func (h *History) hasRestore(after, last uint64) bool {
	return slices.ContainsFunc(h.Events, func(event api.Event) bool {
		return event.Type == api.EventRestore && after < event.Version && event.Version <= last
	})
}

// checkNoisyMarks is checkServedMarks and checkServedSteps for a private task, in which noise moves every parameter.
//
// A group releases its updates in order, so its counts divide its marks into those of a release, those of the one before,
// and the unreleased. Over the whole run, the first must rise far beyond chance, the second clearly less, since only
// momentum moves them, and the third no more than chance explains.
// A restored sum has several times the noise, so its marks count for the rise only if there are too few others.
func checkNoisyMarks(history *History, result *CheckResult) {
	const minMarkCount, minUnrestoredCount, deviationCount, maxFormerRate = 100, 30, 6, 0.9
	updates := history.listAcknowledged()
	slices.SortFunc(updates, func(a, b *Update) int { return cmp.Compare(a.Receipts[0].Epoch, b.Receipts[0].Epoch) })
	groups := history.buildLineage()
	var former, released, unrestored, unreleased []float64
	// releaseIndexes holds the index of the first group list that counts an update as released, and lastIndexes that of
	// a group's last change.
	releaseIndexes, lastIndexes := map[*Update]int{}, map[uint64]int{}
	for index, list := range history.GroupLists {
		applied := map[uint64][]*Update{}
		for _, update := range updates {
			receipt := update.Receipts[0]
			if group := groups.locateUpdate(receipt, list.Version); isApplied(list, group, receipt.Epoch) {
				applied[group] = append(applied[group], update)
			}
		}
		for _, group := range list.Groups {
			change := history.ServedModels[index][group.ID].NoisyChange
			isStep := change != nil && !slices.ContainsFunc(history.Events, func(event api.Event) bool {
				isEdit := event.Successor == group.ID || event.Type == api.EventRestore
				return isEdit && event.Version > history.GroupLists[index-1].Version && event.Version <= list.Version
			})
			for position, update := range applied[group.ID] {
				var class *[]float64
				switch releaseIndex, wasReleased := releaseIndexes[update]; {
				case !wasReleased && position+int(group.UnreleasedUpdateCount) >= len(applied[group.ID]):
					class = &unreleased
				case !wasReleased:
					class, releaseIndexes[update] = &released, index
				case releaseIndex == lastIndexes[group.ID]:
					class = &former
				}
				if class != nil && isStep && update.Mark != noMark && update.Mark < len(change) {
					*class = append(*class, float64(change[update.Mark]))
					if class == &released && !history.hasRestore(update.Receipts[0].Epoch, list.Version) {
						unrestored = append(unrestored, float64(change[update.Mark]))
					}
				}
			}
			if change != nil {
				lastIndexes[group.ID] = index
			}
		}
	}
	if len(released) < minMarkCount {
		return
	}
	result.ObservationCount = len(released)
	computeMean := func(changes []float64) (mean, chance float64) {
		count := float64(max(len(changes), 1))
		return floats.Sum(changes) / count, deviationCount / math.Sqrt(count)
	}
	judged := unrestored
	if len(judged) < minUnrestoredCount {
		judged = released
	}
	if mean, chance := computeMean(judged); !(mean > chance) {
		result.addViolation("%d marks rose by a mean of only %.2f deviations at their release", len(judged), mean)
	}
	releasedMean, _ := computeMean(released)
	if mean, chance := computeMean(former); mean > maxFormerRate*releasedMean+chance {
		result.addViolation("marks rose by a mean of %.2f deviations at their release, and %.2f at the next", releasedMean, mean)
	}
	if mean, chance := computeMean(unreleased); mean > chance {
		result.addViolation("%d marks rose by a mean of %.2f deviations before their release", len(unreleased), mean)
	}
}
