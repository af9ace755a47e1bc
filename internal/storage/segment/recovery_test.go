package segment

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

func TestOpenSyncsAllSegmentsConcurrently(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *storetest.Disk, s *Store) {
		const syncDuration, maxOpenDuration = 400 * time.Millisecond, 2 * time.Second
		for number := range 300 {
			putRecords(t, s, makeRecord(number, 1))
		}
		s.Close()
		fileCount := len(disk.GetContents(t))
		require.True(t, fileCount >= 50, "the store has %d segment files, expected at least 50", fileCount)
		var syncCount atomic.Int64
		disk.SetFault(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData {
				time.Sleep(syncDuration)
				syncCount.Add(1)
			}
			return nil
		})
		startTime := time.Now()
		openStore(t, disk)
		elapsed := time.Since(startTime)
		require.True(t, syncCount.Load() == int64(fileCount), "Open synced %d files, expected %d", syncCount.Load(), fileCount)
		require.True(t, elapsed <= maxOpenDuration, "Open took %v of virtual time, expected at most %v", elapsed, maxOpenDuration)
	})
}

func TestOpenFailsIfSegmentSyncFails(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *storetest.Disk, s *Store) {
		putRecords(t, s, makeRecord(0, 1))
		s.Close()
		disk.FailOperations(errorfs.OpFileSyncData)
		_, err := Open(Options{Name: "test", FS: disk.FS, Directory: storetest.Directory})
		require.True(t, errors.Is(err, syscall.EIO), "Open returned error %v, expected EIO", err)
	})
}
