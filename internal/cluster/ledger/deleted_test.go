package ledger

import (
	"fmt"
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestOnlyFormat6RecordsTheSeriesOfADeletedTask(t *testing.T) {
	for formatVersion, expectedCount := range map[uint32]int{BaseFormatVersion: 0, FormatVersion: 1} {
		source, h := newHarnessWithFormat(t, formatVersion), newHarnessWithFormat(t, formatVersion)
		h.expectApplied(buildAddTask(1, "first"))
		for _, encoded := range source.log {
			h.expectApplied(addressCommand(encoded, 1))
		}
		h.expectApplied(buildDeleteTask(1, false))
		h.expectApplied(buildAddTask(2, "without-model"))
		for _, number := range []uint64{1, 2} {
			h.expectApplied(buildDeleteTask(number, false))
		}
		recorded := h.set.list.DeletedSeries
		require.True(t, len(recorded) == expectedCount, "format %d has recorded %v, expected %d series", formatVersion, recorded, expectedCount)
	}
}

func TestOldestDeletedSeriesAreDropped(t *testing.T) {
	var all []*ledgerpb.DeletedSeries
	for index := range maxDeletedSeriesCount + 1 {
		all = addDeletedSeries(all, &ledgerpb.Task{Id: fmt.Sprint(index)})
	}
	require.True(t, len(all) == maxDeletedSeriesCount && all[0].Series.TaskId == "1", "%d series remain, from %v", len(all), all[0])
}
