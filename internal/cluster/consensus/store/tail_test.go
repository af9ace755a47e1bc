package store

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
	"github.com/acfl/acfl/internal/testutil/require"
)

// readLogFiles returns the newest WAL and manifest of a running store, after flushCount flushes and some appends.
func readLogFiles(t *testing.T, flushCount int) map[logFile][]byte {
	disk := vfs.NewCrashableMem()
	s, _ := createStore(t, disk)
	defer s.Close()
	for range flushCount {
		require.NoError(t, s.db.Flush())
	}
	for index := uint64(2); index < 5; index++ {
		require.NoError(t, appendEntries(s, 2, index, index, 300))
	}
	contents := map[logFile][]byte{}
	for _, file := range findNewestLogFiles(require.Value(disk.List(testDirectory))) {
		contents[file] = require.Value(readFile(disk, disk.PathJoin(testDirectory, file.name)))
	}
	if len(contents) != 2 {
		t.Fatalf("found %d log files, expected a WAL and a manifest", len(contents))
	}
	return contents
}

func TestFlippedBitAtAnyOffsetIsBadChecksum(t *testing.T) {
	for file, data := range readLogFiles(t, 1) {
		for offset := range data {
			damaged := bytes.Clone(data)
			damaged[offset] ^= 0x40
			if !file.hasBadChecksum(damaged) {
				t.Errorf("a flipped bit at offset %d of %d in %s is undetected", offset, len(data), file.name)
			}
		}
	}
}

func TestTornTailIsNoBadChecksum(t *testing.T) {
	for file, data := range readLogFiles(t, 1) {
		for offset := range len(data) + 1 {
			if file.hasBadChecksum(data[:offset]) {
				t.Errorf("%s truncated at offset %d has a bad checksum", file.name, offset)
			}
		}
		for offset := 0; offset < len(data); offset += sectorBytes {
			torn := bytes.Clone(data)
			clear(torn[offset:min(offset+sectorBytes, len(data))])
			if file.hasBadChecksum(torn) {
				t.Errorf("%s with an unwritten sector at offset %d has a bad checksum", file.name, offset)
			}
		}
	}
}

func TestContentOfRecycledWALIsNoBadChecksum(t *testing.T) {
	var earlier []byte
	for file, data := range readLogFiles(t, 0) {
		if file.isWAL {
			earlier = data
		}
	}
	for file, data := range readLogFiles(t, 1) {
		for offset := range earlier {
			if file.isWAL && file.hasBadChecksum(slices.Concat(data, earlier[offset:])) {
				t.Errorf("%s followed by an earlier WAL from offset %d has a bad checksum", file.name, offset)
			}
		}
	}
}

// The first WAL of a store has shorter chunk headers than the later ones, and a closed WAL ends in a trailer.
func TestIntactLogIsNoBadChecksum(t *testing.T) {
	for _, dataBytes := range slices.Concat([]int{0, 300, 3 * walBlockBytes}, listSizesNearBlockEnd()) {
		disk := vfs.NewCrashableMem()
		s, _ := openStore(t, disk)
		require.NoError(t, s.Bootstrap(&wire.Identity{RaftId: 1}, &wire.Membership{Index: 1}))
		for index := range 3 {
			require.NoError(t, s.db.LogData(make([]byte, dataBytes), pebble.Sync))
			crashed, crashedContents := openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
			crashed.Close()
			s.Close()
			var contents *Contents
			s, contents = openStore(t, disk)
			if contents.HasLostCommits || crashedContents.HasLostCommits {
				t.Errorf("record %d of %d bytes: HasLostCommits is %t after Close and %t after a crash, expected false",
					index, dataBytes, contents.HasLostCommits, crashedContents.HasLostCommits)
			}
		}
		s.Close()
	}
}

func listSizesNearBlockEnd() (sizes []int) {
	for size := walBlockBytes - 300; size < walBlockBytes; size += 7 {
		sizes = append(sizes, size)
	}
	return sizes
}

func TestFlippedBitAfterBlockPaddingIsBadChecksum(t *testing.T) {
	for _, dataBytes := range listSizesNearBlockEnd() {
		disk := vfs.NewCrashableMem()
		s, _ := openStore(t, disk)
		require.NoError(t, s.Bootstrap(&wire.Identity{RaftId: 1}, &wire.Membership{Index: 1}))
		for range 2 {
			require.NoError(t, s.db.LogData(make([]byte, dataBytes), pebble.Sync))
			require.NoError(t, s.db.LogData(make([]byte, 300), pebble.Sync))
			file := findNewestLogFiles(require.Value(disk.List(testDirectory)))[0]
			data := require.Value(readFile(disk, disk.PathJoin(testDirectory, file.name)))
			data[len(data)-1] ^= 0x40
			if !file.hasBadChecksum(data) {
				t.Errorf("a flipped bit in %s after a record of %d bytes is undetected", file.name, dataBytes)
			}
			s.Close()
			s, _ = openStore(t, disk)
		}
		s.Close()
	}
}

// A torn write that is followed by earlier content, and not by zeros, cannot be told from a bad checksum.
func TestNewWALHasNoEarlierContent(t *testing.T) {
	const dataBytes = 10 << 10
	disk := vfs.NewMem()
	s, _ := createStore(t, disk)
	defer s.Close()
	for index := uint64(2); index < 8; index++ {
		require.NoError(t, appendEntries(s, 2, index, index, dataBytes))
		require.NoError(t, s.db.Flush())
		file := findNewestLogFiles(require.Value(disk.List(testDirectory)))[0]
		size := require.Value(disk.Stat(disk.PathJoin(testDirectory, file.name))).Size()
		require.True(t, size < dataBytes, "the new WAL %s has %d bytes", file.name, size)
	}
}
