package segment

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

const (
	testSegmentBytes = 32 << 10
	purgeTime        = CompactionDelay + 2*maintenanceInterval
)

func openStore(t testing.TB, disk *storetest.Disk) *Store {
	t.Helper()
	s, err := Open(Options{Name: "test", FS: disk.FS, Directory: storetest.Directory, SegmentBytes: testSegmentBytes})
	require.NoError(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

func makeRecord(number int, stamp uint64) Record {
	return Record{Key: Key{byte(number), byte(number >> 8)}, Stamp: stamp, Body: storetest.GenerateBytes(number, 5000+number%7)}
}

func putRecords(t testing.TB, s *Store, records ...Record) {
	t.Helper()
	require.NoError(t, s.Put(t.Context(), records...))
}

func expectRecords(t testing.TB, s *Store, records ...Record) {
	t.Helper()
	for _, record := range records {
		if body, err := s.Get(record.Key); err != nil || !bytes.Equal(body, record.Body) {
			t.Fatalf("record %x has %d bytes and error %v", record.Key[:2], len(body), err)
		}
	}
}

func expectAbsent(t testing.TB, s *Store, record Record) {
	t.Helper()
	if _, err := s.Get(record.Key); !errors.Is(err, ErrNotFound) {
		t.Fatalf("record %x has error %v, expected ErrNotFound", record.Key[:2], err)
	}
}

// runWithStore runs test on a simulated clock, with a store on an empty disk.
func runWithStore(t *testing.T, test func(*testing.T, *storetest.Disk, *Store)) {
	synctest.Test(t, func(t *testing.T) {
		disk := storetest.NewDisk()
		test(t, disk, openStore(t, disk))
	})
}

// runWorkload writes, collects, recycles and compacts, and reports each acknowledged record that is never collected.
func runWorkload(t *testing.T, s *Store, acknowledge func(Record)) {
	for round := range 6 {
		for number := round * 10; number < round*10+10; number += 2 {
			permanent, temporary := makeRecord(number, 100), makeRecord(number+1, uint64(round))
			if number%20 > 0 {
				permanent.Stamp = temporary.Stamp
			}
			if s.Put(t.Context(), permanent, temporary) == nil && permanent.Stamp == 100 {
				acknowledge(permanent)
			}
		}
		s.Collect(uint64(round), nil)
		time.Sleep(CompactionDelay / 3)
	}
	time.Sleep(2 * purgeTime)
}

func TestAcknowledgedRecordsSurviveCrashAtEveryOperation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := storetest.NewDisk()
		type crash struct {
			disk         *storetest.Disk
			acknowledged []Record
		}
		var mutex sync.Mutex
		var acknowledged []Record
		var crashes []crash
		s := openStore(t, disk)
		disk.SetFault(func(op errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				crashes = append(crashes, crash{disk.Crash(0, 0), acknowledged}, crash{disk.Crash(50, uint64(len(crashes))), acknowledged})
			}
			return nil
		})
		runWorkload(t, s, func(record Record) {
			mutex.Lock()
			defer mutex.Unlock()
			acknowledged = append(acknowledged, record)
		})
		s.Close()
		if len(acknowledged) != 3 {
			t.Fatalf("%d records were acknowledged, expected 3", len(acknowledged))
		}
		for _, c := range append(crashes, crash{disk.Crash(0, 0), acknowledged}) {
			recovered := openStore(t, c.disk)
			expectRecords(t, recovered, c.acknowledged...)
			recovered.Close()
		}
	})
}

func TestAcknowledgedRecordsSurviveErrorAtEveryOperation(t *testing.T) {
	for failingIndex, wasInjected := int32(1), true; wasInjected; failingIndex++ {
		runWithStore(t, func(t *testing.T, disk *storetest.Disk, s *Store) {
			var operationCount atomic.Int32
			disk.SetFault(func(op errorfs.Op) error {
				if op.Kind != errorfs.OpGetDiskUsage && operationCount.Add(1) == failingIndex {
					return syscall.EIO
				}
				return nil
			})
			var acknowledged []Record
			runWorkload(t, s, func(record Record) { acknowledged = append(acknowledged, record) })
			wasInjected = operationCount.Load() >= failingIndex
			if len(acknowledged) < 2 {
				t.Fatalf("one error at operation %d left %d acknowledged records", failingIndex, len(acknowledged))
			}
			if usedBytes := disk.GetUsedBytes(t); usedBytes > len(acknowledged)*3*blockBytes {
				t.Fatalf("an error at operation %d left %d bytes on disk", failingIndex, usedBytes)
			}
			expectRecords(t, openStore(t, disk.Crash(0, 0)), acknowledged...)
		})
	}
}

