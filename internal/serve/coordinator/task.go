package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/metric"
	"github.com/acfl/acfl/internal/learn/privacy"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// minReplicatedBytesPerSecond extends the timeout for a large task, which this node sends to every voter.
const minReplicatedBytesPerSecond = 2 << 20

// GetTask describes the coordinator's task.
func (c *Coordinator) GetTask(ctx context.Context) (api.Task, error) {
	state, err := c.readState(ctx)
	if err != nil {
		return api.Task{}, err
	}
	return api.Task{
		TaskID:         state.Task.ID,
		Tensors:        state.Task.Tensors,
		ParameterCount: state.Task.ParameterCount,
		SignatureSize:  state.Task.SignatureSize,
		Limits: api.Limits{
			MaxUpdateBytes:        state.Task.MaxUpdateBytes,
			MaxAbsoluteValue:      task.MaxAbsoluteValue,
			TicketLifetimeSeconds: c.TicketLifetime.Seconds(),
		},
		NeedsLocalStatistics: state.Task.NeedsLocalStatistics,
		ClientConfig:         state.Settings.ClientConfig,
		SettingsVersion:      state.View.Catalog.SettingsVersion,
		Privacy:              state.Task.Privacy,
		Metrics:              metric.ListNames(state.Settings.Metrics),
		Format:               state.Task.Format,
		Graph:                state.Task.GraphFile,
	}, nil
}

// CreateTask creates the task that body defines, unless the cluster already has that one.
func (c *Coordinator) CreateTask(ctx context.Context, body []byte, options ...api.CreateOption) (_ api.Task, isCreated bool, _ error) {
	return c.ensureTask(ctx, body, options, c.proposeTask)
}

// taskProposer makes one attempt to create a task.
type taskProposer func(ctx context.Context, attempt creationAttempt, definition *task.Task, body []byte, hasAudit bool) error

func (c *Coordinator) ensureTask(
	ctx context.Context, body []byte, options []api.CreateOption, proposeTask taskProposer,
) (_ api.Task, isCreated bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout+time.Duration(len(body)/minReplicatedBytesPerSecond)*time.Second)
	defer cancel()
	definition, body, err := task.ParseNew(body)
	if err != nil {
		return api.Task{}, false, err
	}
	hasAudit := slices.Contains(options, api.WithAudit)
	for {
		view, err := c.readView(ctx)
		if err != nil {
			return api.Task{}, false, err
		}
		if existing := view.Control.Task; existing != nil {
			if existingID := catalog.GetDefinitionID(existing); !definition.MatchesID(existingID) {
				return api.Task{}, false, api.NewProblem(api.CodeTaskConflict,
					"task %q has the definition %s, and the body has %s; another model needs another task name",
					c.TaskName, existingID, definition.ID)
			}
			if settings, err := catalog.ReadSettings(view); err == nil && hasAudit && !settings.Audit {
				return api.Task{}, false, api.NewProblem(api.CodeTaskConflict,
					"task %q exists without audit, which only a new task can have", c.TaskName)
			}
			description, err := c.GetTask(ctx)
			return description, false, err
		}
		err = c.attemptCreation(ctx, view, func(attempt creationAttempt) error {
			return proposeTask(ctx, attempt, definition, body, hasAudit)
		})
		if err == nil {
			description, err := c.GetTask(ctx)
			return description, true, markOutcomeUnknown(err)
		}
		if !errors.Is(err, ledger.ErrRejected) {
			return api.Task{}, false, err
		}
	}
}

