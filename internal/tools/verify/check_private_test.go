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
func TestMisreleasedUpdateIsFoundInNoisyModels(t *testing.T) {
	const versionCount, markCount, parameterCount = 20, 200, 10_000
	for expected, responses := range map[string][]float32{
		"": {0, 3, 1.5, 1.3}, "of only": {0, 0}, "at the next": {0, 3, 4.5}, "before their release": {1, 3, 1.5},
	} {
		history, random := History{IsPrivate: true}, rand.New(rand.NewPCG(1, 1))
		var latest groupModels
		working, served := make([]float32, parameterCount), make([]float32, parameterCount)
		for version := uint64(1); version <= versionCount; version++ {
			for range markCount {
				history.Updates = append(history.Updates, &Update{
					Mark: len(history.Updates) + 1, Receipts: []api.Receipt{{Group: 1, Epoch: version}},
				})
				working[len(history.Updates)] = 1
			}
			tensor.Axpy(1, tensor.DrawNormal(random, parameterCount, 1), served)
			for _, update := range history.Updates {
				if age := int(version - update.Receipts[0].Epoch); age < len(responses) {
					served[update.Mark] += responses[age]
				}
			}
			list := api.GroupList{Version: version, Groups: []api.Group{
				{ID: 1, GroupStatistics: api.GroupStatistics{UnreleasedUpdateCount: markCount}},
			}}
			latest = history.addModels(list,
				groupModels{map[uint64][]float32{1: slices.Clone(working)}, map[uint64][]float32{1: slices.Clone(served)}}, latest)
		}
		var result CheckResult
		checkNoisyMarks(&history, &result)
		if violations := strings.Join(result.Violations, "; "); result.ObservationCount == 0 ||
			!strings.Contains(violations, expected) || expected == "" && violations != "" {
			t.Errorf("the responses %v give %+v, expected a violation with %q", responses, result, expected)
		}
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
