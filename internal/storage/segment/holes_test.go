package segment

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

// openStoreWithHoles simulates a hole by an unsynced write of zeros, of which a power loss keeps any blocks.
func openStoreWithHoles(t *testing.T, disk *storetest.Disk) *Store {
	s, err := Open(Options{FS: disk.FS, Directory: storetest.Directory, SegmentBytes: 256 << 10, punchHole: func(file vfs.File, hole extent) error {
		_, err := file.WriteAt(make([]byte, hole.end-hole.start), hole.start)
		return err
	}})
	require.NoError(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

// A crashImage is a disk after a power loss, with the records that were acknowledged and not yet collected.
type crashImage struct {
	disk *storetest.Disk
	live map[Key]Record
}

// recordCrashImages puts, replaces and collects records of mixed sizes, and cuts the power before every write.
// Of the unsynced blocks, an image keeps none, half or all.
func recordCrashImages(t *testing.T, seed uint64) (images []crashImage, holeCount int) {
	disk, random := storetest.NewDisk(), rand.New(rand.NewPCG(seed, 0))
	s := openStoreWithHoles(t, disk)
	var mutex sync.Mutex
	live := map[Key]Record{}
	disk.SetFault(func(op errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if op.Kind == errorfs.OpFileWriteAt {
			holeCount++
		}
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			for _, keptPercent := range []int{0, 50, 100} {
				images = append(images, crashImage{disk.Crash(keptPercent, uint64(len(images))), live})
			}
		}
		return nil
	})
	// Images share the map, so it is replaced and never modified.
	updateLive := func(update func(map[Key]Record)) {
		mutex.Lock()
		defer mutex.Unlock()
		live = maps.Clone(live)
		update(live)
	}
	const keyCount = 48
	for range 4 {
		for range 3 {
			var batch []Record
			for range 6 {
				number := random.IntN(keyCount)
				size := []int{300, 3000, 9000, minAlignedBytes}[number%4] + number
				batch = append(batch, Record{Key: Key{byte(number)}, Body: storetest.GenerateBytes(number, size)})
			}
			putRecords(t, s, batch...)
			updateLive(func(live map[Key]Record) {
				for _, record := range batch {
					live[record.Key] = record
				}
			})
		}
		updateLive(func(live map[Key]Record) {
			for range keyCount / 4 {
				delete(live, Key{byte(random.IntN(keyCount))})
			}
		})
		s.CollectFunc(0, func(key Key) bool { return live[key].Body == nil })
		time.Sleep(purgeTime)
	}
	s.Close()
	return images, holeCount
}

// After the restart, the store erases the records that reappeared, the torn ones and the duplicates, and loses power again.
func TestLiveRecordsSurvivePowerLossAtEveryStepOfHolePunching(t *testing.T) {
	for seed := range uint64(2) {
		synctest.Test(t, func(t *testing.T) {
			images, holeCount := recordCrashImages(t, seed)
			require.True(t, holeCount >= 10, "the store punched %d holes, expected at least 10", holeCount)
			for index, image := range images {
				records, recovered := slices.Collect(maps.Values(image.live)), openStoreWithHoles(t, image.disk)
				expectRecords(t, recovered, records...)
				recovered.CollectFunc(0, func(key Key) bool { return image.live[key].Body == nil })
				time.Sleep(purgeTime)
				recovered.Close()
				space := recovered.GetSpace()
				require.True(t, space.GarbageBytes == 0, "image %d keeps %d bytes of garbage", index, space.GarbageBytes)
				recovered = openStoreWithHoles(t, image.disk.Crash(50, uint64(index)))
				expectRecords(t, recovered, records...)
				recovered.Close()
			}
		})
	}
}
