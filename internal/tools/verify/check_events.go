package verify

import (
	"maps"
	"slices"

	"github.com/acfl/acfl/api"
)

func checkEvents(history *History, result *CheckResult) {
	digests := make([]uint64, len(history.Events))
	for index, event := range history.Events {
		digests[index] = computeEventDigest(event)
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
	checkOperatorEvents(history, result)
	replayEvents(history, result)
}

// checkOperatorEvents verifies that each event of the operator has a request of its own, apart from a restore, which the load never sends.
// A discard has one event for each epoch with a lost update. A rollback is followed by one for each further group that it changes.
func checkOperatorEvents(history *History, result *CheckResult) {
	type cause struct {
		eventType        api.EventType
		group, successor uint64
	}
	requestCounts := map[cause]int{}
	for _, operation := range history.Operations {
		requestCounts[cause{operation.Type, operation.Group, operation.Successor}]++
	}
	groups, isChanged := history.buildLineage(), map[uint64]bool{}
	var lastRequested api.Event
	for index, event := range history.Events {
		if event.Source != operatorSource || event.Type == api.EventRestore {
			continue
		}
		followsRollback := func(group uint64) bool {
			return lastRequested.Type == api.EventRollback && lastRequested.Group == group && lastRequested.Version == event.Version
		}
		var isRequested bool
		switch evidence := decodeRollbackEvidence(event); {
		case event.Type == api.EventSplit && evidence.RestoredGroup != 0:
			isRequested = followsRollback(event.Group) && !isChanged[evidence.RestoredGroup] &&
				groups.endEvents[evidence.RestoredGroup].Successor == event.Group
			isChanged[evidence.RestoredGroup] = true
		case event.Type == api.EventRollback && evidence.WithdrawingGroup != 0:
			isRequested = followsRollback(evidence.WithdrawingGroup) && !isChanged[event.Group] &&
				findAncestors(history.Events[:index], event.Group, event.Version)[evidence.WithdrawingGroup]
			isChanged[event.Group] = true
		case event.Type == api.EventDiscard:
			isRepeated := lastRequested.Type == event.Type && lastRequested.Version == event.Version
			isRequested, lastRequested = event.Group == 0 && !isRepeated && history.isDiscardRequested(event.Version), event
		default:
			key := cause{event.Type, event.Group, event.Successor}
			requestCounts[key]--
			isRequested, lastRequested, isChanged = requestCounts[key] >= 0, event, map[uint64]bool{event.Group: true}
		}
		if !isRequested {
			result.addViolation("no operation explains %s event %d of group %d", event.Type, event.Sequence, event.Group)
		}
	}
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
