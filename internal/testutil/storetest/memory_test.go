package storetest

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestCrashDuringReuseForWriteDoesNotDeadlock(t *testing.T) {
	const iterationCount = 20_000
	disk, names := NewDisk(), []string{"a", "b"}
	require.NoError(t, require.Value(disk.FS.Create(names[0], vfs.WriteCategoryUnspecified)).Close())
	var crashing sync.WaitGroup
	defer crashing.Wait()
	crashing.Go(func() {
		for range iterationCount {
			disk.Crash(0, 0)
		}
	})
	for index := range iterationCount {
		require.NoError(t, require.Value(disk.FS.ReuseForWrite(names[index%2], names[1-index%2], vfs.WriteCategoryUnspecified)).Close())
	}
}
