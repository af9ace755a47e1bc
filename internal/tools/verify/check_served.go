package verify

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/acfl/acfl/api"
)

// ServedModel summarizes one group's served model at the version of a group list.
type ServedModel struct {
	// Marks has a bit for each parameter that is not zero.
	Marks *big.Int
	// NewMarks describes the group's marks that were zero at the previous observation, and OldMarks the others.
	NewMarks, OldMarks MarkMovement
	// NoisyChange replaces the other fields in a private task. It is the change since the previous observation,
	// over its root mean square, up to the group's last mark. It is nil if the model is unchanged or new.
	NoisyChange []float32
}

// MarkMovement sums a set of marks in a group's working model, and their changes in its served model.
type MarkMovement struct {
	Count                    int
	WorkingSum, ServedChange float64
}

func (m MarkMovement) computeRate() float64 { return m.ServedChange / m.WorkingSum }

// summarizeServedModel compares served with previous, which is nil for a new group.
func summarizeServedModel(working, served, previous []float32) ServedModel {
	summary := ServedModel{Marks: new(big.Int)}
	for mark, value := range served {
		if value == 0 || mark == noMark {
			continue
		}
		if summary.Marks.SetBit(summary.Marks, mark, 1); previous == nil || working[mark] == 0 {
			continue
		}
		movement := &summary.OldMarks
		if previous[mark] == 0 {
			movement = &summary.NewMarks
		}
		movement.Count++
		movement.WorkingSum += float64(working[mark])
		movement.ServedChange += float64(value - previous[mark])
	}
	return summary
}

// checkServedMarks follows each marked update into the served models.
//
// A step is a linear combination of the released deltas and of models that some group has served. So, whatever its
// coefficients, a mark is zero in every served model until the release by its own group, and is in that group's from then on.
// A release takes the whole buffer, so the marks that a group lacks are its latest ones, and are counted as unreleased.
// A step reads the other groups at the previous version, so at the version of that release only a new child shares the mark.
func checkServedMarks(history *History, result *CheckResult) {
	updates := slices.DeleteFunc(history.listAcknowledged(), func(update *Update) bool { return update.Mark == noMark })
	slices.SortFunc(updates, func(a, b *Update) int { return cmp.Compare(a.Receipts[0].Epoch, b.Receipts[0].Epoch) })
	groups := history.buildLineage()
	wasServedAnywhere := new(big.Int)
	for index, list := range history.GroupLists {
		served, isServedAnywhere := history.ServedModels[index], new(big.Int)
		for _, model := range served {
			isServedAnywhere.Or(isServedAnywhere, model.Marks)
		}
		if index > 0 && history.GroupLists[index-1].Version+1 == list.Version {
			checkFirstReleases(groups, list, served, wasServedAnywhere, result)
		}
		wasServedAnywhere = isServedAnywhere
		presentCounts, absent := map[uint64]uint64{}, map[uint64][]*Update{}
		for _, update := range updates {
			receipt := update.Receipts[0]
			if _, isRolledBack := groups.findRollback(receipt, list.Version); isRolledBack {
				continue
			}
			group := groups.locateUpdate(receipt, list.Version)
			canBeApplied := receipt.Epoch <= list.Version && served[group].Marks != nil
			switch {
			case canBeApplied && served[group].Marks.Bit(update.Mark) == 1:
				presentCounts[group]++
			case isServedAnywhere.Bit(update.Mark) == 1:
				result.addViolation("%v is in a served model at version %d, but group %d has not released it", update, list.Version, group)
			case canBeApplied && isApplied(list, group, receipt.Epoch):
				absent[group] = append(absent[group], update)
			}
		}
		releasedCount := 0
		for _, group := range list.Groups {
			releasedCount += int(presentCounts[group.ID])
			if missing := absent[group.ID]; uint64(len(missing)) > group.UnreleasedUpdateCount {
				result.addViolation("group %d has %d unreleased updates at version %d, but its served model lacks %d marks, first that of %v",
					group.ID, group.UnreleasedUpdateCount, list.Version, len(missing), missing[0])
			}
			if presentCounts[group.ID]+group.UnreleasedUpdateCount > group.AppliedUpdateCount {
				result.addViolation("group %d has %d applied and %d unreleased updates at version %d, but serves %d marks",
					group.ID, group.AppliedUpdateCount, group.UnreleasedUpdateCount, list.Version, presentCounts[group.ID])
			}
		}
		result.ObservationCount = max(result.ObservationCount, releasedCount)
	}
}

// checkFirstReleases reports the marks that no group served at the version before list, and that two of its older groups serve.
// A rollback can bring such a mark back.
func checkFirstReleases(groups lineage, list api.GroupList, served map[uint64]ServedModel, wasServed *big.Int, result *CheckResult) {
	isReleased := new(big.Int)
	for _, group := range list.Groups {
		if group.CreatedVersion == list.Version || groups.isRolledBack(group.ID, list.Version, list.Version) {
			continue
		}
		newMarks := new(big.Int).AndNot(served[group.ID].Marks, wasServed)
		if shared := new(big.Int).And(newMarks, isReleased); shared.Sign() != 0 {
			result.addViolation("group %d and another group both released mark %d at version %d",
				group.ID, shared.TrailingZeroBits(), list.Version)
		}
		isReleased.Or(isReleased, newMarks)
	}
}

const (
	// A step is judged once its group has released minOldMarkRatio times as many marks before it.
	minOldMarkRatio = 20
	// The verdict is on the median of at least minStepCount steps, because the step size adapts and merges move old marks.
	minStepCount = 5
	// maxOldMarkRate is relative to the rate of the new marks.
	maxOldMarkRate = 0.5
)

// checkServedSteps detects released updates that every later release applies again.
//
// Momentum also moves an old mark, so no single step shows that. But the movement that one delta causes must end, while
// under repetition all old marks rise as fast as the new ones. The bounds admit any step rule under which a delta's later
// movement totals less than 10 times its first, as it does with a momentum of up to 0.9.
func checkServedSteps(history *History, result *CheckResult) {
	var ratios []float64
	for _, served := range history.ServedModels {
		for _, model := range served {
			if model.NewMarks.Count > 0 && model.OldMarks.Count >= minOldMarkRatio*model.NewMarks.Count {
				ratios = append(ratios, model.OldMarks.computeRate()/model.NewMarks.computeRate())
			}
		}
	}
	if len(ratios) < minStepCount {
		return
	}
	result.ObservationCount = len(ratios)
	slices.Sort(ratios)
	// The comparison is negated so that a NaN is a violation.
	if median := ratios[len(ratios)/2]; !(median <= maxOldMarkRate) {
		result.addViolation("in %d releases, earlier updates rose at a median of %.2f times the rate of the released ones",
			len(ratios), median)
	}
}
