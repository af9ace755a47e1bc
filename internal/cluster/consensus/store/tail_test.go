package store

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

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
