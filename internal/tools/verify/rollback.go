package verify

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/registry"
)

// rollBackRandomGroup requests the rollback to any checkpoint of the last group list.
func (r *Run) rollBackRandomGroup(ctx context.Context) error {
	var operations []api.Operation
	r.recordHistory(func(history *History) {
		for _, group := range history.GroupLists[len(history.GroupLists)-1].Groups {
			for _, checkpoint := range group.Checkpoints {
				if group.Head.Entry != api.InitialEntry {
					operations = append(operations, api.Operation{Type: api.EventRollback, Group: group.ID, Version: checkpoint.Version})
				}
			}
		}
	})
	if len(operations) == 0 {
		return errors.New("no group has released a model")
	}
	return r.Operate(ctx, operations[rand.N(len(operations))])
}

// ensureRollback follows the load, whose faults can fail every request for one.
func (r *Run) ensureRollback(ctx context.Context) error {
	if slices.ContainsFunc(r.history.OperationEvents, func(event api.Event) bool { return event.Type == api.EventRollback }) {
		return nil
	}
	if _, err := r.readAllModels(ctx, r.chooseReadyEndpoint()); err != nil {
		return err
	}
	return r.rollBackRandomGroup(ctx)
}

// rollbackEvidence is that of the events of a rollback. The first has Entry, and each other one of the groups.
type rollbackEvidence struct {
	Entry            string `json:"entry"`
	RestoredGroup    uint64 `json:"restored_group"`
	WithdrawingGroup uint64 `json:"withdrawing_group"`
}

func decodeRollbackEvidence(event api.Event) (evidence rollbackEvidence) {
	// Without its evidence a rollback withdraws every entry, which checkRollbacks then reports.
	_ = json.Unmarshal(event.Evidence, &evidence)
	return evidence
}

// rollback is an event of that type.
type rollback struct {
	api.Event
	// ancestors has the groups whose entries it can bring back.
	ancestors   map[uint64]bool
	laterEvents []api.Event
}

// rollbacks are in order of version.
type rollbacks []rollback

func (h *History) listRollbacks() (list rollbacks) {
	for index, event := range h.Events {
		if event.Type == api.EventRollback {
			list = append(list, rollback{event, findAncestors(h.Events[:index], event.Group, event.Version), h.Events[index+1:]})
		}
	}
	return list
}

// findAncestors returns group, and the groups from which it descends by the splits and folds in events up to version.
func findAncestors(events []api.Event, group, version uint64) map[uint64]bool {
	ancestors := map[uint64]bool{group: true}
	for _, event := range slices.Backward(events) {
		if event.Version <= version && ancestors[cmp.Or(event.Child, event.Successor)] {
			ancestors[event.Group] = true
		}
	}
	return ancestors
}

// countRestoring returns the number of rollbacks from version first to last that can bring an entry of group back.
func (list rollbacks) countRestoring(group, first, last uint64) (count int) {
	for index := range list {
		if event := &list[index]; first <= event.Version && event.Version <= last && event.ancestors[group] {
			count++
		}
	}
	return count
}

// isRolledBack reports whether a rollback from version first to last has replaced the model of group,
// of a group into which it was folded, or of one from which it has its model.
func (l lineage) isRolledBack(group, first, last uint64) bool {
	return slices.ContainsFunc(l.rollbacks, func(event rollback) bool {
		return first <= event.Version && event.Version <= last &&
			(l.resolveGroup(group, event.Version) == l.resolveGroup(event.Group, event.Version) ||
				findAncestors(event.laterEvents, group, last)[event.Group])
	})
}

func (l lineage) isRollbackEffect(change MarkChange) bool {
	return l.isRolledBack(change.Group, change.PreviousVersion+1, change.Version)
}

// isWithdrawn reports whether a rollback up to version has withdrawn entry.
func (list rollbacks) isWithdrawn(entry string, version uint64) bool {
	id := registry.ParseID(entry)
	return slices.ContainsFunc(list, func(event rollback) bool {
		if event.Group != id.Group || event.Version <= id.Version || event.Version > version {
			return false
		}
		restored := registry.ParseID(decodeRollbackEvidence(event.Event).Entry)
		return restored.Group != id.Group || restored.Precedes(id)
	})
}

// findRollback returns the first rollback up to version that can have removed the update of receipt.
func (l lineage) findRollback(receipt api.Receipt, version uint64) (_ api.Event, isFound bool) {
	for _, event := range l.rollbacks {
		if receipt.Epoch <= event.Version && event.Version <= version &&
			l.resolveGroup(receipt.Group, event.Version) == l.resolveGroup(event.Group, event.Version) {
			return event.Event, true
		}
	}
	return api.Event{}, false
}

// checkRollbacks verifies that a withdrawn entry is never offered again, and that each client which has deployed it is told so.
// It also verifies that no update outlasts the rollback of its group by being held.
func checkRollbacks(history *History, result *CheckResult) {
	groups, changes := history.buildLineage(), history.groupMarkChanges()
	result.ObservationCount = len(groups.rollbacks)
	for _, offer := range history.Offers {
		if groups.rollbacks.isWithdrawn(offer.Entry, offer.Version) {
			result.addViolation("the offer %+v is a withdrawn entry", offer)
		}
		if groups.rollbacks.isWithdrawn(offer.Incumbent, offer.Version) && !offer.WithdrawsIncumbent {
			result.addViolation("the offer %+v does not withdraw the incumbent", offer)
		}
	}
	for _, update := range history.listAcknowledged() {
		own, receipt := changes[update.Mark], update.Receipts[0]
		if len(own) == 0 {
			continue
		}
		event, isFound := groups.findRollback(receipt, own[0].PreviousVersion)
		if isFound && event.Group == receipt.Group && decodeRollbackEvidence(event).WithdrawingGroup == 0 &&
			!groups.isRollbackEffect(own[0]) {
			result.addViolation("%v was applied after the rollback of its group at version %d: %+v", update, event.Version, own[0])
		}
	}
}
