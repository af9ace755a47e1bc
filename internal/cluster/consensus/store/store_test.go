package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/consensus/wire"
	"github.com/acfl/acfl/internal/testutil/require"
)

const testDirectory = "store"

func tryOpenStore(fs vfs.FS) (*Store, *Contents, error) {
	return Open(fs, testDirectory, slog.New(slog.DiscardHandler))
}

func openStore(t require.TestingT, fs vfs.FS) (*Store, *Contents) {
	t.Helper()
	s, contents, err := tryOpenStore(fs)
	require.NoError(t, err)
	return s, contents
}

// createStore returns a store that is bootstrapped at index 1.
func createStore(t require.TestingT, fs vfs.FS) (*Store, *Contents) {
	s, _ := openStore(t, fs)
	require.NoError(t, s.Bootstrap(&wire.Identity{RaftId: 1}, &wire.Membership{Index: 1}))
	s.Close()
	return openStore(t, fs)
}

func appendEntries(s *Store, term, firstIndex, lastIndex uint64, dataBytes int) error {
	message := &raftpb.Message{Term: &term, Vote: new(uint64(1)), Commit: new(uint64(1))}
	for index := firstIndex; index <= lastIndex; index++ {
		message.Entries = append(message.Entries, &raftpb.Entry{Term: &term, Index: &index, Data: make([]byte, dataBytes)})
	}
	return s.Append([]*raftpb.Message{message})
}

func listPairs(t require.TestingT, reader kv.Reader, start, end []byte) (pairs []string) {
	require.NoError(t, reader.Scan(start, end, func(key, value []byte) bool {
		pairs = append(pairs, fmt.Sprintf("%x=%d", key, len(value)))
		return true
	}))
	return pairs
}

// The same writes give the same reads as kv.Memory, and the same hash wherever
// the batches end.
func TestStateMatchesMemory(t *testing.T) {
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xff}), 0, 3)
	valueSizes := rapid.IntRange(0, minPageBytes)
	rapid.Check(t, func(t *rapid.T) {
		s, contents := createStore(t, vfs.NewMem())
		defer s.Close()
		expected, batch, singleBatch := kv.NewMemory(), s.NewBatch(contents.Applied), s.NewBatch(contents.Applied)
		var writtenKeys [][]byte
		requireEqualValues := func(t *rapid.T, getValue func([]byte) ([]byte, error)) {
			for _, key := range writtenKeys {
				value, err := getValue(key)
				expectedValue, _ := expected.Get(key)
				if err != nil || !bytes.Equal(value, expectedValue) || (value == nil) != (expectedValue == nil) {
					t.Fatalf("Get(%x) returned %d bytes and error %v, expected %d bytes", key, len(value), err, len(expectedValue))
				}
			}
		}
		requireEqualReads := func(t *rapid.T, reader kv.Reader) {
			start, end := keys.Draw(t, "start"), rapid.OneOf(keys, rapid.Just([]byte(nil))).Draw(t, "end")
			requireEqualValues(t, reader.Get)
			if actual, expected := fmt.Sprint(listPairs(t, reader, start, end)), fmt.Sprint(listPairs(t, expected, start, end)); actual != expected {
				t.Fatalf("Scan returned %s, expected %s", actual, expected)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				key, value := keys.Draw(t, "key"), make([]byte, valueSizes.Draw(t, "valueBytes"))
				writtenKeys = append(writtenKeys, key)
				previousHash := batch.GetStateHash()
				for _, target := range []kv.Store{expected, batch, singleBatch} {
					target.Set(key, value)
				}
				if batch.GetStateHash() == previousHash {
					t.Fatal("a write did not change the state hash")
				}
			},
			"delete": func(t *rapid.T) {
				key := keys.Draw(t, "key")
				for _, target := range []kv.Store{expected, batch, singleBatch} {
					target.Delete(key)
				}
			},
			"delete range": func(t *rapid.T) {
				start, end := keys.Draw(t, "start"), keys.Draw(t, "end")
				for _, target := range []kv.Store{expected, batch, singleBatch} {
					target.DeleteRange(start, end)
				}
			},
			"commit": func(t *rapid.T) {
				applied, err := batch.Commit(&wire.Position{Index: batch.baseIndex + 1})
				require.NoError(t, err)
				batch = s.NewBatch(applied)
				snapshot, err := s.NewSnapshot()
				require.NoError(t, err)
				requireEqualReads(t, snapshot)
				requireEqualValues(t, s.Get)
			},
			"": func(t *rapid.T) {
				requireEqualReads(t, batch)
				if batch.GetStateHash() != singleBatch.GetStateHash() {
					t.Fatal("the state hash depends on batch boundaries")
				}
			},
		})
	})
}

