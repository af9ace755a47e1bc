package epoch

import (
	"cmp"
	"encoding/json"
	"fmt"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
)

// nameEditor creates the rename events of one epoch. Every change of a name is such an event, and no two live groups share a name.
type nameEditor struct {
	// view has the names before the epoch.
	view *ledger.View
	// changedNames overrides the names of view.
	changedNames map[uint64]string
	// liveGroups maps each name in use to its group.
	liveGroups map[string]uint64
}

func newNameEditor(view *ledger.View) *nameEditor {
	n := &nameEditor{view: view, changedNames: map[uint64]string{}, liveGroups: map[string]uint64{}}
	for _, seed := range view.Catalog.Seeds {
		if name := n.getName(seed.Id); name != "" {
			n.liveGroups[name] = seed.Id
		}
	}
	return n
}

func (n *nameEditor) getName(group uint64) string {
	if name, isChanged := n.changedNames[group]; isChanged {
		return name
	}
	return n.view.GetLabel(group).Name
}

func (n *nameEditor) setName(group uint64, name string, byOperator bool, evidence []byte) *ledgerpb.Event {
	delete(n.liveGroups, n.getName(group))
	if n.changedNames[group] = name; name != "" {
		n.liveGroups[name] = group
	}
	return &ledgerpb.Event{Type: string(api.EventRename), ByOperator: byOperator, Group: group, Name: name, Evidence: evidence}
}

// renameGroup carries out an operator's request for a live group. An empty name removes the group's name.
func (n *nameEditor) renameGroup(group uint64, name string) (*ledgerpb.Event, error) {
	if other := n.liveGroups[name]; other != 0 && other != group {
		return nil, engine.RejectionError{Reason: fmt.Errorf("group %s already has the name %q", n.view.GetLabel(other).FormatID(), name)}
	}
	return n.setName(group, name, true, nil), nil
}

// transferName returns the rename events that follow cause. A merged group's name passes to its successor, and returns
// with its clients at a rollback. A group that has a name keeps it. A retired group's name describes no successor.
func (n *nameEditor) transferName(cause engine.Event) (events []*ledgerpb.Event) {
	source, target := cause.RestoredGroup, cmp.Or(cause.Child, cause.Group)
	if cause.Successor != 0 {
		delete(n.liveGroups, n.getName(cause.Group))
	}
	if cause.Type == api.EventMerge {
		source, target = cause.Group, cause.Successor
	}
	name := n.getName(source)
	if name == "" || n.getName(target) != "" {
		return nil
	}
	evidence := fmt.Appendf(nil, `{"cause":%q}`, getCauseType(cause))
	if current := n.liveGroups[name]; current != 0 {
		if n.view.GetLabel(n.view.ResolveGroup(source).GetId()).Name != name {
			return nil // An operator has given the name to an unrelated group.
		}
		events = append(events, n.setName(current, "", cause.ByOperator, evidence))
	}
	return append(events, n.setName(target, name, cause.ByOperator, evidence))
}

// getCauseType returns the type of event, or that of a rollback for the split by which one returns a merged group.
func getCauseType(event engine.Event) api.EventType {
	var evidence struct {
		RestoredGroup uint64 `json:"restored_group"`
	}
	if json.Unmarshal(event.Evidence, &evidence) == nil && evidence.RestoredGroup != 0 {
		return api.EventRollback
	}
	return event.Type
}
