package ledger

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

// A replica of an earlier version must follow the log up to the first catalog of the latest version, and no further.
func TestFormatVersionRisesWithTheFirstCatalog(t *testing.T) {
	for _, storedVersion := range []uint32{Format1, Format2, Format3} {
		h := newEmptyHarness(t)
		expectActive := func(command *ledgerpb.Command, isExpected bool) {
			t.Helper()
			require.NoError(t, h.Load(h.store))
			if view := h.GetView(); view.IsFormatActive(Format4) != isExpected || !view.IsFormatActive(storedVersion) {
				t.Errorf("command %v changed the stored version from %d to %d", command, storedVersion, view.Control.FormatVersion)
			}
		}
		create := &ledgerpb.CreateTask{Generation: 1, Task: &ledgerpb.Task{Id: "task"}, Catalog: &ledgerpb.Catalog{Seeds: []*ledgerpb.Seed{{Id: 1}}, NextSeedId: 2}}
		h.expectAppliedInFormat(storedVersion, &ledgerpb.Command{Kind: &ledgerpb.Command_CreateTask{CreateTask: create}})
		batch := &ledgerpb.AcceptBatch{Accepts: []*ledgerpb.Accept{h.buildAccept("client", 1, "body", 1)}}
		for _, command := range []*ledgerpb.Command{{Kind: &ledgerpb.Command_AcceptBatch{AcceptBatch: batch}}, h.buildSeal()} {
			if h.expectApplied(command); command.FormatVersion > storedVersion {
				t.Errorf("command %v would stop a replica of version %d", command, storedVersion)
			}
			expectActive(command, false)
		}
		rejected := wrapPublish(&ledgerpb.Publish{Epoch: 9})
		h.expectRejected(rejected)
		expectActive(rejected, false)
		publish := wrapPublish(h.buildPublish())
		h.expectApplied(publish)
		expectActive(publish, true)

		_, err := h.set.Apply(h.store, require.Value(proto.Marshal(&ledgerpb.Command{FormatVersion: 5, Kind: h.buildSeal().Kind})))
		require.ErrorContains(t, err, "format version 5")
	}
}

// expectAppliedInFormat applies command as a node of an earlier release would have encoded it.
func (h *harness) expectAppliedInFormat(version uint32, command *ledgerpb.Command) {
	h.Helper()
	command.FormatVersion = version
	require.NoError(h, h.applyEncoded(require.Value(proto.Marshal(command))).Rejection)
}
