package epoch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/catalog"
	"github.com/acfl/acfl/internal/epoch/epochpb"
	"github.com/acfl/acfl/internal/grouping"
	"github.com/acfl/acfl/internal/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/tensor"
)

// rejectionError is the reason why an intent or an operation is dropped. It does not fail the epoch.
type rejectionError struct{ error }

// editor applies intents and operations to the seeds that the owners advanced.
type editor struct {
	store    *catalog.Store
	reviewer *backgroundReviewer
	sealed   *sealedEpoch
	settings catalog.Settings
	// records has an entry for each seed of pool. Their State and Centroid are brought up to date by finishSeeds.
	records map[uint64]*ledgerpb.Seed
	pool    *grouping.Pool
	batch   catalog.Batch
	publish *ledgerpb.Publish
}

// editCatalog returns the Publish command of the epoch, after replicating the blobs that its events create.
func (d *driver) editCatalog(ctx context.Context, sealed *sealedEpoch, advanced *epochpb.AdvanceSeedsReply, control *ledgerpb.Control) (*ledgerpb.Publish, error) {
	publish := &ledgerpb.Publish{
		Epoch:      sealed.number,
		Generation: control.Generation,
		Seeds:      slices.SortedFunc(slices.Values(advanced.Seeds), compareSeeds),
		NextSeedId: sealed.view.Catalog.NextSeedId,
		Tallies:    advanced.Tallies,
	}
	intents := d.reviewer.collectIntents(ctx)
	// Read after the tallies were made, so that it holds the operation that allowed any discard.
	operations := d.Ledger.GetView().Control.PendingOperations
	if len(intents)+len(operations) == 0 {
		return publish, nil
	}
	seeds, err := d.Catalog.DecodeSeeds(ctx, publish.Seeds)
	if err != nil {
		return nil, err
	}
	advancedPool := grouping.NewPool(sealed.state.Settings.Grouping, seeds)
	e := &editor{
		store: d.Catalog, reviewer: d.reviewer, sealed: sealed, settings: sealed.state.Settings,
		records: map[uint64]*ledgerpb.Seed{}, pool: advancedPool, publish: publish,
	}
	for _, record := range publish.Seeds {
		e.records[record.Id] = record
	}
	// Operations come first, so that a pin or a pause overrides the intents of the same epoch.
	for _, operation := range operations {
		if err := e.applyOperation(ctx, operation); err != nil {
			return nil, err
		}
	}
	if e.settings.ReviewerPaused {
		intents = nil
	}
	for _, intent := range intents {
		if err := e.applyIntent(ctx, intent); errors.As(err, &rejectionError{}) {
			d.Logger.Debug("dropped an intent", "type", intent.Type, "group", intent.Group, "reason", err)
		} else if err != nil {
			return nil, err
		}
	}
	if err := e.finishSeeds(advancedPool); err != nil {
		return nil, err
	}
	return publish, d.Catalog.Replicate(ctx, &e.batch, sealed.number, control.Voters)
}

func compareSeeds(left, right *ledgerpb.Seed) int {
	return cmp.Compare(left.Id, right.Id)
}

func (e *editor) applyIntent(ctx context.Context, intent grouping.Intent) error {
	for _, id := range []uint64{intent.Group, intent.Successor} {
		if seed := e.pool.GetSeed(id); !intent.ByOperator && seed != nil && seed.Pinned {
			return rejectionError{fmt.Errorf("group %d is pinned", id)}
		}
	}
	pool, change, err := e.pool.ApplyIntent(intent, e.publish.NextSeedId, e.sealed.getTaskTime())
	if err != nil {
		return rejectionError{err}
	}
	if change.Successor != 0 {
		if err := e.foldGroup(ctx, change); err != nil {
			return fmt.Errorf("fold group %d into %d: %w", change.Group, change.Successor, err)
		}
	}
	e.replacePool(pool)
	if change.Child != 0 {
		child, parent := e.records[change.Child], e.records[change.Group]
		child.WorkingModel, child.ServedModel, child.ReleasedVersion = parent.WorkingModel, parent.ServedModel, parent.ReleasedVersion
	}
	if change.Type != "" {
		e.publish.Events = append(e.publish.Events, &ledgerpb.Event{
			Type: string(change.Type), ByOperator: intent.ByOperator,
			Group: change.Group, Successor: change.Successor, Child: change.Child, Evidence: change.Evidence,
		})
	}
	return nil
}