func (c *Coordinator) proposeTask(ctx context.Context, attempt creationAttempt, definition *task.Task, body []byte, hasAudit bool) error {
	settings := catalog.Settings{ClientConfig: definition.ClientConfig, Grouping: c.Grouping}
	newState := func(config grouping.Config) *engine.State {
		state := engine.NewState(config, engine.GetLayout(definition), engine.Values(definition.InitialParameters), rand.Uint64())
		if definition.Privacy != nil {
			state.Privacy = privacy.NewMechanism(*definition.Privacy)
		}
		if hasAudit {
			state.StartAudit()
		}
		return state
	}
	state := newState(c.Grouping)
	plan := c.Capacity.GetPlanOfNewTask(state, catalog.RoundDefinitionBytes(len(body)))
	if err := requireDiskSpace(plan, 1); err != nil {
		return err
	}
	// The seeds need not outnumber the communities, so a task starts with as many as fit.
	if maxCount := plan.CountMaxGroups(); maxCount < len(state.Groups) {
		settings.Grouping.InitialSeeds = maxCount
		state = newState(settings.Grouping)
	}
	create, batch, err := c.buildCreateTask(ctx, definition, body, settings, state)
	if err != nil {
		return err
	}
	return c.commitCreateTask(ctx, attempt, create, batch)
}

// buildCreateTask returns the command that installs state, and its blobs.
func (c *Coordinator) buildCreateTask(
	ctx context.Context, definition *task.Task, body []byte, settings catalog.Settings, state *engine.State,
) (*ledgerpb.CreateTask, *catalog.Batch, error) {
	encodedSettings, err := settings.Encode()
	if err != nil {
		return nil, nil, api.NewProblem(api.CodeInvalidSettings, "%v", err)
	}
	batch := &catalog.Batch{}
	initial := &ledgerpb.Catalog{
		Version: state.Version, Settings: encodedSettings, SettingsVersion: state.Version, NextSeedId: state.NextSeedID,
	}
	for _, seed := range state.Pool.ListSeeds() {
		record, err := batch.AddSeed(ctx, seed, state.Groups[seed.ID], nil)
		if err != nil {
			return nil, nil, err
		}
		initial.Seeds = append(initial.Seeds, record)
	}
	create := &ledgerpb.CreateTask{Task: batch.AddTask(definition.ID, body), Catalog: initial}
	if definition.Privacy != nil {
		create.Task.Windows = &ledgerpb.Windows{
			DurationMilliseconds:    privacy.NewMechanism(*definition.Privacy).DurationMilliseconds,
			CountedUnixMilliseconds: c.Now().UnixMilli(),
		}
	}
	if c.Ledger.GetView().HasFormat6() {
		create.Task.OriginId = strconv.FormatUint(rand.Uint64(), 16)
		// Release 0.4.0 takes the ID of a default task from its definition.
		catalog.AssignRandomID(create.Task)
	}
	catalog.BindTask(create.Task, c.TaskName)
	return create, batch, nil
}

func (c *Coordinator) commitCreateTask(
	ctx context.Context, attempt creationAttempt, create *ledgerpb.CreateTask, batch *catalog.Batch,
) error {
	// A node that rejoins before the task exists does not fetch its blobs.
	membershipIndex := c.Ledger.Replica.GetMembershipIndex()
	create.Generation, create.Stamp = attempt.view.Control.Generation, attempt.retention.Stamp
	if err := c.Catalog.Replicate(ctx, batch, create.Stamp, attempt.view.Control.Voters); err != nil {
		return err
	}
	_, err := c.Ledger.ProposeInMembership(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_CreateTask{CreateTask: create}}, membershipIndex)
	return err
}

// GetSettings returns the task's settings.
func (c *Coordinator) GetSettings(ctx context.Context) (api.Settings, error) {
	state, err := c.readState(ctx)
	if err != nil {
		return api.Settings{}, err
	}
	groupingSettings, err := json.Marshal(state.Settings.Grouping)
	eligibility := []string{}
	for _, comparison := range state.Settings.Eligibility {
		eligibility = append(eligibility, comparison.String())
	}
	return api.Settings{
		Pacing: state.Settings.Pacing, Eligibility: eligibility, Metrics: append([]api.MetricDefinition{}, state.Settings.Metrics...),
		TrafficShare: state.Settings.GetTrafficShare(), TrafficOffset: state.Settings.TrafficOffset,
		ClientConfig: state.Settings.ClientConfig, ReviewerPaused: state.Settings.ReviewerPaused, Grouping: groupingSettings,
		Quota: state.Settings.Quota, Ended: state.Settings.Ended, Audit: state.Settings.Audit,
	}, err
}