func TestFailedWriteIsReportedUntilTheDiskRecovers(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSyncData, errorfs.OpFileSync} {
		runWithStore(t, func(t *testing.T, disk *storetest.Disk, s *Store) {
			record := makeRecord(1, 1)
			disk.FailOperations(kind)
			if err := s.Put(t.Context(), record); !errors.Is(err, syscall.EIO) {
				t.Fatalf("operation kind %d: Put returned %v", kind, err)
			}
			expectAbsent(t, s, record)
			time.Sleep(time.Minute)
			if err := s.CheckWritable(); err == nil {
				t.Fatalf("operation kind %d: the failure is not reported", kind)
			}
			disk.SetFault(nil)
			time.Sleep(2 * maintenanceInterval)
			if err := s.CheckWritable(); err != nil {
				t.Fatalf("operation kind %d: error after recovery is %v", kind, err)
			}
			putRecords(t, s, record)
			expectRecords(t, openStore(t, disk.Crash(0, 0)), record)
		})
	}
}

func TestConcurrentPutsShareSyncs(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *storetest.Disk, s *Store) {
		var syncCount atomic.Int32
		disk.SetFault(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData {
				syncCount.Add(1)
				time.Sleep(time.Millisecond)
			}
			return nil
		})
		var puts sync.WaitGroup
		for number := range 300 {
			puts.Go(func() { putRecords(t, s, makeRecord(number, 1)) })
		}
		puts.Wait()
		if syncCount.Load() > 2 || len(s.ListKeys()) != 300 {
			t.Fatalf("%d records took %d syncs", len(s.ListKeys()), syncCount.Load())
		}
	})
}

func TestBitFlipLosesOnlyItsRecord(t *testing.T) {
	for distance := -headerBytes; distance < 2; distance++ {
		disk := storetest.NewDisk()
		s := openStore(t, disk)
		before, damaged, after := makeRecord(1, 1), makeRecord(2, 1), makeRecord(3, 1)
		putRecords(t, s, before, damaged, after)
		disk.FlipBit(t, damaged.Body, distance)
		for _, store := range []*Store{s, openStore(t, disk)} {
			expectAbsent(t, store, damaged)
			expectRecords(t, store, before, after)
			store.Close()
		}
	}
}

func TestTransientReadErrorKeepsTheRecord(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *storetest.Disk, s *Store) {
		record := makeRecord(1, 2)
		putRecords(t, s, record, makeRecord(2, 1))
		disk.FailOperations(errorfs.OpFileReadAt)
		s.Collect(1, nil)
		time.Sleep(2 * purgeTime)
		if s.RetainRecord(record.Key, 0) {
			t.Fatal("an unreadable record counts as stored")
		}
		disk.SetFault(nil)
		time.Sleep(purgeTime)
		expectRecords(t, openStore(t, disk.Crash(0, 0)), record)
	})
}

func TestCollectedBytesLeaveAnIdleDisk(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *storetest.Disk, s *Store) {
		for number := range 40 {
			putRecords(t, s, makeRecord(number, 1))
		}
		s.Collect(1, nil)
		time.Sleep(time.Second)
		collected, kept := makeRecord(40, 2), makeRecord(41, 3)
		putRecords(t, s, collected, kept)
		s.Collect(2, nil)
		time.Sleep(purgeTime)
		crashed := disk.Crash(0, 0)
		for number := range 41 {
			if crashed.ContainsBytes(t, makeRecord(number, 0).Body[4900:]) {
				t.Fatalf("collected record %d is still on disk", number)
			}
		}
		expectRecords(t, openStore(t, crashed), kept)
	})
}

func TestSteadyLoadRecyclesFilesAndStaleContentIsErased(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *storetest.Disk, s *Store) {
		var createCount atomic.Int32
		disk.SetFault(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate {
				createCount.Add(1)
			}
			return nil
		})
		const epochCount, epochSize = 30, 12
		for number := range epochCount * epochSize {
			if stamp := uint64(number / epochSize); number%epochSize == 0 && stamp >= 2 {
				s.Collect(stamp-2, nil)
			}
			putRecords(t, s, makeRecord(number, uint64(number/epochSize)))
			time.Sleep(time.Second / epochSize)
		}
		if createCount.Load() > 9 {
			t.Fatalf("90 segments needed %d new files", createCount.Load())
		}
		s.Collect(epochCount, nil)
		kept := makeRecord(1000, 100)
		putRecords(t, s, kept) // It overwrites only the start of a recycled file.
		if keys := openStore(t, disk.Crash(0, 0)).ListKeys(); len(keys) > 3*epochSize {
			t.Fatalf("recovery found %d records, so some are from before recycling", len(keys))
		}
		time.Sleep(purgeTime)
		if usedBytes := disk.GetUsedBytes(t); usedBytes != 2*blockBytes {
			t.Fatalf("one live record uses %d bytes", usedBytes)
		}
		expectRecords(t, openStore(t, disk.Crash(0, 0)), kept)
	})
}

