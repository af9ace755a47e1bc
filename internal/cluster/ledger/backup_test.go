package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

var backupClients = []string{"a", "b", "c", "d"}

// backupModel records what the catalog of each backup of a harness must contain.
type backupModel struct {
	*harness
	updates []*acceptedUpdate
	// minCounts has, for each backup without a catalog, the length of updates at its request.
	minCounts map[uint32]int
	// erasedCounts has the length of updates at each client's last erasure, and sealedErasedCounts is its copy at the last seal.
	erasedCounts, sealedErasedCounts map[string]uint64
	atSeal                           *kv.Memory
}

type acceptedUpdate struct {
	*ledgerpb.Update
	receipt     *ledgerpb.Client
	isPublished bool
}

func (m *backupModel) acceptUpdate(t *rapid.T) {
	client, seeds := rapid.SampledFrom(backupClients).Draw(t, "client"), m.GetView().Catalog.Seeds
	accept := m.buildAccept(client, uint64(len(m.log)), fmt.Sprint(len(m.log)), rapid.SampledFrom(seeds).Draw(t, "group").Id)
	accept.Observation = require.Value(m.GetView().ObserveClient(m.store, []byte(client)))
	if verdict := m.applyAccept(accept); verdict.Decision == Accepted {
		m.updates = append(m.updates, &acceptedUpdate{Update: accept.Update, receipt: verdict.Client})
	}
}

func (m *backupModel) advanceEpoch(t *rapid.T) {
	view := m.GetView()
	if view.Control.Sealed == nil {
		seal := m.buildSeal()
		// The period of grouping.Activity ends in some epochs.
		seal.GetSeal().ElapsedMilliseconds = rapid.Uint64Range(0, 1).Draw(t, "months") * 30 * 24 * 3600 * 1000
		for _, seed := range view.Catalog.Seeds {
			// The leader steps a few groups in each epoch of a flush, in the order of their wait.
			if seed.FirstHeldEpoch == 0 || seed.FirstHeldEpoch > view.Control.FirstHeldEpoch || rapid.Bool().Draw(t, "is held") {
				seal.GetSeal().HeldGroups = append(seal.GetSeal().HeldGroups, seed.Id)
			}
		}
		m.expectApplied(seal)
		m.atSeal, m.sealedErasedCounts = kv.NewMemory(), maps.Clone(m.erasedCounts)
		for key, value := range m.dumpStore() {
			m.atSeal.Set([]byte(key), []byte(value))
		}
		return
	}
	if len(view.Catalog.Seeds) < 4 || rapid.Bool().Draw(t, "has an event") {
		advanceRandomEpoch(t, m.harness)
	} else {
		m.expectApplied(wrapPublish(m.buildPublish()))
	}
	isStored := map[string]bool{}
	require.NoError(t, ScanUnpublishedUpdates(m.store, func(_ uint64, update *ledgerpb.Update) { isStored[string(update.Attempt)] = true }))
	for _, update := range m.updates {
		update.isPublished = !isStored[string(update.Attempt)]
	}
	for _, retention := range m.GetView().Control.Retentions {
		if !IsAwaitingCatalog(retention) {
			m.checkBackup(t, retention)
			m.expectApplied(&ledgerpb.Command{Kind: &ledgerpb.Command_DeleteRetention{DeleteRetention: retention}})
			delete(m.minCounts, retention.Id)
		}
	}
}

