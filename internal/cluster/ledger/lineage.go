package ledger

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// lineage is an index of the events. It is not stored: a replica rebuilds it at a start and after a restore.
type lineage struct {
	successors map[uint64]uint64
	// startSequences and endSequences have the events that created and ended each group.
	startSequences, endSequences map[uint64]uint64
	// endedGroups has the keys of successors, in the order of their events.
	endedGroups []uint64
	// restorations has, for each ended group, the last split or rollback that gave its clients a group again.
	restorations map[uint64]*ledgerpb.Event
	// renames has each group's rename events, oldest first.
	renames map[uint64][]*ledgerpb.Event
	// shortIDs has an entry for each group that was created after a restore.
	shortIDs map[uint64]string
	// childCount counts the groups that were created since the last restore.
	restoreCount, childCount int
}

// addEvents returns the lineage after events. It does not modify l, which earlier views share.
func (l lineage) addEvents(events []*ledgerpb.Event) lineage {
	if len(events) == 0 {
		return l
	}
	l.successors, l.renames, l.shortIDs = copyMap(l.successors), copyMap(l.renames), copyMap(l.shortIDs)
	l.restorations, l.endedGroups = copyMap(l.restorations), slices.Clip(l.endedGroups)
	l.startSequences, l.endSequences = copyMap(l.startSequences), copyMap(l.endSequences)
	var expanded []*ledgerpb.Event
	for _, event := range events {
		expanded = append(expanded, ExpandEvent(event)...)
	}
	for _, event := range expanded {
		if event.Child != 0 {
			l.startSequences[event.Child] = event.Sequence
		}
		if event.Successor != 0 {
			l.endSequences[event.Group] = event.Sequence
			l.successors[event.Group] = event.Successor
			l.endedGroups = append(l.endedGroups, event.Group)
		}
		if ended := FindRestoredGroup(event); l.successors[ended] != 0 {
			l.restorations[ended] = event
		}
		if event.Child != 0 && l.restoreCount > 0 {
			l.childCount++
			l.shortIDs[event.Child] = fmt.Sprintf("r%d.%d", l.restoreCount, l.childCount)
		}
		switch api.EventType(event.Type) {
		case api.EventRename:
			l.renames[event.Group] = append(slices.Clip(l.renames[event.Group]), event)
		case api.EventRestore:
			l.restoreCount, l.childCount = l.restoreCount+1, 0
		}
	}
	return l
}

// FindRestoredGroup returns the side of an earlier merge whose clients event gives a group again, or 0.
func FindRestoredGroup(event *ledgerpb.Event) uint64 {
	var evidence struct {
		RestoredGroup  uint64 `json:"restored_group"`
		SeparatedGroup uint64 `json:"separated_group"`
	}
	if event.Child == 0 && event.Type != string(api.EventRollback) || json.Unmarshal(event.Evidence, &evidence) != nil {
		return 0
	}
	return cmp.Or(evidence.RestoredGroup, evidence.SeparatedGroup)
}

// WasLive reports whether group was live at the event with that sequence number.
func (v *View) WasLive(group, sequence uint64) bool {
	end, hasEnded := v.endSequences[group]
	return v.ResolveGroup(group) != nil && v.startSequences[group] < sequence && (!hasEnded || sequence < end)
}

// FindRestoration returns the group that received the clients of an ended group when its merge was undone, or 0.
func (v *View) FindRestoration(group uint64) uint64 {
	return cmp.Or(v.restorations[group].GetChild(), v.restorations[group].GetGroup())
}

// ResolveFormerGroup returns the live group that has the clients of the group id, or 0. Unlike ResolveGroup, it follows an undone merge.
func (v *View) ResolveFormerGroup(id uint64) uint64 {
	for v.successors[id] != 0 {
		id = cmp.Or(v.FindRestoration(id), v.successors[id])
	}
	return v.ResolveGroup(id).GetId()
}

// ResolveClientGroup returns the live group of a client without a signature, or 0: the one that has the clients of the group
// of its last update, in this task or else in the predecessor.
func (v *View) ResolveClientGroup(client *ledgerpb.Client) uint64 {
	return v.ResolveFormerGroup(cmp.Or(client.Group, client.FormerGroup))
}

// ListEndedGroups returns the merged and retired groups in the order of their events. The caller must not modify the result.
func (v *View) ListEndedGroups() []uint64 { return v.endedGroups }

// copyMap is maps.Clone with a result that is never nil.
func copyMap[Value any](source map[uint64]Value) map[uint64]Value {
	copied := make(map[uint64]Value, len(source))
	maps.Copy(copied, source)
	return copied
}

// TrimEvidence deletes the evidence of event unless the lineage needs it. That of a settings event can have 1 MiB.
func TrimEvidence(event *ledgerpb.Event) {
	if FindRestoredGroup(event) == 0 {
		event.Evidence = nil
	}
}

func (l *Ledger) loadLineage(reader kv.Reader) error {
	var events []*ledgerpb.Event
	err := l.view.ScanEvents(reader, 0, func(event *ledgerpb.Event) bool {
		TrimEvidence(event)
		events = append(events, event)
		return true
	})
	l.view.lineage = lineage{}.addEvents(events)
	return err
}

// GetLabel returns the current label of a group. One that was merged or retired keeps its last name.
func (v *View) GetLabel(group uint64) api.GroupLabel {
	return v.GetLabelBefore(group, v.Catalog.EventCount+1)
}

// GetLabelBefore returns the label that a group had just before the event with that sequence number.
func (v *View) GetLabelBefore(group, sequence uint64) api.GroupLabel {
	label := api.GroupLabel{ID: group, ShortID: v.shortIDs[group]}
	for _, rename := range slices.Backward(v.renames[group]) {
		if rename.Sequence < sequence {
			label.Name = rename.Name
			break
		}
	}
	return label
}
