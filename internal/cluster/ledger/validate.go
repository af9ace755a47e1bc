package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// Publish keeps the invariants of a task's records, but a restore brings whole records from outside. Every replica relies on
// them within Apply, so its proposer validates them first. These functions are no rule of the ledger.

// ValidateImport returns an error for a record that no ledger writes.
func ValidateImport(records *ledgerpb.Import) error {
	for _, entry := range records.Clients {
		if len(entry.Key) != len(grouping.ClientKey{}) || entry.Client == nil {
			return fmt.Errorf("client %x has no record, or a key of another length than %d", entry.Key, len(grouping.ClientKey{}))
		}
	}
	return nil
}

// ValidateCreation returns an error unless create, with its imported events in any order, is a state that epochs can continue.
func ValidateCreation(create *ledgerpb.CreateTask, events []*ledgerpb.Event) error {
	catalog, counters := create.Catalog, DecodeCounters(create.Counters)
	if counters.Applied > counters.Accepted || counters.Discarded != counters.Accepted-counters.Applied ||
		counters.Activity.DepartedCount > counters.Clients {
		return fmt.Errorf("the counters %+v contradict one another", counters)
	}
	if windows := create.Task.Windows; windows != nil && windows.DurationMilliseconds == 0 {
		return errors.New("the task's windows have no duration")
	}
	if !slices.ContainsFunc(catalog.Seeds, func(seed *ledgerpb.Seed) bool { return !seed.Spare }) {
		return errors.New("the catalog has no group")
	}
	var previousID uint64
	for _, seed := range catalog.Seeds {
		if seed.Id <= previousID || seed.Id >= catalog.NextSeedId {
			return fmt.Errorf("seed %d is not between seed %d and the next ID %d", seed.Id, previousID, catalog.NextSeedId)
		}
		if err := (groupAccount{appliedCount: seed.AppliedUpdateCount, isRolledBack: true}).checkOutcomes(seed); err != nil {
			return err
		}
		previousID = seed.Id
	}
	// No reader sees an event beyond the count.
	events = slices.DeleteFunc(slices.Clone(events), func(event *ledgerpb.Event) bool { return event.Sequence > catalog.EventCount })
	slices.SortFunc(events, func(left, right *ledgerpb.Event) int { return cmp.Compare(left.Sequence, right.Sequence) })
	var previousSequence uint64
	for _, event := range events {
		if event.Sequence == previousSequence {
			return fmt.Errorf("the sequence number %d of an event is 0 or repeated", event.Sequence)
		}
		previousSequence = event.Sequence
	}
	view := View{Catalog: catalog, lineage: lineage{}.addEvents(events)}
	return view.validateLineage()
}

// validateLineage ensures that ResolveGroup and ResolveFormerGroup end, also after later events, and the first in a live group.
func (v *View) validateLineage() error {
	getSuccessor := func(id uint64) uint64 { return v.successors[id] }
	getFormerSuccessor := func(id uint64) uint64 { return cmp.Or(v.FindRestoration(id), v.successors[id]) }
	for _, getNext := range []func(uint64) uint64{getSuccessor, getFormerSuccessor} {
		// firstVisitors has the group whose path has reached each group first. Only a cycle reaches one twice on one path.
		firstVisitors := map[uint64]int{}
		for index, id := range v.endedGroups {
			for ; v.successors[id] != 0 && firstVisitors[id] == 0; id = getNext(id) {
				firstVisitors[id] = index + 1
			}
			if firstVisitors[id] == index+1 {
				return fmt.Errorf("the events make group %d its own successor", id)
			}
		}
	}
	for _, id := range v.endedGroups {
		successor := v.successors[id]
		if id >= v.Catalog.NextSeedId || v.FindSeed(id) != nil || v.successors[successor] == 0 && v.ResolveGroup(successor) == nil {
			return fmt.Errorf("an event ends group %d, but that ID is live or unused, or its successor %d is no group", id, successor)
		}
	}
	return nil
}
