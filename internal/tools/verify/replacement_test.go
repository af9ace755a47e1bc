package verify

import (
	"fmt"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// buildReplacedHistory restores the backup of version 1 after the last epoch. Group 3 returns under a new ID, and childGroup is removed.
func buildReplacedHistory(removedCount int, modify func(models map[uint64][]float32)) *History {
	const version, returnedGroup = 1000, 100
	h := newHistoryBuilder().buildHistory()
	parts := []api.Event{
		{Type: api.EventSplit, Version: version, Group: 2, Child: returnedGroup, Evidence: []byte(`{"restored_group":3}`)},
		{Type: api.EventRetire, Version: version, Group: childGroup, Successor: returnedGroup},
	}
	h.Events = append(h.Events, api.Event{
		Sequence: 3, Type: api.EventRestore, Version: version, Source: operatorSource, Parts: parts,
		Evidence: fmt.Appendf(nil, `{"backup_version":1,"removed_update_count":%d}`, removedCount),
	})
	list, models := api.GroupList{Version: version}, map[uint64][]float32{}
	for _, group := range h.GroupLists[1].Groups {
		model := make([]float32, len(h.FinalModels[1]))
		for _, update := range h.Updates[:communityWindowSize] {
			if update.Receipts[0].Group == group.ID {
				model[update.Mark] = 0.1
			}
		}
		if group.ID == 3 {
			group.ID = returnedGroup
		}
		list.Groups, models[group.ID] = append(list.Groups, group), model
	}
	modify(models)
	h.addModels(list, groupModels{models, models}, groupModels{h.FinalModels, h.FinalModels})
	h.FinalModels = models
	return h
}

func TestFaultyReplacementIsFound(t *testing.T) {
	const removedCount, keptMark, removedMark = (testEpochCount - 1) * communityWindowSize, 1, communityWindowSize + 1
	keepModels := func(map[uint64][]float32) {}
	for name, test := range map[string]struct {
		history  *History
		expected []string
	}{
		"correct":     {buildReplacedHistory(removedCount, keepModels), nil},
		"wrong count": {buildReplacedHistory(removedCount-1, keepModels), []string{CheckCounters}},
		"update lost": {
			buildReplacedHistory(removedCount, func(models map[uint64][]float32) { models[1][keptMark] = 0 }),
			[]string{CheckMarks, CheckServedMarks},
		},
		"update remains": {
			buildReplacedHistory(removedCount, func(models map[uint64][]float32) { models[1][removedMark] = 0.1 }),
			[]string{CheckMarks, CheckServedMarks},
		},
	} {
		if failed := listFailedChecks(test.history); !slices.Equal(failed, test.expected) {
			t.Errorf("%s: the failed checks are %v, expected %v", name, failed, test.expected)
		}
	}
}

func TestLateReplacementDoesNotExcuseACheckWithoutObservations(t *testing.T) {
	const removedCount = (testEpochCount - 1) * communityWindowSize
	history := buildReplacedHistory(removedCount, func(map[uint64][]float32) {})
	// No two updates then share a base model, so CheckMarkWeights compares none.
	for index, update := range history.Updates {
		update.TrainingURL = fmt.Sprint(index)
	}
	failed := listFailedChecks(history)
	require.True(t, slices.Equal(failed, []string{CheckMarkWeights}), "the failed checks are %v, expected %s", failed, CheckMarkWeights)
}
