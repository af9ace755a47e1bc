package epoch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/epoch/capacity"
	"github.com/acfl/acfl/internal/epoch/epochpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// editor passes operations and intents to the engine, and writes the results into the Publish command.
type editor struct {
	// state has the edits that have succeeded.
	state     *engine.State
	findSplit engine.SplitFinder
	names     *nameEditor
	sealed    *sealedEpoch
	settings  catalog.Settings
	publish   *ledgerpb.Publish
	failures  *editFailures
	// diskPlan limits the number of groups.
	diskPlan capacity.Plan
	// resetLearners are the groups whose step has reset their learner.
	resetLearners []uint64
	// groupOperations are those that the engine has carried out.
	groupOperations []*ledgerpb.Operation
}

func newEditor(
	sealed *sealedEpoch, advanced *epochpb.AdvanceSeedsReply, control *ledgerpb.Control, findSplit engine.SplitFinder, failures *editFailures,
) *editor {
	publish := &ledgerpb.Publish{
		Epoch:        sealed.number,
		Generation:   control.GetGeneration(),
		RestartCount: control.GetSealed().GetRestartCount(),
		Seeds: slices.SortedFunc(slices.Values(advanced.Seeds), func(left, right *ledgerpb.Seed) int {
			return cmp.Compare(left.Id, right.Id)
		}),
		NextSeedId: sealed.view.Catalog.NextSeedId,
		Tallies:    advanced.Tallies,
	}
	return &editor{
		findSplit: findSplit, names: newNameEditor(sealed.view), sealed: sealed, settings: sealed.state.Settings,
		publish: publish, failures: failures, resetLearners: advanced.ResetLearners,
	}
}

// editCatalog completes the Publish command of e, and replicates the blobs that its events create.
func (d *driver) editCatalog(ctx context.Context, e *editor, view *ledger.View) (err error) {
	defer syncutil.RecoverPanic(&err)
	if err := e.addResetEvents(); err != nil {
		return err
	}
	e.addRecoveryEvents()
	sealed := e.sealed
	e.diskPlan = d.Capacity.LoadPlan(ctx, sealed.state)
	var intents []grouping.Intent
	var operations []*ledgerpb.Operation
	if len(sealed.discards) > 0 {
		e.addDiscardOutcomes()
	} else {
		intents = d.dropPrematureFolds(sealed.view, d.reviewer.collectIntents(ctx))
		operations = listReadyOperations(d.Ledger.GetView())
	}
	if len(intents)+len(operations)+len(sealed.erasedClients)+len(sealed.state.ResetSeedIDs) == 0 {
		return nil
	}
	decoded, err := d.Catalog.DecodeSeeds(ctx, e.publish.Seeds, sealed.state.Task.SignatureSize)
	if err != nil {
		return err
	}
	d.estimateCentroids(ctx, sealed.state, decoded.Seeds)
	stepped := sealed.plan.BuildState(decoded.Seeds, decoded.Groups)
	eraser := engine.NewEditor(stepped)
	eraser.EraseClient(sealed.erasedClients...)
	e.state = eraser.GetState()
	for _, operation := range operations {
		if err := e.applyOperation(ctx, operation); err != nil {
			return err
		}
	}
	if !e.settings.ReviewerPaused {
		if err := e.applyIntents(ctx, d.reviewer.reviewedPool, intents); err != nil {
			d.Logger.Warn("dropped intents that cannot be carried out", "epoch", sealed.number, "error", err)
		}
	}
	return e.encodeSeeds(ctx, stepped, func(batch *catalog.Batch) error {
		return d.Catalog.Replicate(ctx, batch, view.GetNextStamp(), view.Control.Voters)
	})
}

// recordProposalFailure blames the operations only if the ledger has refused the content of the Publish command.
// Neither a timeout nor a new membership generation or a restart is their fault.
func (e *editor) recordProposalFailure(cause error, control *ledgerpb.Control) {
	if errors.Is(cause, ledger.ErrRejected) && control.Generation == e.publish.Generation &&
		control.Sealed.GetRestartCount() == e.publish.RestartCount {
		e.failures.recordCause(cause, e.groupOperations...)
	}
}

