package verify

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/syncutil"
)

// PayloadLoss is the deletion of the payloads of all nodes.
type PayloadLoss struct {
	// EarlierGroups were read before it, and UpdateCount of History.Updates had begun at its end.
	EarlierGroups api.GroupList
	UpdateCount   int
	// The discards that follow it cover the epochs from FirstDiscardEpoch to LastDiscardEpoch.
	FirstDiscardEpoch, LastDiscardEpoch uint64
}

func (h *History) isDiscardRequested(epoch uint64) bool {
	return slices.ContainsFunc(h.PayloadLosses, func(loss PayloadLoss) bool {
		return loss.FirstDiscardEpoch <= epoch && epoch <= loss.LastDiscardEpoch
	})
}

// LosePayloads deletes the payloads of nodeIDs, which are all nodes, and follows the manual's procedure for a stalled epoch.
// No promise covers that fault, but a discard must drop only the lost updates, and count them. The run needs working models.
func LosePayloads(_ context.Context, i *Injector, nodeIDs []uint64) error {
	var loss PayloadLoss
	if err := i.visitGroupsUntilSuccess(func(_ context.Context, list api.GroupList) error {
		loss.EarlierGroups = list
		return nil
	}); err != nil {
		return err
	}
	if err := i.modifyStoppedNodes(nodeIDs, func() error {
		i.run.recordHistory(func(history *History) {
			loss.UpdateCount = len(history.Updates)
			history.PayloadLosses = append(history.PayloadLosses, loss)
		})
		return i.modifyDisks(nodeIDs, func(fs vfs.FS, directory string) error { return fs.RemoveAll(fs.PathJoin(directory, "payloads")) })
	}); err != nil {
		return err
	}
	return i.visitGroupsUntilSuccess(func(ctx context.Context, list api.GroupList) error {
		// A request that has failed can still be pending for the next epoch.
		loss.FirstDiscardEpoch, loss.LastDiscardEpoch = cmp.Or(loss.FirstDiscardEpoch, list.Version+1), list.Version+1
		i.run.recordHistory(func(history *History) { history.PayloadLosses[len(history.PayloadLosses)-1] = loss })
		lastLostEpoch := loss.FirstDiscardEpoch + 1
		if !slices.ContainsFunc(list.Groups, func(group api.Group) bool { return !isApplied(list, group.ID, lastLostEpoch) }) {
			return nil
		}
		return errors.Join(fmt.Errorf("version %d lacks updates of epochs up to %d", list.Version, lastLostEpoch),
			i.run.Operate(ctx, api.Operation{Type: api.EventDiscard, Version: list.Version + 1}))
	})
}

func (i *Injector) visitGroupsUntilSuccess(visit func(context.Context, api.GroupList) error) error {
	ctx, cancel := context.WithTimeout(i.run.runContext, i.run.options.RecoveryTimeout)
	defer cancel()
	return syncutil.RepeatUntilSuccess(ctx, stepRetryDelay, func() error {
		var list api.GroupList
		if _, err := i.run.sendJSON(ctx, i.run.chooseReadyEndpoint(), "/v1/groups", nil, &list); err != nil {
			return err
		}
		return visit(ctx, list)
	})
}

// markDiscardedUpdates returns a copy of h. In it each accepted update that never reached a model, and whose payload was lost,
// has IsDiscarded instead of its receipts. So the other checks still report the loss of any other update.
func (h *History) markDiscardedUpdates() *History {
	if len(h.PayloadLosses) == 0 {
		return h
	}
	result, groups, changes := *h, h.buildLineage(), h.groupMarkChanges()
	result.Updates = slices.Clone(h.Updates)
	for index, update := range h.Updates {
		if len(update.Receipts) == 0 || update.Mark == noMark || len(changes[update.Mark]) > 0 {
			continue
		}
		receipt := update.Receipts[0]
		if slices.ContainsFunc(h.PayloadLosses, func(loss PayloadLoss) bool {
			list := loss.EarlierGroups
			return index < loss.UpdateCount && !isApplied(list, groups.locateUpdate(receipt, list.Version), receipt.Epoch)
		}) {
			discarded := *update
			discarded.Receipts, discarded.IsDiscarded = nil, true
			result.Updates[index] = &discarded
		}
	}
	return &result
}

// checkDiscards compares the counts of the events and of the nodes with the updates that are in no model.
func checkDiscards(history *History, result *CheckResult) {
	var eventCount, minCount, maxCount uint64
	for _, event := range history.Events {
		var evidence struct {
			Count uint64 `json:"discarded_update_count"`
		}
		if event.Type == api.EventDiscard && json.Unmarshal(event.Evidence, &evidence) == nil {
			eventCount += evidence.Count
		}
	}
	changes := history.groupMarkChanges()
	for _, update := range history.Updates {
		if update.IsDiscarded {
			minCount++
		}
		if !update.IsRefused && len(changes[update.Mark]) == 0 {
			maxCount++
		}
	}
	if result.ObservationCount = int(minCount); eventCount < minCount || eventCount > maxCount {
		result.addViolation("the events count %d discarded updates, expected %d to %d", eventCount, minCount, maxCount)
	}
	for _, status := range history.FinalStatuses {
		if status.DiscardedUpdateCount != eventCount {
			result.addViolation("node %d counts %d discarded updates, and the events %d",
				status.NodeID, status.DiscardedUpdateCount, eventCount)
		}
	}
}
