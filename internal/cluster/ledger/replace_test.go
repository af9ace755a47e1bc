package ledger

import (
	"math"
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

const replacementID, replacedVersion = 7, 1000

func (h *harness) beginReplacement() {
	retention := &ledgerpb.Retention{Id: replacementID, Replacement: true}
	h.expectApplied(&ledgerpb.Command{Kind: &ledgerpb.Command_AddRetention{AddRetention: retention}})
}

// buildReplacement restores the groups of a new harness.
func (h *harness) buildReplacement() *ledgerpb.Command {
	view, seeds := h.GetView(), []*ledgerpb.Seed{{Id: 1}, {Id: 2}, {Id: 3}, {Id: 5, Spare: true}}
	return &ledgerpb.Command{Kind: &ledgerpb.Command_ReplaceTask{ReplaceTask: &ledgerpb.ReplaceTask{
		Generation: view.Control.Generation, RetentionId: replacementID, Event: &ledgerpb.Event{Type: "restore"},
		Catalog: &ledgerpb.Catalog{Version: replacedVersion, NextSeedId: 6, EventCount: view.Catalog.EventCount, Seeds: seeds},
	}}}
}

func TestReplacementDropsUnpublishedUpdatesAndFencesEarlierCommands(t *testing.T) {
	h := newHarness(t)
	h.expectDecision(h.buildAccept("sealed", 1, "body", 1), Accepted)
	h.expectApplied(h.buildSeal())
	h.expectDecision(h.buildAccept("open", 1, "body", 2), Accepted)
	h.beginReplacement()
	publish, delayed, replacement := h.buildPublish(), h.buildAccept("delayed", 1, "body", 1), h.buildReplacement()
	h.expectApplied(replacement)

	h.expectRejected(replacement)
	h.expectRejected(wrapPublish(publish))
	h.expectDecision(delayed, Fenced)
	// The ingress repeats a fenced attempt with a new stamp.
	delayed.Update.Stamp = h.GetView().GetOpenEpoch()
	h.expectDecision(delayed, Fenced)
	h.expectDecision(h.buildAccept("sealed", 1, "body", 1), Duplicate)
	h.expectDecision(h.buildAccept("open", 1, "body", 2), Duplicate)
	for _, prefix := range []byte{updateBatchPrefix, reportPrefix} {
		for key := range h.dumpStore() {
			require.True(t, key[0] != prefix, "the store keeps the record %q of a dropped epoch", key)
		}
	}
	h.expectDecision(h.buildAccept("delayed", 1, "body", 1), Accepted)
	h.runEpoch()
	expected := Counters{Accepted: 3, Applied: 1, Discarded: 2, Clients: 3}
	require.True(t, h.GetView().Counters == expected, "the counters are %+v, expected %+v", h.GetView().Counters, expected)
}

func TestClientIsNewOnceAfterAReplacementHasRemovedAllItsUpdates(t *testing.T) {
	for _, formatVersion := range []uint32{BaseFormatVersion, FormatVersion} {
		h := newHarnessWithFormat(t, formatVersion)
		sendUpdate := func(clientID string, sequence uint64) *ledgerpb.Update {
			accept := h.buildAccept(clientID, sequence, "body", 1)
			if sequence == 1 {
				writeClient(h.store, h.GetView().getNamespace(), accept.Update.Client, &ledgerpb.Client{FormerGroup: 2})
			}
			h.expectDecision(accept, Accepted)
			var last *ledgerpb.Update
			require.NoError(t, ScanUnpublishedUpdates(h.store, func(_ uint64, update *ledgerpb.Update) { last = update }))
			h.runEpoch()
			return last
		}
		sendUpdate("earlier", 1)
		sendUpdate("later", 1)
		sendUpdate("earlier", 2)
		sendUpdate("later", 2)
		// The backups are from after update 1, from after update 4, of another task, and from after update 1 again.
		for step, test := range []struct {
			uncountedAfter uint64
			isLaterNew     bool
		}{{1, true}, {4, false}, {0, false}, {1, true}} {
			h.beginReplacement()
			replacement := h.buildReplacement()
			replace := replacement.GetReplaceTask()
			replace.AcceptedUpdateCount, replace.Catalog.Version = test.uncountedAfter, uint64(step+1)*replacedVersion
			replace.Catalog.Seeds[3].Id, replace.Catalog.NextSeedId = uint64(5+step), uint64(6+step)
			if test.uncountedAfter > 0 {
				replace.UncountedRanges = []*ledgerpb.IndexRange{{After: test.uncountedAfter, Last: math.MaxUint64}}
			}
			h.expectApplied(replacement)
			for index, clientID := range []string{"earlier", "later", "earlier", "later"} {
				update, isNew := sendUpdate(clientID, uint64(3+4*step+index)), index == 1 && test.isLaterNew && formatVersion == FormatVersion
				require.True(t, (update.FormerGroup == 2) == isNew && (update.GetGapSeconds() == math.MaxUint32) == isNew,
					"format %d, backup %d: update %d is %v, expected a first update: %t", formatVersion, step, index, update, isNew)
			}
		}
		require.True(t, h.GetView().Counters.Clients == 2, "the counters are %+v, expected 2 clients", h.GetView().Counters)
	}
}

func TestClientFromBeforeFormat6IsNewOnlyIfTheGroupsCountNoUpdate(t *testing.T) {
	for uncountedAfter, isNew := range map[uint64]bool{0: true, 1: false} {
		view := &View{Control: &ledgerpb.Control{Task: &ledgerpb.Task{UncountedRanges: []*ledgerpb.IndexRange{{After: uncountedAfter, Last: 9}}}}}
		require.True(t, view.isClientUncounted(&ledgerpb.Client{Index: 5}) == isNew,
			"with the updates after %d uncounted, the client is expected to be new: %t", uncountedAfter, isNew)
	}
}

func TestReplacementIsRejectedUnlessItAccountsForEveryErasure(t *testing.T) {
	h := newHarness(t)
	h.beginReplacement()
	replacement := h.buildReplacement()
	h.expectApplied(wrapClientChange("1", "a", ledgerpb.ChangeClient_ACTION_ERASE))
	h.expectRejected(replacement)
	replacement.GetReplaceTask().ErasureCount = 1
	h.expectApplied(replacement)
}

// Abandoning a replacement also settles the stamp of the sealed epoch, whose blobs may then be collected.
func TestAbandonedReplacementFencesEarlierPublish(t *testing.T) {
	h := newHarness(t)
	h.expectApplied(h.buildSeal())
	stamp, publish := h.GetView().GetNextStamp(), h.buildPublish()
	h.beginReplacement()
	h.expectApplied(buildDeleteRetention(replacementID))
	require.True(t, h.GetView().GetSettledStamp() >= stamp, "stamp %d is not settled", stamp)
	h.expectRejected(wrapPublish(publish))
}

func TestBackupAddsOnlyABlockThatFollowsTheLastUnblock(t *testing.T) {
	for _, formatVersion := range []uint32{BaseFormatVersion, FormatVersion} {
		view := &View{Control: &ledgerpb.Control{FormatVersion: formatVersion}}
		for _, blockTime := range []int64{0, 10, 20, 30} {
			live := &ledgerpb.Client{BlockChangeUnixMilliseconds: 20, UnblockCount: 1}
			view.MergeClient(live, &ledgerpb.Client{Blocked: true, BlockChangeUnixMilliseconds: blockTime})
			require.True(t, live.Blocked == (blockTime == 30 && formatVersion == FormatVersion),
				"in format %d, a block at %d gives the record %v", formatVersion, blockTime, live)
		}
	}
}