// computeEdit returns the result of edit, which it rejects if the catalog cannot store it. e.state is unchanged.
func (e *editor) computeEdit(edit func(*engine.Editor) ([]engine.Event, error)) (_ *engine.State, _ []engine.Event, err error) {
	defer syncutil.RecoverPanic(&err)
	draft := engine.NewEditor(e.state)
	events, err := edit(draft)
	if err != nil {
		return nil, nil, err
	}
	edited := draft.GetState()
	if len(edited.Groups) > len(e.state.Groups) {
		if err := e.diskPlan.CheckGroupCount(len(edited.Groups)); err != nil {
			return nil, nil, engine.RejectionError{Reason: err}
		}
	}
	for _, seed := range edited.Pool.ListSeeds() {
		if group := edited.Groups[seed.ID]; group != e.state.Groups[seed.ID] || seed != e.state.Pool.GetSeed(seed.ID) {
			if err := catalog.CheckFinite(seed, group); err != nil {
				return nil, nil, engine.RejectionError{Reason: fmt.Errorf("the result cannot be stored: %w", err)}
			}
		}
	}
	return edited, events, nil
}

// applyIntents carries out all intents but those that fail, whose errors it returns.
func (e *editor) applyIntents(ctx context.Context, reviewed *grouping.Pool, intents []grouping.Intent) (failures error) {
	// The engine needs the intents of one review in one call.
	computePrefix := func(count int) (*engine.State, []engine.Event, error) {
		return e.computeEdit(func(draft *engine.Editor) ([]engine.Event, error) {
			return draft.ApplyIntents(ctx, reviewed, intents[:count])
		})
	}
	for len(intents) > 0 && ctx.Err() == nil {
		edited, events, err := computePrefix(len(intents))
		if err == nil {
			e.state = edited
			e.addEvents(events...)
			break
		}
		failedIndex := sort.Search(len(intents)-1, func(index int) bool {
			_, _, err := computePrefix(index + 1)
			return err != nil
		})
		failures = errors.Join(failures, fmt.Errorf("%s of group %d: %w", intents[failedIndex].Type, intents[failedIndex].Group, err))
		intents = slices.Concat(intents[:failedIndex], intents[failedIndex+1:])
	}
	return failures
}

func (e *editor) addEvents(events ...engine.Event) {
	for _, event := range events {
		e.publish.Events = append(e.publish.Events, &ledgerpb.Event{
			Type: string(event.Type), ByOperator: event.ByOperator,
			Group: event.Group, Successor: event.Successor, Child: event.Child, Evidence: event.Evidence,
		})
		e.publish.Events = append(e.publish.Events, e.names.transferName(event)...)
	}
}

// encodeSeeds replaces the seeds of the Publish command, which are those of stepped, with the edited ones.
// It passes their new blobs to replicate in batches, since an erasure can rewrite the buffer of every group.
func (e *editor) encodeSeeds(ctx context.Context, stepped *engine.State, replicate func(*catalog.Batch) error) error {
	edited, unchangedCentroids := e.state, map[uint64][]byte{}
	bases := map[uint64][]*ledgerpb.Base{}
	for _, record := range e.publish.Seeds {
		bases[record.Id] = record.Bases
		if seed := edited.Pool.GetSeed(record.Id); seed != nil && !slices.Contains(e.sealed.state.ResetSeedIDs, seed.ID) &&
			slices.Equal(seed.Centroid, stepped.Pool.GetSeed(record.Id).Centroid) {
			unchangedCentroids[record.Id] = record.Centroid
		}
	}
	e.publish.Seeds, e.publish.NextSeedId = nil, edited.NextSeedID
	batch := &catalog.Batch{}
	for _, seed := range edited.Pool.ListSeeds() {
		record, err := batch.AddSeed(ctx, seed, edited.Groups[seed.ID], unchangedCentroids[seed.ID])
		if err == nil && batch.IsFull() {
			err, batch = replicate(batch), &catalog.Batch{}
		}
		if err != nil {
			return err
		}
		record.Bases = bases[seed.ID]
		e.publish.Seeds = append(e.publish.Seeds, record)
	}
	return replicate(batch)
}

// maxFoldBytes bounds the models of the merges and retirements of one epoch, each of which mixes two candidates on the leader.
// The dozens of merges of a new task would otherwise stall one epoch. A split only shares its parent's vectors.
const maxFoldBytes = 128 << 20

// getFoldLimit returns how many merges and retirements one review may propose. One epoch carries them all out.
func getFoldLimit(state *catalog.State) int {
	return max(1, maxFoldBytes/(4*state.Layout.ParameterCount))
}

func isFold(intent grouping.Intent) bool {
	return intent.Type == api.EventMerge || intent.Type == api.EventRetire
}
