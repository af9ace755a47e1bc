package ledger

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

func (h *harness) buildHoldingSeal(heldGroups ...uint64) *ledgerpb.Command {
	seal := h.buildSeal()
	seal.GetSeal().HeldGroups = heldGroups
	return seal
}

// holdModel follows each accepted update of a harness until its publication.
type holdModel struct {
	*harness
	// unpublished is keyed by attempt.
	unpublished map[string]modelUpdate
}

type modelUpdate struct {
	client       string
	epoch, group uint64
}

func (m holdModel) sealEpoch(t *rapid.T) {
	var requested []uint64
	for _, seed := range m.GetView().Catalog.Seeds {
		if rapid.Bool().Draw(t, "is held") {
			requested = append(requested, seed.Id)
		}
	}
	m.expectApplied(m.buildHoldingSeal(requested...))
	view, isSealed := m.GetView(), map[string]bool{}
	for _, update := range view.SealedUpdates {
		_, isUnpublished := m.unpublished[string(update.Attempt)]
		require.True(t, isUnpublished && !isSealed[string(update.Attempt)], "update %s is sealed twice", update.Attempt)
		isSealed[string(update.Attempt)] = true
	}
	hasErasure, hasHeldUpdate := map[uint64]bool{}, map[string]bool{}
	for attempt, update := range m.unpublished {
		group := view.ResolveGroup(update.group).Id
		hasErasure[group] = hasErasure[group] || view.ListErasedClients()[update.client]
		hasHeldUpdate[update.client] = hasHeldUpdate[update.client] || !isSealed[attempt]
	}
	for attempt, update := range m.unpublished {
		group := view.ResolveGroup(update.group).Id
		isHeld := slices.Contains(requested, group) && (view.HasFormat6() || !hasErasure[group])
		require.True(t, isSealed[attempt] == !isHeld && view.IsHeld(group) == isHeld,
			"update %+v is sealed: %v, with %v held", update, isSealed[attempt], requested)
	}
	for index, erasure := range view.Control.PendingErasures {
		isErasureSealed := index < len(view.ListSealedErasures())
		require.True(t, isErasureSealed == (erasure.Epoch < view.GetOpenEpoch()) && isErasureSealed != hasHeldUpdate[string(erasure.Client)],
			"erasure %d is %v, and the clients with held updates are %v", index, erasure, hasHeldUpdate)
		client := require.Value(view.ReadClient(m.store, erasure.Client))
		require.True(t, client.ErasedEpoch == erasure.Epoch, "erasure %v has the client record %v", erasure, client)
	}
}

func (m holdModel) advanceEpoch(t *rapid.T) {
	if m.GetView().Control.Sealed == nil {
		m.sealEpoch(t)
		return
	}
	for _, update := range m.GetView().SealedUpdates {
		delete(m.unpublished, string(update.Attempt))
	}
	advanceRandomEpoch(t, m.harness)
}

func (m holdModel) checkView(t *rapid.T) {
	view, stored := m.GetView(), map[string]modelUpdate{}
	appliedEpoch := view.Catalog.Version
	require.NoError(t, ScanUnpublishedUpdates(m.store, func(epoch uint64, update *ledgerpb.Update) {
		stored[string(update.Attempt)], appliedEpoch = modelUpdate{string(update.Client), epoch, update.Group}, min(appliedEpoch, epoch-1)
	}))
	require.True(t, maps.Equal(stored, m.unpublished), "the ledger stores %v, expected %v", stored, m.unpublished)
	require.True(t, view.GetAppliedEpoch() == appliedEpoch, "the applied epoch is %d, expected %d", view.GetAppliedEpoch(), appliedEpoch)
	for _, seed := range view.Catalog.Seeds {
		var heldCount uint64
		for _, update := range m.unpublished {
			if update.epoch <= view.Catalog.Version && view.ResolveGroup(update.group) == seed {
				heldCount++
				require.True(t, seed.FirstHeldEpoch <= update.epoch, "seed %v omits the held update %+v", seed, update)
			}
		}
		require.True(t, seed.HeldUpdateCount == heldCount && (heldCount == 0) == (seed.FirstHeldEpoch == 0),
			"seed %v has %d held updates", seed, heldCount)
	}
	for _, backup := range view.Control.Retentions {
		isComplete := backup.Epoch != 0 && appliedEpoch >= backup.Epoch
		require.True(t, isComplete == (backup.Counters != nil), "backup %v is at the applied epoch %d", backup, appliedEpoch)
	}
	loaded := New()
	require.NoError(t, loaded.Load(m.store))
	require.True(t, slices.EqualFunc(loaded.view.SealedUpdates, view.SealedUpdates, isEqual) &&
		slices.EqualFunc(loaded.view.UnsealedBatches, view.UnsealedBatches, isEqual),
		"a reload changes the unpublished updates or their order")
}