func TestOverwrittenAndCompactedLogSurvivesCrash(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s, contents := createStore(t, disk)
	defer s.Close()
	require.NoError(t, appendEntries(s, 2, 2, 9, 1))
	_, err := s.NewBatch(contents.Applied).Commit(&wire.Position{Term: 2, Index: 4})
	require.NoError(t, err)
	require.NoError(t, s.DeleteEntries(&wire.Position{Term: 2, Index: 3}))
	require.NoError(t, appendEntries(s, 3, 5, 6, 1))

	restarted, _ := openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	defer restarted.Close()
	entries, err := restarted.Log.Entries(4, 7, math.MaxUint64)
	require.NoError(t, err)
	actual := fmt.Sprint(restarted.GetLastPosition().Index, restarted.GetHardState().GetTerm(), restarted.GetHardState().GetCommit(),
		entries[0].GetTerm(), entries[1].GetTerm())
	if expected := "6 3 4 2 3"; actual != expected {
		t.Fatalf("last index, term, commit index and the terms of entries 4 and 5 are %s, expected %s", actual, expected)
	}
}

func TestTornTailIsNotDamageButEarlierBadChecksumIs(t *testing.T) {
	const entryCount, entryBytes = 20, 10_000
	for offsetFromEnd, isDamage := range map[int]bool{entryBytes / 2: false, entryBytes * entryCount / 2: true} {
		disk := vfs.NewCrashableMem()
		s, _ := createStore(t, disk)
		for index := range uint64(entryCount) {
			require.NoError(t, appendEntries(s, 2, index+2, index+2, entryBytes))
		}
		crashed := disk.CrashClone(vfs.CrashCloneCfg{})
		s.Close()
		names, err := crashed.List(testDirectory)
		require.NoError(t, err)
		for _, name := range names {
			if data, _ := crashed.UnsafeGetFileDataBuffer(crashed.PathJoin(testDirectory,
				name)); strings.HasSuffix(name, ".log") && len(data) > offsetFromEnd {
				data[len(data)-offsetFromEnd] ^= 1
			}
		}
		s, _, err = tryOpenStore(crashed)
		if errors.Is(err, ErrDamaged) != isDamage {
			t.Fatalf("a bad byte %d before the end gave error %v", offsetFromEnd, err)
		}
		if !isDamage {
			if lastIndex := s.GetLastPosition().Index; lastIndex != entryCount {
				t.Fatalf("the log ends at %d, expected %d", lastIndex, entryCount)
			}
			s.Close()
		}
	}
}

func TestMissingWritesAreDamage(t *testing.T) {
	for expected, loseWrites := range map[string]func(*Store) error{
		"log entry 3 is missing": func(s *Store) error { return s.db.Delete(formatNumberedKey(logPrefix, 3), pebble.Sync) },
		"identity record":        func(s *Store) error { return s.db.Delete([]byte(identityKey), pebble.Sync) },
		"holds 2 applied entries": func(s *Store) error {
			_, err := s.NewBatch(&wire.Applied{Position: &wire.Position{Index: 3}}).Commit(&wire.Position{Index: 4})
			return err
		},
	} {
		disk := vfs.NewMem()
		s, _ := createStore(t, disk)
		require.NoError(t, errors.Join(appendEntries(s, 2, 2, 5, 1), loseWrites(s)))
		s.Close()
		if _, _, err := tryOpenStore(disk); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), expected) {
			t.Fatalf("error is %v, expected damage: %s", err, expected)
		}
	}
}

func TestNewerFormatIsRefusedButIsNotDamage(t *testing.T) {
	disk := vfs.NewMem()
	s, _ := createStore(t, disk)
	require.NoError(t, s.saveRecord([]byte(identityKey), &wire.Identity{FormatVersion: formatVersion + 1}))
	s.Close()
	if _, _, err := tryOpenStore(disk); err == nil || errors.Is(err, ErrDamaged) {
		t.Fatalf("error is %v, expected a version error", err)
	}
}

