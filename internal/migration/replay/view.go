package replay

import (
	"cmp"
	"slices"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/migration/format4pb"
)

// View is the ledger's cached state.
type View struct {
	Control  *format4pb.Control
	Catalog  *format4pb.Catalog
	Counters *format4pb.Counters
	// SealedUpdates are the updates of Control.Sealed, in the order of acceptance.
	SealedUpdates []*format4pb.Update
	// SealedReports are its reports, in order of client key.
	SealedReports []*format4pb.Report
	// SettingsEvents are the events that changed the settings.
	SettingsEvents []*format4pb.Event

	// successors maps each merged or retired group to the group that took it over. endedGroups has its keys, oldest first.
	successors  map[uint64]uint64
	endedGroups []uint64
}

// HasTask reports whether a task was created or restored.
func (v *View) HasTask() bool {
	return v.Control.Task != nil
}

// getOpenEpoch returns the epoch that accepts updates.
func (v *View) getOpenEpoch() uint64 {
	if v.Control.Sealed != nil {
		return v.Catalog.Version + 2
	}
	return v.Catalog.Version + 1
}

// getSealedTaskTime returns the task time, in milliseconds, at which the sealed epoch is published.
func (v *View) getSealedTaskTime() uint64 {
	return v.Catalog.TaskTimeMilliseconds + v.Control.Sealed.GetElapsedMilliseconds()
}

// findSeed returns the live seed with that ID, or nil.
func (v *View) findSeed(id uint64) *format4pb.Seed {
	index, found := slices.BinarySearchFunc(v.Catalog.Seeds, id, func(seed *format4pb.Seed, id uint64) int {
		return cmp.Compare(seed.Id, id)
	})
	if !found {
		return nil
	}
	return v.Catalog.Seeds[index]
}

// resolveGroup returns the live group that id is or was folded into, or nil if id never was a group.
func (v *View) resolveGroup(id uint64) *format4pb.Seed {
	for v.successors[id] != 0 {
		id = v.successors[id]
	}
	if seed := v.findSeed(id); seed != nil && !seed.Spare {
		return seed
	}
	return nil
}

// isDiscardAllowed reports whether an operator let the sealed epoch be published without its unrecoverable payloads.
func (v *View) isDiscardAllowed() bool {
	return slices.ContainsFunc(v.Control.PendingOperations, func(operation *format4pb.Operation) bool {
		return operation.DiscardEpoch == v.Catalog.Version+1
	})
}

func (v *View) getNamespace() uint32 {
	return v.Control.Task.GetNamespace()
}

func (v *View) isFormatActive(version uint32) bool { return v.Control.FormatVersion >= version }

func (v *View) addEvent(event *format4pb.Event) bool {
	if event.Successor != 0 {
		v.successors[event.Group], v.endedGroups = event.Successor, append(v.endedGroups, event.Group)
	}
	if event.Type == "settings" {
		v.SettingsEvents = append(v.SettingsEvents, event)
	}
	return true
}

func (l *Ledger) loadLineage(reader kv.Reader) error {
	l.view.successors, l.view.endedGroups, l.view.SettingsEvents = map[uint64]uint64{}, nil, nil
	return l.view.scanEvents(reader, 0, l.view.addEvent)
}
