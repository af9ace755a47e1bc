package ledger

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

func buildRepairCompletion(generation uint64) *ledgerpb.Command {
	return &ledgerpb.Command{Kind: &ledgerpb.Command_CompleteRepair{CompleteRepair: generation}}
}

func TestRepairIsPendingUntilUpdatesOfFormerVotersArePublished(t *testing.T) {
	h := newHarness(t)
	h.applyAccept(h.buildAccept("a", 1, "body", 1))
	require.NoError(t, h.ApplyVoters(h.store, []uint64{1, 2}))
	_, isRequested := h.GetView().GetRequestedMilliseconds()
	require.True(t, isRequested && h.GetView().CountFlushedUpdates() == 1, "no flush is requested: %v", h.GetView().Control)
	h.expectRejected(buildRepairCompletion(2))

	h.runEpoch()
	h.expectRejected(buildRepairCompletion(1))
	h.expectApplied(buildRepairCompletion(2))
	require.True(t, h.GetView().Control.PendingRepair == nil, "the repair is still pending")
}

func TestChangeOfVotersInFormat5IsRepairedAfterUpgrade(t *testing.T) {
	h := newHarnessWithFormat(t, BaseFormatVersion)
	h.applyAccept(h.buildAccept("a", 1, "body", 1))
	expected := proto.CloneOf(h.GetView().Control)
	expected.Voters, expected.Generation = []uint64{1, 2}, 2
	require.NoError(t, h.ApplyVoters(h.store, expected.Voters))
	require.True(t, proto.Equal(h.GetView().Control, expected), "got %v, but release 0.4.0 stores %v", h.GetView().Control, expected)

	h.formatVersion = FormatVersion
	h.expectApplied(&ledgerpb.Command{Kind: &ledgerpb.Command_UpgradeFormat{UpgradeFormat: true}})
	require.True(t, h.GetView().Control.PendingRepair.GetLastEpoch() == 1, "no repair is pending: %v", h.GetView().Control)
}
