package ledger

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestReplicaStopsAtLaterFormatVersion(t *testing.T) {
	h := newHarness(t)
	command := &ledgerpb.Command{FormatVersion: FormatVersion + 1, Kind: h.buildSeal().Kind}
	_, err := h.set.Apply(h.store, require.Value(proto.Marshal(command)))
	require.ErrorContains(t, err, "ledger command has format version")

	h.updateControl(h.store, func(control *ledgerpb.Control) { control.FormatVersion = FormatVersion + 1 })
	require.ErrorContains(t, h.Load(h.store), "stored ledger has format version")
}

func TestFirstCommandOfLatestFormatUpgradesEveryTask(t *testing.T) {
	h := newHarnessWithFormat(t, BaseFormatVersion)
	addTask := func(number uint64) {
		task := &ledgerpb.NamedTask{Number: number, Name: fmt.Sprint("task", number)}
		h.expectApplied(&ledgerpb.Command{Kind: &ledgerpb.Command_AddTask{AddTask: task}})
	}
	addTask(1)
	h.runEpoch()
	require.True(t, !h.GetView().HasFormat6() && !h.set.GetLedger(1).GetView().HasFormat6(), "commands of format 5 have raised the format")

	h.formatVersion = FormatVersion
	h.expectApplied(&ledgerpb.Command{Kind: &ledgerpb.Command_UpgradeFormat{UpgradeFormat: true}})
	// These were proposed before the upgrade.
	h.formatVersion = BaseFormatVersion
	addTask(2)
	h.runEpoch()
	loaded := NewSet()
	require.NoError(t, loaded.Load(h.store))
	for number := range uint64(3) {
		require.True(t, loaded.GetLedger(number).GetView().HasFormat6(), "task %d does not have format 6", number)
	}
}