func TestStampNeverDecreases(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *storetest.Disk, s *Store) {
		for _, stamp := range []uint64{2, 9, 5} {
			putRecords(t, s, makeRecord(1, stamp))
		}
		s.RetainRecord(makeRecord(1, 0).Key, 12)
		s.Collect(11, nil)
		time.Sleep(purgeTime)
		s = openStore(t, disk.Crash(0, 0))
		s.Collect(8, nil)
		expectRecords(t, s, makeRecord(1, 0))
		s.Collect(9, nil)
		expectAbsent(t, s, makeRecord(1, 0))
	})
}

func TestOpenRefusesUnknownFormatVersion(t *testing.T) {
	disk := storetest.NewDisk()
	openStore(t, disk).Close()
	if _, err := disk.FS.Create(storetest.Directory+"/v2-0000000000000001.segment", vfs.WriteCategoryUnspecified); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(Options{FS: disk.FS, Directory: storetest.Directory}); err == nil {
		t.Fatal("Open accepted format version 2")
	}
}

func TestRecordsSurviveReopenOnTheRealFileSystem(t *testing.T) {
	options := Options{Directory: t.TempDir() + "/nested/store", SegmentBytes: testSegmentBytes}
	records := []Record{
		{Key: Key{9, 9, 9}, Stamp: 9, Body: storetest.GenerateBytes(1, 3*writeBufferBytes+1)}, {Key: Key{8, 8, 8}, Stamp: 9},
	}
	for round := range 3 {
		s, err := Open(options)
		require.NoError(t, err)
		if round == 0 {
			putRecords(t, s, records...)
		}
		for number := range 50 {
			temporary := makeRecord(round*50+number, 1)
			putRecords(t, s, temporary)
			expectRecords(t, s, temporary)
			s.Collect(1, nil)
		}
		expectRecords(t, s, records...)
		s.Close()
		if err := s.Put(t.Context(), records...); !errors.Is(err, ErrClosed) {
			t.Fatalf("Put after Close returned %v", err)
		}
	}
}

// FuzzScanRecords embeds arbitrary bytes before, inside and after a record.
func FuzzScanRecords(f *testing.F) {
	const salt = 0x5eed_0123_4567_89ab
	foreign := newPendingRecord(Record{}).encode(salt + 1)
	f.Add([]byte{}, []byte("body"), []byte{0, 0})
	f.Add([]byte(recordMagic), foreign[:], foreign[:40])
	f.Add(foreign[:], []byte{}, foreign[:])
	f.Fuzz(func(t *testing.T, prefix, body, suffix []byte) {
		record := newPendingRecord(Record{Key: Key{1}, Stamp: 2, Body: body})
		encoded := record.encode(salt)
		foundCount := 0
		garbageBytes := scanRecords(bytes.Join([][]byte{prefix, encoded[:], body, suffix}, nil), salt, func(h header, offset int64) {
			if foundCount++; h != record.header || offset != int64(len(prefix)) {
				t.Fatalf("found header %+v at offset %d", h, offset)
			}
		})
		if foundCount != 1 || garbageBytes > int64(len(prefix)+len(suffix)) {
			t.Fatalf("found %d records and %d garbage bytes", foundCount, garbageBytes)
		}
	})
}

// Only the file at the boundary of two epochs has both garbage and live records.
func TestLongEpochsCompactOneFileEach(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *storetest.Disk, s *Store) {
		var copiedCount atomic.Int32
		disk.SetFault(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt {
				copiedCount.Add(1)
			}
			return nil
		})
		const epochCount, epochSize, recordsPerFile = 20, 101, 4
		for number := range epochCount * epochSize {
			if stamp := uint64(number / epochSize); number%epochSize == 0 && stamp >= 2 {
				s.Collect(stamp-2, nil)
			}
			putRecords(t, s, makeRecord(number, uint64(number/epochSize)))
			time.Sleep(2 * CompactionDelay / epochSize)
		}
		if copiedCount.Load() > epochCount*(recordsPerFile-1) {
			t.Errorf("%d epochs copied %d records", epochCount, copiedCount.Load())
		}
	})
}
