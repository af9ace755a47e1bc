package store

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
	"github.com/acfl/acfl/internal/testutil/require"
)

// Each start flushes a table, so some of them also start a compaction. If pebble.Open then fails, that compaction panics.
// A failed pebble.Open also leaves its compaction scheduler running, which synctest reports under any scheduling.
func TestOpenReportsFailureToOpenAnyFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		for startCount := uint64(1); startCount <= l0CompactionThreshold; startCount++ {
			s, _ := openStore(t, disk)
			require.NoError(t, s.SaveFence(1, &wire.Incarnation{Number: startCount}))
			s.Close()
			for failureIndex, hasFailed := int64(1), true; hasFailed; failureIndex++ {
				clone := vfs.NewMem()
				require.Value(vfs.Clone(disk, clone, testDirectory, testDirectory))
				s, _, err := tryOpenStore(failFileOpensFrom(clone, failureIndex))
				if hasFailed = err != nil; hasFailed {
					require.ErrorIs(t, err, syscall.ENOSPC)
					require.True(t, strings.HasPrefix(err.Error(), "disk error"), "the error is %q, expected a disk error", err)
				} else {
					s.Close()
				}
				s, contents := openStore(t, clone)
				s.Close()
				require.True(t, contents.Fences[1].GetNumber() == startCount,
					"the fence is %v after a failure of call %d, expected %d", contents.Fences[1], failureIndex, startCount)
			}
		}
	})
}

// failFileOpensFrom returns ENOSPC for the operations that call openat, from the one with the 1-based firstIndex on.
func failFileOpensFrom(disk vfs.FS, firstIndex int64) vfs.FS {
	var openCount atomic.Int64
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch operation.Kind {
		case errorfs.OpCreate, errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpList, errorfs.OpLock:
			if openCount.Add(1) >= firstIndex {
				return syscall.ENOSPC
			}
		}
		return nil
	}))
}