// Each disk operation fails in turn, across WAL rotations and flushes.
func TestAcknowledgedAppendSurvivesAnyDiskError(t *testing.T) {
	for failingStep := int64(1); ; failingStep++ {
		disk := vfs.NewCrashableMem()
		s, _ := createStore(t, disk)
		s.Close()
		var stepCount atomic.Int64
		s, _, err := tryOpenStore(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if stepCount.Add(1) == failingStep {
				return syscall.EIO
			}
			return nil
		})))
		acknowledgedIndex := uint64(1)
		if err == nil {
			for err == nil && acknowledgedIndex < 8 {
				if err = appendEntries(s, 2, acknowledgedIndex+1, acknowledgedIndex+1, 100_000); err == nil {
					acknowledgedIndex++
				}
			}
			s.Close()
		}
		if err != nil && !errors.Is(err, syscall.EIO) {
			t.Fatalf("step %d: error is %v, expected the disk's", failingStep, err)
		}
		s, _ = openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
		lastIndex := s.GetLastPosition().Index
		s.Close()
		if lastIndex < acknowledgedIndex {
			t.Fatalf("step %d: the log ends at %d, but %d was acknowledged", failingStep, lastIndex, acknowledgedIndex)
		}
		if stepCount.Load() < failingStep {
			return
		}
	}
}

func TestInstallReplacesStateAndLog(t *testing.T) {
	source, sourceContents := createStore(t, vfs.NewMem())
	defer source.Close()
	batch := source.NewBatch(sourceContents.Applied)
	for index := range 5 {
		batch.Set(make([]byte, index), make([]byte, maxPageBytes/2))
	}
	applied, err := batch.Commit(&wire.Position{Term: 3, Index: 5})
	require.NoError(t, err)
	sent, err := source.NewSnapshot()
	require.NoError(t, err)

	disk := vfs.NewCrashableMem()
	target, contents := createStore(t, disk)
	defer target.Close()
	require.NoError(t, errors.Join(appendEntries(target, 2, 2, 9, 1), target.SaveFence(7, &wire.Incarnation{Number: 3})))
	batch = target.NewBatch(contents.Applied)
	batch.Set([]byte("obsolete"), []byte("cached"))
	_, err = batch.Commit(&wire.Position{Term: 2, Index: 2})
	require.NoError(t, err)
	_, err = target.Get([]byte("obsolete"))
	require.NoError(t, err)
	earlier, err := target.NewSnapshot()
	require.NoError(t, err)
	staging, err := target.NewStaging()
	require.NoError(t, err)
	require.NoError(t, sent.ScanPages(staging.AddPage))
	for _, page := range [][]byte{{0, 0}, {9, 1}} {
		if staging.AddPage(page) == nil {
			t.Fatalf("the out-of-order or truncated page %v was accepted", page)
		}
	}
	require.NoError(t, target.Install(staging, &raftpb.Message{Term: new(uint64(3)), Commit: new(uint64(5))}, applied, contents.Membership))
	staging.Discard()
	if value, err := target.Get([]byte("obsolete")); value != nil || err != nil {
		t.Fatalf("a replaced key has value %q and error %v", value, err)
	}
	if _, err := earlier.Get([]byte("obsolete")); !errors.Is(err, ErrClosed) {
		t.Fatalf("a snapshot from before Install gave error %v, expected ErrClosed", err)
	}

	restarted, contents := openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	defer restarted.Close()
	received, err := restarted.NewSnapshot()
	require.NoError(t, err)
	actual := fmt.Sprint(listPairs(t, received, nil, nil), contents.Applied.StateHash,
		restarted.GetLastPosition().Index, contents.Fences[7].GetNumber())
	if expected := fmt.Sprint(listPairs(t, sent, nil, nil), applied.StateHash, 5, 3); actual != expected {
		t.Fatalf("pairs, hash, last index and fence are %s, expected %s", actual, expected)
	}
}

func FuzzVisitPairs(f *testing.F) {
	f.Add([]byte{1, 'k', 2, 'v', 'v'})
	f.Add([]byte{1, 'k', 9})
	f.Fuzz(func(t *testing.T, pairs []byte) {
		byteCount := 0
		isComplete, err := visitPairs(pairs, func(key, value []byte) bool {
			byteCount += 2 + len(key) + len(value)
			return true
		})
		if isComplete != (err == nil) || byteCount > len(pairs) {
			t.Fatalf("visited %d of %d bytes, complete %v, error %v", byteCount, len(pairs), isComplete, err)
		}
	})
}
