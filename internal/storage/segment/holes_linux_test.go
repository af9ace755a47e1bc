package segment

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

func readDirectory(t *testing.T, directory string) (content []byte, allocatedBytes int64) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		var status syscall.Stat_t
		require.NoError(t, syscall.Stat(path, &status))
		content, allocatedBytes = append(content, data...), allocatedBytes+512*status.Blocks
	}
	return content, allocatedBytes
}

// deleteInRandomOrder stores records of minBytes to 2*minAlignedBytes, and deletes a third of the remaining ones in each round.
// After each round, and after a restart in every third one, exactly the live records must be on the disk.
func deleteInRandomOrder(t *testing.T, seed uint64, minBytes int) (writtenBytes, compactedBytes float64) {
	random, options := rand.New(rand.NewPCG(seed, 0)), Options{Directory: t.TempDir(), SegmentBytes: 1 << 20}
	s, err := Open(options)
	require.NoError(t, err)
	defer func() { s.Close() }()
	live := map[Key]Record{}
	var batch, deleted []Record
	for number := range 120 {
		body := storetest.GenerateBytes(number, minBytes+random.IntN(2*minAlignedBytes-minBytes))
		batch, writtenBytes = append(batch, Record{Key: Key{byte(number)}, Body: body}), writtenBytes+float64(len(body))
		if live[Key{byte(number)}] = batch[len(batch)-1]; number%6 == 5 {
			putRecords(t, s, batch...)
			batch = nil
		}
	}
	for round := 1; len(live) > 0; round++ {
		for number := range 120 {
			if record, isLive := live[Key{byte(number)}]; isLive && random.IntN(3) == 0 {
				delete(live, record.Key)
				deleted = append(deleted, record)
			}
		}
		s.CollectFunc(0, func(key Key) bool { return live[key].Body == nil })
		time.Sleep(purgeTime)
		synctest.Wait()
		content, allocatedBytes := readDirectory(t, options.Directory)
		for _, record := range deleted {
			if bytes.Contains(content, record.Body[:16]) || bytes.Contains(content, record.Body[len(record.Body)-16:]) {
				t.Fatalf("round %d: deleted record %d is on the disk", round, record.Key[0])
			}
		}
		space := s.GetSpace()
		if limit := space.LiveBytes + int64(4*blockBytes*len(live)); space.GarbageBytes != 0 ||
			max(allocatedBytes, space.FileBytes) > limit {
			t.Fatalf("round %d: the files take %d bytes, expected at most %d, with space %+v", round, allocatedBytes, limit, space)
		}
		if round%3 == 0 || len(live) == 0 {
			compactedBytes += testutil.ToFloat64(s.metrics.compactedBytes)
			require.NoError(t, s.Close())
			s, err = Open(options)
			require.NoError(t, err)
		}
		if expectRecords(t, s, slices.Collect(maps.Values(live))...); len(s.ListKeys()) != len(live) {
			t.Fatalf("round %d: the store has %d records, expected %d", round, len(s.ListKeys()), len(live))
		}
	}
	return writtenBytes, compactedBytes
}

func TestDeletionInAnyOrderErasesExactlyTheDeletedRecords(t *testing.T) {
	for seed := range uint64(3) {
		synctest.Test(t, func(t *testing.T) { deleteInRandomOrder(t, seed, 16) })
	}
}

func TestDeletionOfLargeRecordsCopiesFewOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if writtenBytes, compactedBytes := deleteInRandomOrder(t, 0, minAlignedBytes); compactedBytes > writtenBytes/(maxSparseFactor-1) {
			t.Errorf("compaction copied %.0f of %.0f bytes", compactedBytes, writtenBytes)
		}
	})
}

func TestUnreadableRecordSurvivesTheDeletionOfOneInItsBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind == errorfs.OpFileReadAt {
				return syscall.EIO
			}
			return nil
		}))
		directory := t.TempDir()
		s := require.Value(Open(Options{FS: fileSystem, Directory: directory}))
		defer s.Close()
		live, deleted := makeRecord(0, 2), makeRecord(1, 1)
		putRecords(t, s, live, deleted)
		isFailing.Store(true)
		s.Collect(1, nil)
		time.Sleep(purgeTime)
		isFailing.Store(false)
		time.Sleep(purgeTime)
		expectRecords(t, s, live)
		content, _ := readDirectory(t, directory)
		require.True(t, !bytes.Contains(content, deleted.Body), "the deleted record is on the disk")
	})
}