func isEqual[Message proto.Message](left, right Message) bool { return proto.Equal(left, right) }

// Whatever the seals hold, and whichever groups merge meanwhile, each accepted update is stored until exactly one epoch publishes it.
// A backup changes no seal.
func TestHeldUpdateIsPublishedExactlyOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		formatVersion := rapid.Uint32Range(BaseFormatVersion, FormatVersion).Draw(t, "format version")
		m, client := holdModel{newHarnessWithFormat(t, formatVersion), map[string]modelUpdate{}}, rapid.SampledFrom([]string{"a", "b", "c", "d"})
		t.Repeat(map[string]func(*rapid.T){
			"accept": func(t *rapid.T) {
				accept := m.buildAccept(client.Draw(t, "client"), uint64(len(m.log)), "body", rapid.Uint64Range(1, 3).Draw(t, "group"))
				receipt := m.expectDecision(accept, Accepted)
				m.unpublished[string(accept.Update.Attempt)] = modelUpdate{string(accept.Update.Client), receipt.Epoch, receipt.Group}
			},
			"erase": func(t *rapid.T) {
				m.expectApplied(wrapClientChange(fmt.Sprint(len(m.log)), client.Draw(t, "client"), ledgerpb.ChangeClient_ACTION_ERASE))
			},
			"begin or end a backup": func(t *rapid.T) {
				retention := &ledgerpb.Retention{Id: rapid.Uint32Range(1, MaxBackupCount).Draw(t, "id"), Backup: true}
				command := &ledgerpb.Command{Kind: &ledgerpb.Command_AddRetention{AddRetention: retention}}
				if rapid.IntRange(0, 3).Draw(t, "choice") == 0 {
					command.Kind = &ledgerpb.Command_DeleteRetention{DeleteRetention: retention}
				}
				m.expectApplied(command)
			},
			"advance epoch": m.advanceEpoch,
			"reload":        func(*rapid.T) { require.NoError(t, m.Load(m.store)) },
			"":              m.checkView,
		})
	})
}

func TestFlushRequestsSealsUntilItsUpdatesArePublished(t *testing.T) {
	h := newHarness(t)
	h.expectDecision(h.buildAccept("a", 1, "body", 1), Accepted)
	h.expectApplied(&ledgerpb.Command{Kind: &ledgerpb.Command_RequestSeal{RequestSeal: &ledgerpb.SealRequest{Epoch: 1}}})
	for _, heldGroup := range []uint64{1, 1, 2} {
		h.expectApplied(h.buildHoldingSeal(heldGroup))
		h.expectApplied(wrapPublish(h.buildPublish()))
		_, isRequested := h.GetView().GetRequestedMilliseconds()
		require.True(t, isRequested == (heldGroup == 1),
			"after a seal that holds group %d, the control record is %v", heldGroup, h.GetView().Control)
	}
}

func TestPrivateTaskHoldsNoUpdateBeyondItsWindowOrAnExclusiveOperation(t *testing.T) {
	h := newEmptyHarness(t)
	task := &ledgerpb.Task{Id: "task", Windows: &ledgerpb.Windows{DurationMilliseconds: 2000}}
	create := &ledgerpb.CreateTask{Generation: 1, Task: task, Catalog: &ledgerpb.Catalog{Seeds: []*ledgerpb.Seed{{Id: 1}}, NextSeedId: 2}}
	h.expectApplied(&ledgerpb.Command{Kind: &ledgerpb.Command_CreateTask{CreateTask: create}})
	// Each seal adds 1000 ms, so the second ends the window.
	for index, expectedCount := range []int{0, 2, 1} {
		accept := h.buildAccept(fmt.Sprint(index), 1, "body", 1)
		accept.Window = h.GetView().GetOpenWindow()
		if h.expectDecision(accept, Accepted); index == 2 {
			operation := &ledgerpb.Operation{Id: []byte("rollback"), Exclusive: true}
			h.expectApplied(&ledgerpb.Command{Kind: &ledgerpb.Command_SubmitOperation{SubmitOperation: operation}})
		}
		h.expectApplied(h.buildHoldingSeal(1))
		count := len(h.GetView().SealedUpdates)
		require.True(t, count == expectedCount, "seal %d takes %d updates, expected %d", index+1, count, expectedCount)
		h.expectApplied(wrapPublish(h.buildPublish()))
	}
}
