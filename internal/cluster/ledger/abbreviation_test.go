package ledger

import (
	"encoding/binary"
	"fmt"
	"maps"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

func wrapAccepts(accepts ...*ledgerpb.Accept) *ledgerpb.Command {
	return &ledgerpb.Command{Kind: &ledgerpb.Command_AcceptBatch{AcceptBatch: &ledgerpb.AcceptBatch{Accepts: accepts}}}
}

func TestAbbreviationNeverChangesTheResult(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		abbreviating, plain := newHarness(t), newHarness(t)
		accepts := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) *ledgerpb.Accept {
			text, number := rapid.SampledFrom([]string{"a", "b", "c"}), rapid.Uint64Range(0, 3)
			client := text.Draw(t, "client")
			accept := plain.buildAccept(client, number.Draw(t, "sequence"), text.Draw(t, "body"), 1)
			accept.Observation, accept.Generation = plain.observeClient(client), min(number.Draw(t, "generation"), 1)
			accept.Update.Stamp, accept.Update.Ingress = number.Draw(t, "stamp"), number.Draw(t, "ingress")
			accept.Update.Attempt = rapid.SliceOfN(rapid.ByteMax(1), 0, 4).Draw(t, "attempt")
			return accept
		}), 1, 5)
		for range 5 {
			command := wrapAccepts(accepts.Draw(t, "accepts")...)
			verdicts := abbreviating.applyEncoded(require.Value(EncodeCommand(command))).Verdicts
			for index, expected := range require.Value(plain.Ledger.applyCommand(plain.store, proto.CloneOf(command))).Verdicts {
				hasReceipt := expected.Decision != Fenced
				if actual := verdicts[index]; actual.Decision != expected.Decision ||
					hasReceipt && !proto.Equal(actual.Client, expected.Client) {
					t.Fatalf("verdict is %v, expected %v", actual, expected)
				}
			}
		}
		if !maps.Equal(abbreviating.dumpStore(), plain.dumpStore()) {
			t.Fatalf("the stores differ")
		}
	})
}

func TestAbbreviationShortensAccepts(t *testing.T) {
	h := newHarness(t)
	accepts := make([]*ledgerpb.Accept, 10)
	for index := range accepts {
		client := fmt.Sprintf("%016d", index)
		h.expectDecision(h.buildAccept(client, 1, client, 1), Accepted)
		accepts[index] = h.buildAccept(client, 2, client, 1)
		accepts[index].Observation, accepts[index].Update.Attempt = h.observeClient(client), binary.BigEndian.AppendUint64(make([]byte, 8), uint64(index))
	}
	command := wrapAccepts(accepts...)
	plain, abbreviated := require.Value(proto.Marshal(command)), require.Value(EncodeCommand(command))
	// The group is the only part of an earlier receipt that an observation keeps.
	expectedBytes := 419 - len(accepts)*proto.Size(&ledgerpb.Client{Group: 1})
	if savedBytes := len(plain) - len(abbreviated); savedBytes < expectedBytes {
		t.Errorf("abbreviation saves %d bytes of %d Accepts, expected at least %d", savedBytes, len(accepts), expectedBytes)
	}
}

// A replica that has just restarted reads the record, and the others take the observation.
func TestUpdateRecordsItsPreviousGroupWhateverItsObservation(t *testing.T) {
	for _, formatVersion := range []uint32{BaseFormatVersion, FormatVersion} {
		var stores []map[string]string
		for _, observe := range []func(*harness) *ledgerpb.Observation{
			func(*harness) *ledgerpb.Observation { return nil },
			func(h *harness) *ledgerpb.Observation { return h.observeClient("a") },
			func(h *harness) *ledgerpb.Observation { // As release 0.4.0 abbreviates it.
				observation := h.observeClient("a")
				observation.Client.Group = 0
				return observation
			},
		} {
			h := newHarnessWithFormat(t, formatVersion)
			h.expectDecision(h.buildAccept("a", 1, "body", 1), Accepted)
			accept := h.buildAccept("a", 2, "body", 2)
			accept.Observation = observe(h)
			h.expectDecision(accept, Accepted)
			var last *ledgerpb.Update
			h.GetView().VisitUnsealedUpdates(func(_ *ledgerpb.UpdateBatch, update *ledgerpb.Update, _ uint64) { last = update })
			isRecorded := formatVersion == FormatVersion
			require.True(t, (last.GapSeconds != nil) == isRecorded && (last.PreviousGroup == 1) == isRecorded,
				"the update is %v in format %d", last, formatVersion)
			stores = append(stores, h.dumpStore())
			require.True(t, maps.Equal(stores[0], stores[len(stores)-1]), "the stores differ in format %d", formatVersion)
		}
	}
}
