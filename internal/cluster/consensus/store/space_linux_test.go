package store

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestPreallocatedLogCountsAsTaken(t *testing.T) {
	const preallocatedBytes = 1 << 20
	directory := t.TempDir()
	file := require.Value(vfs.Default.Create(filepath.Join(directory, "000001.log"), vfs.WriteCategoryUnspecified))
	defer file.Close()
	if err := file.Preallocate(0, preallocatedBytes); err != nil {
		t.Skipf("the file system cannot preallocate: %v", err)
	}
	if byteCount := CountWALBytes(vfs.Default, directory); byteCount < preallocatedBytes {
		t.Errorf("the logs take %d bytes, expected at least %d", byteCount, preallocatedBytes)
	}
}
