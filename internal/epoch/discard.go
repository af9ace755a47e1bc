package epoch

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// A discard names the blobs that no voter could supply. The epoch that carries it out is planned from the state without
// them, and has no other operation and no intent. Pending discards leave the ledger only with a publication,
// so within an epoch their number identifies them, and the leader's requests make all nodes use the same ones.

// listDiscards returns the pending discards of view, oldest first.
func listDiscards(view *ledger.View) []*ledgerpb.Operation {
	return slices.DeleteFunc(slices.Clone(view.Control.PendingOperations), func(operation *ledgerpb.Operation) bool {
		return !isDiscard(operation)
	})
}

func isDiscard(operation *ledgerpb.Operation) bool { return operation.DiscardEpoch != 0 }

func countDiscards(view *ledger.View) uint64 { return uint64(len(listDiscards(view))) }

// loadBaseState returns the state from which the epoch after view starts, if it has discards.
func (r *Runner) loadBaseState(ctx context.Context, view *ledger.View, discards []*ledgerpb.Operation) (*catalog.State, error) {
	var lostDigests [][]byte
	for _, discard := range discards {
		lostDigests = append(lostDigests, discard.LostBlobs...)
	}
	if len(lostDigests) == 0 {
		return r.Catalog.Load(ctx, view)
	}
	return r.Catalog.LoadRecovered(ctx, view, lostDigests)
}

func (e *sealedEpoch) countDiscards() uint64 { return uint64(len(e.discards)) }

// isDiscardAllowed reports whether the epoch may drop those of its own updates that cannot be applied.
func (e *sealedEpoch) isDiscardAllowed() bool {
	return slices.ContainsFunc(e.discards, func(discard *ledgerpb.Operation) bool { return discard.DiscardEpoch == e.number })
}

// addRecoveryEvents adds an event for each group that has lost a unit. It precedes the edits, which can end those groups.
func (e *editor) addRecoveryEvents() {
	recoveries := e.sealed.state.Recoveries
	for _, id := range slices.Sorted(maps.Keys(recoveries)) {
		e.addEvents(recoveries[id].NewEvent(id, true))
	}
	for _, id := range slices.Sorted(slices.Values(e.resetLearners)) {
		e.addEvents(engine.Recovery{Units: []engine.Unit{engine.UnitLearner}}.NewEvent(id, false))
	}
}

// addDiscardOutcomes gives the epoch's discards one event, or rejects them if nothing was lost.
func (e *editor) addDiscardOutcomes() {
	var discardedCount, eventSequence uint64
	for _, tally := range e.publish.Tallies {
		discardedCount += tally.DiscardedCount
	}
	if state := e.sealed.state; discardedCount > 0 || state.HasLostBase || len(state.Recoveries)+len(state.ResetSeedIDs) > 0 {
		evidence := fmt.Appendf(nil, `{"discarded_update_count":%d}`, discardedCount)
		e.addEvents(engine.Event{Type: api.EventDiscard, ByOperator: true, Evidence: evidence})
		eventSequence = e.sealed.view.Catalog.EventCount + uint64(len(e.publish.Events))
	}
	for _, discard := range e.sealed.discards {
		outcome := &ledgerpb.Outcome{OperationId: discard.Id, EventSequence: eventSequence}
		if eventSequence == 0 {
			outcome.Rejection = fmt.Sprintf("epoch %d is not stalled by unrecoverable updates, and no blob is lost", discard.DiscardEpoch)
		}
		e.publish.Outcomes = append(e.publish.Outcomes, outcome)
	}
}
