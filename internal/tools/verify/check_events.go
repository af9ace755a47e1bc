package verify

import (
	"maps"
	"slices"

	"github.com/acfl/acfl/api"
)

func checkEvents(history *History, result *CheckResult) {
	digests := make([]uint64, len(history.Events))
	operatorEventCount := 0
	for index, event := range history.Events {
		digests[index] = computeEventDigest(event)
		// A discard has an event for each epoch with a lost update, and a rollback one for each further group.
		evidence := decodeRollbackEvidence(event)
		isSecondary := event.Type == api.EventDiscard || evidence.RestoredGroup+evidence.WithdrawingGroup != 0
		if event.Source == operatorSource && event.Type != api.EventRestore && !isSecondary {
			operatorEventCount++
		}
	}
	for _, read := range history.EventReads {
		result.ObservationCount++
		if !slices.Equal(read.Digests, digests[:min(len(read.Digests), len(digests))]) {
			result.addViolation("the %d events of endpoint %d are not a prefix of the longest history",
				len(read.Digests), read.EndpointIndex)
		}
	}
	visitRegressions(history.EventReads,
		func(read EventRead) (Interval, uint64) { return read.Interval, uint64(len(read.Digests)) },
		func(earlier, later EventRead) {
			result.addViolation("endpoint %d listed %d events after endpoint %d had listed %d",
				later.EndpointIndex, len(later.Digests), earlier.EndpointIndex, len(earlier.Digests))
		})
	for _, event := range history.OperationEvents {
		result.ObservationCount++
		if len(history.FinalStatuses) > 0 && !slices.Contains(digests, computeEventDigest(event)) {
			result.addViolation("the acknowledged %s event %d is not in the history", event.Type, event.Sequence)
		}
	}
	if operatorEventCount > history.OperationCount {
		result.addViolation("%d operations caused %d events", history.OperationCount, operatorEventCount)
	}
	replayEvents(history, result)
}

// replayEvents applies the events to the first group list, and compares the result with every later list.
func replayEvents(history *History, result *CheckResult) {
	isLive := map[uint64]bool{} // False for a group that has ended.
	for _, group := range history.GroupLists[0].Groups {
		isLive[group.ID] = true
	}
	lists := history.GroupLists
	var previous api.Event
	for _, event := range history.Events {
		for ; len(lists) > 0 && lists[0].Version < event.Version; lists = lists[1:] {
			compareGroupList(lists[0], isLive, result)
		}
		if event.Sequence != previous.Sequence+1 || event.Version < previous.Version {
			result.addViolation("event %d at version %d follows event %d at version %d",
				event.Sequence, event.Version, previous.Sequence, previous.Version)
		}
		for _, part := range expandEvent(event) {
			replayEvent(part, isLive, result)
		}
		previous = event
	}
	for _, list := range lists {
		compareGroupList(list, isLive, result)
	}
}

func replayEvent(event api.Event, isLive map[uint64]bool, result *CheckResult) {
	_, isChildReused := isLive[event.Child]
	switch {
	case event.Group != 0 && !isLive[event.Group], event.Successor != 0 && (!isLive[event.Successor] || event.Successor == event.Group):
		result.addViolation("%s event %d needs live groups, got %d and %d", event.Type, event.Sequence, event.Group, event.Successor)
	case isChildReused:
		result.addViolation("%s event %d reuses group ID %d", event.Type, event.Sequence, event.Child)
	}
	if event.Child != 0 {
		isLive[event.Child] = true
	}
	if event.Successor != 0 {
		isLive[event.Group] = false
	}
}

func compareGroupList(list api.GroupList, isLive map[uint64]bool, result *CheckResult) {
	result.ObservationCount++
	expected := slices.DeleteFunc(slices.Sorted(maps.Keys(isLive)), func(id uint64) bool { return !isLive[id] })
	actual := make([]uint64, len(list.Groups))
	for index, group := range list.Groups {
		actual[index] = group.ID
	}
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		result.addViolation("version %d has groups %v, but the events give %v", list.Version, actual, expected)
	}
}

func checkStateHashes(history *History, result *CheckResult) {
	firstByIndex := map[uint64]StateHash{}
	for _, state := range history.StateHashes {
		first, found := firstByIndex[state.AppliedIndex]
		if !found {
			firstByIndex[state.AppliedIndex] = state
			continue
		}
		result.ObservationCount++
		if first.Hash != state.Hash {
			result.addViolation("%+v differs from %+v", state, first)
		}
	}
}
