package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// Release 0.3.0 has no commit counter, and writes a new WAL over an earlier one.
// So the sectors that a power loss leaves unwritten have that WAL's records, and not zeros.
func TestTornWriteInRecycledWALIsNoBadChecksum(t *testing.T) {
	const syncedIndex, earlierEntryCount = 42, 40
	disk := vfs.NewMem()
	s, _ := createStore(t, disk)
	readWAL := func() (path string, data []byte) {
		path = disk.PathJoin(testDirectory, findNewestLogFiles(require.Value(disk.List(testDirectory)))[0].name)
		return path, require.Value(readFile(disk, path))
	}
	for index := uint64(2); index < 2+earlierEntryCount; index++ {
		require.NoError(t, appendEntries(s, 2, index, index, 100))
	}
	_, earlier := readWAL()
	require.NoError(t, s.db.Flush())
	require.NoError(t, appendEntries(s, 2, syncedIndex, syncedIndex, 100))
	_, synced := readWAL()
	require.NoError(t, appendEntries(s, 2, syncedIndex+1, syncedIndex+1, 3*sectorBytes))
	path, complete := readWAL()
	s.Close()

	// hasLostCommits opens the store with the first writtenBytes of the new WAL over the earlier one.
	hasLostCommits := func(writtenBytes int) bool {
		crashed := vfs.NewMem()
		require.Value(vfs.Clone(disk, crashed, testDirectory, testDirectory))
		require.NoError(t, crashed.Remove(s.getWatermarkPath()))
		file := require.Value(crashed.Create(path, vfs.WriteCategoryUnspecified))
		require.Value(file.Write(slices.Concat(complete[:writtenBytes], earlier[writtenBytes:])))
		require.NoError(t, file.Close())
		reopened, contents := openStore(t, crashed)
		defer reopened.Close()
		lastIndex := require.Value(reopened.Log.LastIndex())
		require.True(t, lastIndex == syncedIndex, "the log ends at index %d, expected %d", lastIndex, syncedIndex)
		return contents.HasLostCommits
	}
	require.True(t, !hasLostCommits(len(synced)), "a recycled WAL without a torn write counts as damaged")
	isTornWriteDamage := hasLostCommits((len(synced)/sectorBytes + 1) * sectorBytes)
	require.True(xfail.Mark(t), !isTornWriteDamage, "a torn write of a record that was never synced counts as damage")
}
