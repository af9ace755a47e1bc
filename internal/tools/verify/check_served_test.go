package verify

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
)

func TestMisreleasedUpdateIsFoundInServedModels(t *testing.T) {
	// Mark 3 belongs to an update of epoch 1 in group 3.
	const mark = 3
	for name, test := range map[string]struct {
		version uint64
		modify  func(served map[uint64][]float32)
	}{
		"release changes nothing": {1, func(served map[uint64][]float32) { clear(served[3]) }},
		"merge drops a mark":      {mergeVersion, func(served map[uint64][]float32) { served[2][mark] = 0 }},
		"served before its epoch": {0, func(served map[uint64][]float32) { served[3][mark] = 1 }},
		"another group serves it": {1, func(served map[uint64][]float32) { served[3][mark], served[1][mark] = 0, 1 }},
		"two groups release it":   {mergeVersion, func(served map[uint64][]float32) { served[1][mark] = 1 }},
	} {
		builder := newHistoryBuilder()
		builder.modifyServed = func(version uint64, served map[uint64][]float32) {
			switch version {
			case test.version:
				test.modify(served)
			case 1:
				served[3][mark] = 0
			}
		}
		history := builder.buildHistory()
		groups := history.GroupLists[1].Groups
		groups[slices.IndexFunc(groups, func(group api.Group) bool { return group.ID == 3 })].UnreleasedUpdateCount = 1
		if failed := listFailedChecks(history); !slices.Equal(failed, []string{CheckServedMarks}) {
			t.Errorf("%s: failed checks are %v, expected %s", name, failed, CheckServedMarks)
		}
	}
}

// Each version releases one mark. A momentum of 1 applies every earlier buffer again.
func TestRepeatedReleaseIsToldFromMomentum(t *testing.T) {
	t.Run("audit", func(t *testing.T) { checkMomenta(t, false) })
	t.Run("no audit", func(t *testing.T) { checkMomenta(t, true) })
}

func checkMomenta(t *testing.T, omitsAudit bool) {
	const releaseCount = 60
	for momentum, isViolation := range map[float32]bool{0: false, 0.9: false, 1: true} {
		history := History{OmitsAudit: omitsAudit}
		var latest groupModels
		working, served, velocity := make([]float32, releaseCount), make([]float32, releaseCount), make([]float32, releaseCount)
		for mark := 1; mark < releaseCount; mark++ {
			working[mark], velocity[mark] = 0.1, 3
			for index := range served {
				served[index] += velocity[index]
				velocity[index] *= momentum
			}
			models := groupModels{map[uint64][]float32{1: slices.Clone(working)}, map[uint64][]float32{1: slices.Clone(served)}}
			if omitsAudit {
				receipt := api.Receipt{Group: 1, Epoch: uint64(mark), Balance: 1}
				history.Updates, models.working = append(history.Updates, &Update{Mark: mark, Receipts: []api.Receipt{receipt}}), nil
			}
			latest = history.addModels(api.GroupList{Version: uint64(mark), Groups: []api.Group{{ID: 1}}}, models, latest)
		}
		var result CheckResult
		if checkServedSteps(&history, &result); result.ObservationCount == 0 || result.ViolationCount > 0 != isViolation {
			t.Errorf("a momentum of %g gives %+v; a violation is expected: %t", momentum, result, isViolation)
		}
	}
}
