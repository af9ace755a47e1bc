package ledger

import (
	"testing"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

// A restored task must accept the resend of an update that its backup omits, and so must not have its sequence number.
func TestBackupOmitsSequenceOfOmittedUpdateOfErasedClient(t *testing.T) {
	readSequence := func(isErased bool) (sequence uint64) {
		h, atSeal := newHarness(t), kv.NewMemory()
		runEpoch := func(heldGroup uint64) {
			seal := h.buildSeal()
			seal.GetSeal().HeldGroups = []uint64{heldGroup}
			h.expectApplied(seal)
			atSeal = kv.NewMemory()
			for key, value := range h.dumpStore() {
				atSeal.Set([]byte(key), []byte(value))
			}
			h.expectApplied(wrapPublish(h.buildPublish()))
		}
		h.expectDecision(h.buildAccept("earlier", 1, "body", 1), Accepted)
		h.expectApplied(&ledgerpb.Command{Kind: &ledgerpb.Command_AddRetention{AddRetention: &ledgerpb.Retention{Id: 1, Backup: true}}})
		runEpoch(1)
		h.expectDecision(h.buildAccept("later", 1, "body", 2), Accepted)
		if isErased {
			h.expectApplied(wrapClientChange("erasure", "later", ledgerpb.ChangeClient_ACTION_ERASE))
		}
		runEpoch(2)
		state := require.Value(h.GetView().ScanBackup(h.GetView().FindRetention(1), atSeal, func(entry *ledgerpb.ClientEntry) bool {
			if string(entry.Key) == "later" {
				sequence = entry.Client.Sequence
			}
			return true
		}))
		counters := DecodeCounters(state.Counters)
		require.True(t, counters.Applied == 1 && counters.Discarded == 1, "the counters are %+v, expected 1 applied and 1 omitted", counters)
		return sequence
	}
	require.True(t, readSequence(false) == 0, "the backup has the sequence number of an omitted update")
	require.True(t, readSequence(true) == 0, "the backup has the sequence number of an erased client's omitted update")
}