// replacePool installs pool, with a record for each new seed and none for a removed one.
func (e *editor) replacePool(pool *grouping.Pool) {
	e.pool = pool
	maps.DeleteFunc(e.records, func(id uint64, _ *ledgerpb.Seed) bool { return pool.GetSeed(id) == nil })
	for _, seed := range pool.ListSeeds() {
		if e.records[seed.ID] == nil {
			e.records[seed.ID] = &ledgerpb.Seed{Id: seed.ID, Spare: seed.Spare, CreatedVersion: e.sealed.number}
			e.publish.NextSeedId = max(e.publish.NextSeedId, seed.ID+1)
		}
	}
}

// foldGroup mixes the working model of a merged or retired group into its successor's. A merge releases the result.
func (e *editor) foldGroup(ctx context.Context, change grouping.Change) error {
	group, successor := e.records[change.Group], e.records[change.Successor]
	groupModel, groupErr := e.store.ReadPendingVector(ctx, &e.batch, group.WorkingModel)
	model, successorErr := e.store.ReadPendingVector(ctx, &e.batch, successor.WorkingModel)
	if err := errors.Join(groupErr, successorErr); err != nil {
		return err
	}
	tensor.Scale(1-change.FoldWeight, model)
	tensor.Axpy(change.FoldWeight, groupModel, model)

	// Retirements of unused initial seeds would evict the checkpoints of real merges.
	if state := e.pool.GetSeed(group.Id).GetState(); change.Type == api.EventMerge || state.Support+state.AbsorbedMass > 0 {
		if err := e.addFoldCheckpoint(group, successor); err != nil {
			return err
		}
	}
	var err error
	successor.WorkingModel, err = e.batch.AddVector(model)
	if change.Type == api.EventMerge {
		successor.ServedModel, successor.ReleasedVersion = successor.WorkingModel, e.sealed.number
	}
	return err
}

// addFoldCheckpoint lets a rollback of successor restore group.
func (e *editor) addFoldCheckpoint(group, successor *ledgerpb.Seed) (err error) {
	// The checkpoint holds the served model, and so none of the unreleased updates.
	seed := e.pool.ClearContributors(group.Id).GetSeed(group.Id)
	merged := &ledgerpb.Seed{Id: group.Id, State: seed.MarshalState(), ServedModel: group.ServedModel}
	merged.Centroid, err = e.batch.AddVector(seed.Centroid)
	addCheckpoint(successor, &ledgerpb.Checkpoint{Version: e.sealed.number, TaskTimeMilliseconds: e.sealed.view.GetSealedTaskTime(), Merged: merged})
	return err
}

// finishSeeds stores the seeds that differ from those of advancedPool, and lists all seeds in the Publish command.
func (e *editor) finishSeeds(advancedPool *grouping.Pool) error {
	for _, seed := range e.pool.ListSeeds() {
		record := e.records[seed.ID]
		record.State = seed.MarshalState()
		if advanced := advancedPool.GetSeed(seed.ID); advanced != nil && slices.Equal(advanced.Centroid, seed.Centroid) {
			continue
		}
		var err error
		if record.Centroid, err = e.batch.AddVector(seed.Centroid); err != nil {
			return fmt.Errorf("centroid of seed %d: %w", seed.ID, err)
		}
	}
	e.publish.Seeds = slices.SortedFunc(maps.Values(e.records), compareSeeds)
	return nil
}
