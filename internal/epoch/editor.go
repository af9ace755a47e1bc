package epoch

import (
	"cmp"
	"context"
	"slices"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/epoch/epochpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// editor passes operations and intents to the engine, and writes the results into the Publish command.
type editor struct {
	engine    *engine.Editor
	findSplit engine.SplitFinder
	names     *nameEditor
	sealed    *sealedEpoch
	settings  catalog.Settings
	publish   *ledgerpb.Publish
}

// editCatalog returns the Publish command of the epoch, after replicating the blobs that its events create.
func (d *driver) editCatalog(ctx context.Context, sealed *sealedEpoch, advanced *epochpb.AdvanceSeedsReply, control *ledgerpb.Control) (*ledgerpb.Publish, error) {
	publish := &ledgerpb.Publish{
		Epoch:      sealed.number,
		Generation: control.Generation,
		Seeds:      slices.SortedFunc(slices.Values(advanced.Seeds), func(left, right *ledgerpb.Seed) int { return cmp.Compare(left.Id, right.Id) }),
		NextSeedId: sealed.view.Catalog.NextSeedId,
		Tallies:    advanced.Tallies,
	}
	intents, _ := splitIntents(d.reviewer.collectIntents(ctx), sealed.getModelEditLimit())
	// Read after the tallies were made, so that it holds the operation that allowed any discard.
	operations := d.Ledger.GetView().Control.PendingOperations
	if len(intents)+len(operations)+len(sealed.erasedClients) == 0 {
		return publish, nil
	}
	seeds, groups, err := d.Catalog.DecodeSeeds(ctx, publish.Seeds)
	if err != nil {
		return nil, err
	}
	stepped := sealed.plan.BuildState(seeds, groups)
	e := &editor{engine: engine.NewEditor(stepped), findSplit: d.reviewer.forceSplit, sealed: sealed, settings: sealed.state.Settings, publish: publish}
	e.names = newNameEditor(sealed.view)
	for _, client := range sealed.erasedClients {
		e.engine.EraseClient(client)
	}
	for _, operation := range operations {
		if err := e.applyOperation(ctx, operation); err != nil {
			return nil, err
		}
	}
	if !e.settings.ReviewerPaused {
		events, err := e.engine.ApplyIntents(ctx, d.reviewer.reviewedPool, intents)
		if err != nil {
			return nil, err
		}
		e.addEvents(events...)
	}
	batch, err := e.encodeSeeds(stepped)
	if err != nil {
		return nil, err
	}
	if err := d.Catalog.Replicate(ctx, batch, sealed.number, control.Voters); err != nil {
		// No space or time is reserved for the intents, so they must not hold back the updates. A later review repeats them.
		d.reviewer.intents = nil
		return nil, err
	}
	return publish, nil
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

// encodeSeeds replaces the seeds of the Publish command, which are those of stepped, with the edited ones. It returns their new blobs.
func (e *editor) encodeSeeds(stepped *engine.State) (*catalog.Batch, error) {
	edited, unchangedCentroids := e.engine.GetState(), map[uint64][]byte{}
	for _, record := range e.publish.Seeds {
		if seed := edited.Pool.GetSeed(record.Id); seed != nil && slices.Equal(seed.Centroid, stepped.Pool.GetSeed(record.Id).Centroid) {
			unchangedCentroids[record.Id] = record.Centroid
		}
	}
	e.publish.Seeds, e.publish.NextSeedId = nil, edited.NextSeedID
	batch := &catalog.Batch{}
	for _, seed := range edited.Pool.ListSeeds() {
		record, err := batch.AddSeed(seed, edited.Groups[seed.ID], unchangedCentroids[seed.ID])
		if err != nil {
			return nil, err
		}
		e.publish.Seeds = append(e.publish.Seeds, record)
	}
	return batch, nil
}
