package store

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
	"github.com/acfl/acfl/internal/testutil/require"
)

func installEmptyState(s *Store, staging *Staging, contents *Contents) error {
	applied := &wire.Applied{Position: &wire.Position{Term: 3, Index: 20}}
	return s.Install(staging, &raftpb.Message{Term: new(uint64(3)), Commit: new(uint64(20))}, applied, contents.Membership)
}

// Install waits for a flush, which must end although the disk fails.
func TestInstallReturnsAfterAnyDiskError(t *testing.T) {
	for failingIndex, isInstalled := int64(1), false; !isInstalled; failingIndex++ {
		var remainingCount atomic.Int64
		target, contents := createStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
			if remainingCount.Add(-1) == 0 {
				return syscall.ENOSPC
			}
			return nil
		})))
		require.NoError(t, appendEntries(target, 2, 2, 9, 1))
		staging := require.Value(target.NewStaging())
		remainingCount.Store(failingIndex)
		err := installEmptyState(target, staging, contents)
		isInstalled = remainingCount.Swap(0) > 0
		require.True(t, err == nil || errors.Is(err, syscall.ENOSPC),
			"Install returned the error %v after a failure of operation %d", err, failingIndex)
		target.Close()
	}
}

// listInstallImages returns the disk as a power loss would leave it before each write of the manifest during an Install.
// If logsIngestion is set, Pebble has the options of release 0.3.0.
func listInstallImages(t *testing.T, logsIngestion bool) (images []*vfs.MemFS) {
	var mutex sync.Mutex
	disk, isInstalling := vfs.NewCrashableMem(), false
	target, contents := createStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if isInstalling && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "MANIFEST") {
			images = append(images, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	})))
	defer target.Close()
	if logsIngestion {
		require.NoError(t, target.db.Close())
		target.options.Experimental.DisableIngestAsFlushable = func() bool { return false }
		target.db = require.Value(pebble.Open(testDirectory, target.options))
	}
	require.NoError(t, appendEntries(target, 2, 2, 9, 1))
	staging := require.Value(target.NewStaging())
	mutex.Lock()
	isInstalling = true
	mutex.Unlock()
	require.NoError(t, errors.Join(installEmptyState(target, staging, contents), target.db.Flush()))
	return images
}

// retryDetector closes isRetrying once Pebble has logged many background errors.
type retryDetector struct {
	errorCount int
	isRetrying chan struct{}
}

func (d *retryDetector) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "background error") {
		if d.errorCount++; d.errorCount == 1000 {
			close(d.isRetrying)
		}
	}
	return len(line), nil
}

func requireOpenReturns(t *testing.T, disk vfs.FS, damage string) {
	detector, isOpened := &retryDetector{isRetrying: make(chan struct{})}, make(chan struct{})
	go func() {
		defer close(isOpened)
		if s, _, err := Open(disk, testDirectory, slog.New(slog.NewTextHandler(detector, nil))); err == nil {
			s.Close()
		}
	}()
	select {
	case <-isOpened:
	case <-detector.isRetrying:
		t.Fatalf("Open retries a flush forever after %s", damage)
	}
}

// visitTableOffsets calls visit with a copy of each image of listInstallImages, for a sample of the offsets in each of its tables.
func visitTableOffsets(t *testing.T, logsIngestion bool, visit func(disk *vfs.MemFS, path string, offset int64)) {
	const offsetStride = 32
	visitCount := 0
	for _, image := range listInstallImages(t, logsIngestion) {
		for _, name := range require.Value(image.List(testDirectory)) {
			path := image.PathJoin(testDirectory, name)
			for offset := int64(0); strings.HasSuffix(name, ".sst") &&
				offset < require.Value(image.Stat(path)).Size(); offset += offsetStride {
				visit(image.CrashClone(vfs.CrashCloneCfg{}), path, offset)
				visitCount++
			}
		}
	}
	require.True(t, visitCount > 0, "no image has a table")
}

// Pebble's Open repeats a failed flush forever, so no flush of a replayed log may have to read a table.
func TestOpenReturnsAfterFlippedBitDuringInstall(t *testing.T) {
	visitTableOffsets(t, false, func(disk *vfs.MemFS, path string, offset int64) {
		require.Value(disk.UnsafeGetFileDataBuffer(path))[offset] ^= 1
		requireOpenReturns(t, disk, fmt.Sprintf("a flipped bit at offset %d of %s", offset, path))
	})
}

// isCalledByFlush excludes Pebble's other background work. That repeats failed reads too, but Open does not wait for it.
func isCalledByFlush() bool { return strings.Contains(string(debug.Stack()), ".(*DB).flush") }

// countReadsOfDamagedTable flips a bit at offset of the table at path, and returns how often a flush reads that table during Open.
// The bit is restored at maxReadCount reads, so that Open returns even if it repeats a failed read without a limit.
func countReadsOfDamagedTable(t *testing.T, disk *vfs.MemFS, path string, offset, maxReadCount int64) int64 {
	data := require.Value(disk.UnsafeGetFileDataBuffer(path))
	original := []byte{data[offset]}
	data[offset] ^= 1
	table := require.Value(disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
	defer table.Close()
	var readCount atomic.Int64
	healingDisk := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && operation.Path == path && isCalledByFlush() && readCount.Add(1) == maxReadCount {
			require.Value(table.WriteAt(original, offset))
		}
		return nil
	}))
	s, _, err := Open(healingDisk, testDirectory, slog.New(slog.DiscardHandler))
	if err == nil {
		s.Close()
	}
	require.True(t, err == nil || errors.Is(err, ErrDamaged), "Open returned the error %v, expected nil or ErrDamaged", err)
	// The replica then replaces the store, in the same process.
	require.NoError(t, require.Value(disk.Lock(disk.PathJoin(testDirectory, "LOCK"))).Close())
	return readCount.Load()
}

func TestOpenReturnsAfterFlippedBitDuringLegacyInstall(t *testing.T) {
	const maxReadCount = 300
	var readCount int64
	visitTableOffsets(t, true, func(disk *vfs.MemFS, path string, offset int64) {
		if readCount < maxReadCount {
			readCount = countReadsOfDamagedTable(t, disk, path, offset, maxReadCount)
		}
	})
	require.True(t, readCount < maxReadCount, "a flush read a damaged table %d times, until its bit was restored", readCount)
}
