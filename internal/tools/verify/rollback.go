package verify

import (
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

// rollbacks are the events of that type, in order of version.
type rollbacks []api.Event

func (h *History) listRollbacks() rollbacks {
	return slices.DeleteFunc(slices.Clone(h.Events), func(event api.Event) bool { return event.Type != api.EventRollback })
}

// countUpTo returns the number of rollbacks up to version.
func (list rollbacks) countUpTo(version uint64) (count int) {
	for count < len(list) && list[count].Version <= version {
		count++
	}
	return count
}

// hasVersionIn reports whether a rollback has a version from first to last.
func (list rollbacks) hasVersionIn(first, last uint64) bool {
	return slices.ContainsFunc(list, func(event api.Event) bool { return first <= event.Version && event.Version <= last })
}

// isWithdrawn reports whether a rollback up to version has withdrawn entry.
func (list rollbacks) isWithdrawn(entry string, version uint64) bool {
	id := registry.ParseID(entry)
	return slices.ContainsFunc(list, func(event api.Event) bool {
		if event.Group != id.Group || event.Version <= id.Version || event.Version > version {
			return false
		}
		restored := registry.ParseID(decodeRollbackEvidence(event).Entry)
		return restored.Group != id.Group || restored.Precedes(id)
	})
}

// findRollback returns the first rollback up to version that can have removed the update of receipt.
func (l lineage) findRollback(receipt api.Receipt, version uint64) (_ api.Event, isFound bool) {
	for _, event := range l.rollbacks {
		if receipt.Epoch <= event.Version && event.Version <= version &&
			l.resolveGroup(receipt.Group, event.Version) == l.resolveGroup(event.Group, event.Version) {
			return event, true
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
			!groups.rollbacks.hasVersionIn(own[0].PreviousVersion+1, own[0].Version) {
			result.addViolation("%v was applied after the rollback of its group at version %d: %+v", update, event.Version, own[0])
		}
	}
}