// checkBackup is called directly after the publication of the backup's catalog.
func (m *backupModel) checkBackup(t *rapid.T, retention *ledgerpb.Retention) {
	records := map[string]*ledgerpb.Client{}
	state := require.Value(m.GetView().ScanBackup(retention, m.atSeal, func(entry *ledgerpb.ClientEntry) bool {
		records[string(entry.Key)] = entry.Client
		return true
	}))
	lastReceipts, publishedCount := map[string]*ledgerpb.Client{}, uint64(0)
	for index, update := range m.updates {
		require.True(t, update.isPublished || index >= m.minCounts[retention.Id], "the backup lacks %v, which precedes it", update.receipt)
		isListed := update.receipt.Epoch < cmp.Or(state.FirstOmittedEpochs[update.receipt.Group], state.Catalog.Version+1)
		require.True(t, isListed == update.isPublished, "the epochs %v misstate update %v", state.FirstOmittedEpochs, update.receipt)
		if update.isPublished {
			lastReceipts[string(update.Client)] = update.receipt
			publishedCount++
		}
	}
	counters := DecodeCounters(state.Counters)
	expected := counters
	expected.Applied, expected.Discarded = publishedCount, counters.Accepted-publishedCount
	expected.Clients, expected.Activity.DepartedCount, expected.Activity.IdleCount = 0, 0, 0
	for _, client := range backupClients {
		record, sealed := cmp.Or(records[client], &ledgerpb.Client{}), require.Value(m.GetView().ReadClient(m.atSeal, []byte(client)))
		last := cmp.Or(proto.CloneOf(lastReceipts[client]), &ledgerpb.Client{})
		if last.Index <= m.sealedErasedCounts[client] {
			last = &ledgerpb.Client{Sequence: last.Sequence, BodyDigest: last.BodyDigest}
		}
		last.Blocked, last.UnblockCount, last.ErasedEpoch = sealed.Blocked, sealed.UnblockCount, min(sealed.ErasedEpoch, retention.Version)
		require.True(t, proto.Equal(record, last), "client %s has the record %v, expected %v", client, record, last)
		if record.Index != 0 {
			expected.Clients++
			expected.Activity.AddClient(record.Index)
		}
	}
	require.True(t, counters == expected, "the backup has the counters %+v, expected %+v", counters, expected)
}

// Whatever the seals hold, and whichever groups merge or clients change meanwhile, a backup has every earlier update,
// and each client's record is that of its last update in the backup's catalog.
func TestBackupHasTheClientRecordsOfExactlyItsUpdates(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &backupModel{harness: newHarness(t), minCounts: map[uint32]int{}, erasedCounts: map[string]uint64{}}
		changeClient := func(t *rapid.T) {
			actions := []ledgerpb.ChangeClient_Action{
				ledgerpb.ChangeClient_ACTION_BLOCK, ledgerpb.ChangeClient_ACTION_UNBLOCK,
				ledgerpb.ChangeClient_ACTION_UNBLOCK, ledgerpb.ChangeClient_ACTION_ERASE,
			}
			client, action := rapid.SampledFrom(backupClients).Draw(t, "client"), rapid.SampledFrom(actions).Draw(t, "action")
			m.expectApplied(wrapClientChange(fmt.Sprint(len(m.log)), client, action))
			if action == ledgerpb.ChangeClient_ACTION_ERASE {
				m.erasedCounts[client] = uint64(len(m.updates))
			}
		}
		beginBackup := func(t *rapid.T) {
			retention := &ledgerpb.Retention{Id: rapid.Uint32Range(1, MaxBackupCount).Draw(t, "id"), Backup: true}
			if _, isPending := m.minCounts[retention.Id]; !isPending {
				m.minCounts[retention.Id] = len(m.updates)
			}
			m.expectApplied(&ledgerpb.Command{Kind: &ledgerpb.Command_AddRetention{AddRetention: retention}})
		}
		reload := func(t *rapid.T) { require.NoError(t, m.Load(m.store)) }
		// An omitted update needs several epochs with updates, which the short, skewed runs of t.Repeat rarely have.
		actions := slices.Concat(slices.Repeat([]func(*rapid.T){m.acceptUpdate, m.advanceEpoch}, 4),
			[]func(*rapid.T){beginBackup, changeClient, changeClient, reload})
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		for range 150 {
			actions[random.IntN(len(actions))](t)
		}
	})
}
