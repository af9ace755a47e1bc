package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

func findNewestWAL(disk vfs.FS) (path string) {
	names := slices.DeleteFunc(require.Value(disk.List(testDirectory)), func(name string) bool { return !strings.HasSuffix(name, ".log") })
	return disk.PathJoin(testDirectory, slices.Max(names))
}

// tryOpenIntactStore is tryOpenStore, but reports lost commits as ErrDamaged.
func tryOpenIntactStore(disk vfs.FS) (*Store, *Contents, error) {
	s, contents, err := tryOpenStore(disk)
	if err == nil && contents.HasLostCommits {
		s.Close()
		return nil, nil, ErrDamaged
	}
	return s, contents, err
}

// getNewestWAL returns the content of the newest WAL, which the caller may modify.
func getNewestWAL(t *testing.T, disk *vfs.MemFS) []byte {
	data, err := disk.UnsafeGetFileDataBuffer(findNewestWAL(disk))
	require.NoError(t, err)
	return data
}

func TestBadChecksumBeforeLargeSyncedRecordsIsDamage(t *testing.T) {
	for _, entryBytes := range []int{2_000, 20_000} {
		disk := vfs.NewCrashableMem()
		s, _ := createStore(t, disk)
		for index := uint64(2); len(getNewestWAL(t, disk)) < 3<<20; index++ {
			require.NoError(t, appendEntries(s, 2, index, index, entryBytes))
		}
		s.Close()
		for _, offsetFromEnd := range []int{150_000, 500_000, 1_000_000} {
			damaged := disk.CrashClone(vfs.CrashCloneCfg{})
			data := getNewestWAL(t, damaged)
			data[len(data)-offsetFromEnd] ^= 0x11
			reopened, _, err := tryOpenIntactStore(damaged)
			if err == nil {
				t.Errorf("a bad byte %d before the end dropped %d synced entries of %d bytes without an error",
					offsetFromEnd, s.GetLastPosition().Index-reopened.GetLastPosition().Index, entryBytes)
				reopened.Close()
			} else {
				require.ErrorIs(t, err, ErrDamaged)
			}
		}
	}
}

// The power fails before each disk write in turn, and again after the next start.
func TestTwoPowerLossesAreNotDamage(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	s, _ := createStore(t, disk)
	s.Close()
	var imagesMutex sync.Mutex
	images := map[string]*vfs.MemFS{}
	s, contents := openStore(t, errorfs.Wrap(storetest.CloneSafeFS{MemFS: disk}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			imagesMutex.Lock()
			defer imagesMutex.Unlock()
			images[fmt.Sprint(len(images), " to ", operation.Path)] = disk.CrashClone(vfs.CrashCloneCfg{
				UnsyncedDataPercent: 50 * random.IntN(3), RNG: random,
			})
		}
		return nil
	})))
	applied := contents.Applied
	for index := uint64(2); index < 14; index++ {
		appendErr := appendEntries(s, 2, index, index, 70_000)
		var err error
		applied, err = s.NewBatch(applied).Commit(&wire.Position{Term: 2, Index: index})
		require.NoError(t, errors.Join(appendErr, err))
		// Each flush starts a WAL, in a recycled file after the first.
		if index%3 == 0 {
			require.NoError(t, s.db.Flush())
		}
	}
	s.Close()
	for write, image := range images {
		for start := range 2 {
			s, _, err := tryOpenIntactStore(image)
			if err != nil {
				t.Errorf("start %d after a power loss before write %s: %v", start+1, write, err)
				break
			}
			require.NoError(t, s.SaveIdentity(contents.Identity))
			image = image.CrashClone(vfs.CrashCloneCfg{})
			s.Close()
		}
	}
}
