package store

import (
	"bytes"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func TestTornWriteInRecycledWALIsNoBadChecksum(t *testing.T) {
	for file, data := range readLogFiles(t, 1) {
		if file.isWAL {
			offset := (len(data) - 1) / sectorBytes * sectorBytes
			require.True(t, !file.hasBadChecksum(data[:offset]), "%s truncated at offset %d has a bad checksum", file.name, offset)
			// Release 0.3.0 reuses WAL files, so an unwritten sector keeps the data of an earlier record.
			torn := slices.Concat(data[:offset], bytes.Repeat([]byte("earlier record"), sectorBytes))
			require.True(xfail.Mark(t), !file.hasBadChecksum(torn),
				"%s with an unwritten sector at offset %d has a bad checksum", file.name, offset)
		}
	}
}
