package store

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

// Each start replaces the manifest. A power loss keeps any subset of the unsynced directory updates.
func TestNewestMarkerNamesAManifestAfterAnyPowerLoss(t *testing.T) {
	const imagesPerWrite = 50
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	s, _ := createStore(t, disk)
	s.Close()
	var listingsMutex sync.Mutex
	var listings [][]string
	s, _ = openStore(t, errorfs.Wrap(storetest.CloneSafeFS{MemFS: disk}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		listingsMutex.Lock()
		defer listingsMutex.Unlock()
		for index := 0; index < imagesPerWrite && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite; index++ {
			image := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
			listings = append(listings, require.Value(image.List(testDirectory)))
		}
		return nil
	})))
	s.Close()
	isNamed := map[string]bool{}
	for _, names := range listings {
		markers := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, "marker.manifest.") })
		require.True(t, len(markers) > 0, "no marker is among %v", names)
		manifest := strings.Split(slices.Max(markers), ".")[3]
		require.True(t, slices.Contains(names, manifest), "%s is not among %v", manifest, names)
		isNamed[manifest] = true
	}
	require.True(t, len(isNamed) > 1, "the start did not replace the manifest")
}
