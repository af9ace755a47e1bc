package verify

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// Version v applies the marks of epoch v and releases those of epoch v - 1. responses[n] is a mark's rise n versions after its epoch.
// buildNoisyHistory has one group that releases the updates of each version in the next. getResponse returns the rise of a mark,
// in deviations of the noise. The last restoredCount of the 20 versions' updates are released only after a restore.
func buildNoisyHistory(restoredCount uint64, getResponse func(age uint64, isRestored bool) float32) *History {
	const versionCount, markCount, parameterCount = 20, 200, 10_000
	history, random := &History{IsPrivate: true}, rand.New(rand.NewPCG(1, 1))
	var latest groupModels
	working, served := make([]float32, parameterCount), make([]float32, parameterCount)
	firstRestored, lastVersion := versionCount+1-restoredCount, uint64(versionCount)
	if restoredCount > 0 {
		history.Events, lastVersion = []api.Event{{Type: api.EventRestore, Version: versionCount + 1, Evidence: []byte(`{"backup_version":20}`)}}, versionCount+2
	}
	for version := uint64(1); version <= lastVersion; version++ {
		for len(history.Updates) < int(min(version, versionCount))*markCount {
			history.Updates = append(history.Updates, &Update{
				Mark: len(history.Updates) + 1, Receipts: []api.Receipt{{Group: 1, Epoch: version}},
			})
			working[len(history.Updates)] = 1
		}
		tensor.Axpy(1, tensor.DrawNormal(random, parameterCount, 1), served)
		var unreleasedCount uint64
		for _, update := range history.Updates {
			epoch := update.Receipts[0].Epoch
			isRestored := epoch >= firstRestored
			if isRestored {
				epoch = versionCount + 1
			}
			if epoch >= version {
				unreleasedCount++
			}
			if epoch <= version {
				served[update.Mark] += getResponse(version-epoch, isRestored)
			}
		}
		list := api.GroupList{Version: version, Groups: []api.Group{
			{ID: 1, GroupStatistics: api.GroupStatistics{UnreleasedUpdateCount: unreleasedCount}},
		}}
		latest = history.addModels(list,
			groupModels{map[uint64][]float32{1: slices.Clone(working)}, map[uint64][]float32{1: slices.Clone(served)}}, latest)
	}
	return history
}

func expectNoisyViolation(t *testing.T, history *History, expected string) {
	t.Helper()
	var result CheckResult
	checkNoisyMarks(history, &result)
	if violations := strings.Join(result.Violations, "; "); result.ObservationCount == 0 ||
		!strings.Contains(violations, expected) || expected == "" && violations != "" {
		t.Errorf("the result is %+v, expected a violation with %q", result, expected)
	}
}

func TestMisreleasedUpdateIsFoundInNoisyModels(t *testing.T) {
	for expected, responses := range map[string][]float32{
		"": {0, 3, 1.5, 1.3}, "of only": {0, 0}, "at the next": {0, 3, 4.5}, "before their release": {1, 3, 1.5},
	} {
		expectNoisyViolation(t, buildNoisyHistory(0, func(age uint64, _ bool) float32 {
			if int(age) < len(responses) {
				return responses[age]
			}
			return 0
		}), expected)
	}
}

func TestRestoredSumNeitherDilutesNorHidesTheRiseOfOtherMarks(t *testing.T) {
	for expected, rises := range map[string]map[bool]float32{"": {false: 0.8, true: 0.02}, "of only": {false: 0, true: 0.4}} {
		expectNoisyViolation(t, buildNoisyHistory(19, func(age uint64, isRestored bool) float32 {
			if age == 1 {
				return rises[isRestored]
			}
			return 0
		}), expected)
	}
}

func TestOverspentWindowIsFound(t *testing.T) {
	// Epochs 1 to 5 are in window 1, and epochs 6 to 9 in window 2.
	reads := []WindowRead{{0, 1}, {4, 1}, {5, 2}, {8, 2}}
	for second, isViolation := range map[api.Receipt]bool{
		{Epoch: 6, Balance: 0.25}: false, {Epoch: 5, Balance: 0.25}: true, {Epoch: 8, Balance: 0.5}: true, {Epoch: 8}: true,
	} {
		history := History{WindowReads: reads, Updates: []*Update{
			{Receipts: []api.Receipt{{Epoch: 2, Balance: 0.25}}}, {Receipts: []api.Receipt{second}},
		}}
		var result CheckResult
		if checkWindows(&history, &result); result.ViolationCount > 0 != isViolation {
			t.Errorf("the second receipt %+v gives %+v; a violation is expected: %t", second, result, isViolation)
		}
	}
}

func TestMissingReleaseIsFoundIfEverySumWasRestored(t *testing.T) {
	expectNoisyViolation(t, buildNoisyHistory(20, func(uint64, bool) float32 { return 0 }), "of only")
}
