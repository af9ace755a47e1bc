package coordinator

import (
	"context"
	"errors"
	"fmt"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/storage/backup"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// CreateSuccessor is CreateTask for a task that inherits the groups, events and settings of predecessor.
// It copies them, so the two tasks are independent afterwards. It does not inherit audit.
func (c *Coordinator) CreateSuccessor(
	ctx context.Context, body []byte, predecessor *Coordinator, options ...api.CreateOption,
) (_ api.Task, isCreated bool, _ error) {
	propose := func(ctx context.Context, attempt creationAttempt, definition *task.Task, body []byte, hasAudit bool) error {
		return c.proposeSuccessor(ctx, attempt, definition, body, hasAudit, predecessor)
	}
	description, isCreated, err := c.ensureTask(ctx, body, options, propose)
	if err != nil {
		return api.Task{}, false, err
	}
	record := c.Ledger.GetView().Control.Task
	if !isCreated && record.GetPredecessor() != predecessor.TaskName {
		return api.Task{}, false, api.NewProblem(api.CodeTaskConflict,
			"task %q exists, and does not have the groups of task %q; use another task name", c.TaskName, predecessor.TaskName)
	}
	return description, isCreated, markOutcomeUnknown(c.repeatErasures(ctx, predecessor, record.GetPredecessorVersion()))
}

func (c *Coordinator) proposeSuccessor(
	ctx context.Context, attempt creationAttempt, definition *task.Task, body []byte, hasAudit bool, predecessor *Coordinator,
) error {
	former, err := predecessor.readState(ctx)
	if err != nil {
		return err
	}
	// The inherited groups follow from exact client counts, which have no noise.
	if former.Privacy != nil || definition.Privacy != nil {
		return api.NewProblem(api.CodeOperationRejected,
			"a private task can neither inherit groups nor pass them on; create task %q without a predecessor", c.TaskName)
	}
	settings := former.Settings
	// The clients' hyperparameters belong to a model.
	settings.ClientConfig, settings.Ended = definition.ClientConfig, false
	namespace, splitGroups := attempt.retention.ID, predecessor.Epochs.FindSplitClients(ctx, former)
	return backup.Inherit(ctx, c.Ledger, predecessor.Ledger, former, splitGroups, namespace, func(clientCounts map[uint64]uint64) error {
		// A predecessor that was deleted before the copy has no clients either.
		if len(clientCounts) == 0 {
			return api.NewProblem(api.CodeOperationRejected, "task %q has no clients, and so no groups to inherit", predecessor.TaskName)
		}
		for _, group := range former.Pool.ListGroups() {
			if group.Pinned || former.View.GetLabel(group.ID).Name != "" {
				clientCounts[group.ID] = max(clientCounts[group.ID], 1)
			}
		}
		state, events, err := former.NewSuccessor(engine.GetLayout(definition), engine.Values(definition.InitialParameters), clientCounts)
		if err != nil {
			return err
		}
		if hasAudit {
			state.StartAudit()
		}
		plan := c.Capacity.GetPlanOfNewTask(state, catalog.RoundDefinitionBytes(len(body)))
		if err := requireDiskSpace(plan, len(state.Groups)); err != nil {
			return err
		}
		settings.Grouping = state.Pool.GetConfig()
		evidence := fmt.Appendf(nil, `{"predecessor":%q,"group_count":%d}`, predecessor.TaskName, len(clientCounts))
		create, batch, err := c.buildCreateTask(ctx, definition, body, settings, state)
		if err != nil {
			return err
		}
		create.Task.Namespace, create.Task.Predecessor, create.Task.PredecessorVersion = namespace, predecessor.TaskName, state.Version
		create.Catalog.EventCount = former.View.Catalog.EventCount
		create.Catalog.TaskTimeMilliseconds = former.View.Catalog.TaskTimeMilliseconds
		for _, event := range append([]engine.Event{{Type: api.EventInherit, Evidence: evidence}}, events...) {
			create.Events = append(create.Events, &ledgerpb.Event{
				Type: string(event.Type), ByOperator: true, Group: event.Group, Successor: event.Successor,
				Evidence: event.Evidence, UnixMilliseconds: c.Now().UnixMilli(),
			})
		}
		return c.commitCreateTask(ctx, attempt, create, batch)
	})
}

// repeatErasures erases the clients that predecessor erased while they were being copied, when this task could not.
func (c *Coordinator) repeatErasures(ctx context.Context, predecessor *Coordinator, copiedVersion uint64) error {
	view, err := predecessor.readView(ctx)
	if err != nil {
		return err
	}
	snapshot, err := predecessor.Ledger.ReadSnapshot(ctx)
	if err != nil {
		return err
	}
	scanErr := view.ScanClients(snapshot, func(entry *ledgerpb.ClientEntry) bool {
		if entry.Client.ErasedEpoch <= copiedVersion {
			return true
		}
		var copied *ledgerpb.Client
		if copied, err = c.Ledger.GetView().ReadClient(c.Ledger.Replica, entry.Key); err == nil && copied.FormerGroup != 0 {
			err = c.proposeErasure(ctx, entry.Key)
		}
		return err == nil
	})
	return errors.Join(err, scanErr, snapshot.Close())
}

// assignClient returns the outcome of a signature of client.
func assignClient(state *catalog.State, client *ledgerpb.Client, signature []float32) grouping.Outcome {
	return state.Pool.AssignClient(signature, state.View.ResolveFormerGroup(client.FormerGroup))
}

// checkNotEnded refuses a check-in or a new update after an operator has ended the task, and records that for the TaskSet.
func (c *Coordinator) checkNotEnded(state *catalog.State) error {
	c.queue.isEnded.Store(state.Settings.Ended)
	if state.Settings.Ended {
		return api.NewProblem(api.CodeTaskEnded, "an operator has ended task %q; the app must be updated to a current task", c.TaskName)
	}
	return nil
}

// countTransitionGroups uses the last state that this node has decoded, so it needs no quorum.
func (c *Coordinator) countTransitionGroups() (count int) {
	if state := c.Catalog.GetLoaded(); state != nil {
		for _, seed := range state.Pool.ListSeeds() {
			if state.Pool.IsInTransition(seed) {
				count++
			}
		}
	}
	return count
}
