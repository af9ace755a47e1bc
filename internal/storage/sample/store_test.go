package sample

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/internal/storage/sample/samplepb"
	"github.com/acfl/acfl/internal/testutil/require"
)

const signatureBytes = 100

func addRecord(s *Store, client int, group uint64, seenAt float64) {
	record := &samplepb.Record{
		Client: fmt.Append(nil, client), Signature: make([]byte, signatureBytes), Group: group, SeenAt: seenAt, ArrivedAt: seenAt,
	}
	s.AddRecords([]*samplepb.Record{record}, 80*signatureBytes)
}

func TestSavedRecordsSurviveAPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	store := NewStore(disk, "/")
	addRecord(store, 1, 7, 10)
	addRecord(store, 2, 7, 20)
	require.NoError(t, store.Save())
	addRecord(store, 1, 8, 30)
	store.RemoveClient([]byte("2"))
	require.NoError(t, store.Save())

	store = NewStore(disk.CrashClone(vfs.CrashCloneCfg{}), "/")
	require.NoError(t, store.Load())
	if records := store.ListRecords(); len(records) != 1 || records[0].Group != 8 || records[0].SeenAt != 30 || records[0].ArrivedAt != 10 {
		t.Errorf("the records are %v; expected the second of client 1, with the arrival time of its first", records)
	}
}

func TestFullStoreEvictsOldestRecordsOfLargestGroup(t *testing.T) {
	store := NewStore(vfs.NewMem(), "samples")
	for client := range 1000 {
		addRecord(store, client, uint64(min(client/20, 1)), float64(client))
	}
	records := store.ListRecords()
	if len(records) < 70 || len(records) > 80 || records[19].SeenAt != 19 || int(records[20].SeenAt) != 1020-len(records) {
		t.Errorf("the records are %v; expected the 20 of the small group, and the latest 50 to 60 others", records)
	}
}

func TestCorruptFileIsReportedAndReplaced(t *testing.T) {
	for _, content := range []string{"", fileHeader + "checksum", "acfl samples 2\n"} {
		disk := vfs.NewMem()
		file, err := disk.Create(fileName, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write([]byte(content))
		require.NoError(t, err)
		store := NewStore(disk, "")
		if store.Load() == nil {
			t.Errorf("a file with the content %q was loaded", content)
		}
		require.NoError(t, store.Save())
		require.NoError(t, store.Load())
	}
}

func TestOversizedFileIsNotRead(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, fileName)
	require.NoError(t, errors.Join(os.WriteFile(path, []byte(fileHeader), 0o600), os.Truncate(path, 1<<30)))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.ErrorContains(t, NewStore(vfs.Default, directory).Load(), "has 1073741824 bytes")
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 1<<20 {
		t.Errorf("Load allocated %d bytes, expected under 1 MiB", after.TotalAlloc-before.TotalAlloc)
	}
}

func TestRemovedRecordLeavesAFullDisk(t *testing.T) {
	isFull := false
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull && operation.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	store := NewStore(disk, "/")
	addRecord(store, 1, 7, 10)
	addRecord(store, 2, 7, 20)
	require.NoError(t, store.Save())
	store.RemoveClient([]byte("2"))
	isFull = true
	if err, names := store.Save(), require.Value(disk.List("/")); !errors.Is(err, syscall.ENOSPC) || len(names) > 0 {
		t.Errorf("Save returned %v and left the files %v, expected ENOSPC and no file", err, names)
	}
}
