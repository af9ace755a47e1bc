package client

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/gofrs/flock"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestConnectDoesNotDisturbConcurrentWriteOfCacheFile(t *testing.T) {
	runWithHarness(t, Options{CacheDirectory: t.TempDir()}, func(h *harness) {
		key, body := h.cluster.loadCacheFile(referenceFileName)
		path := filepath.Join(h.options.CacheDirectory, referenceFileName)
		// Another writer holds the lock, and has yet to rename its temporary file.
		lock := flock.New(path + ".lock")
		require.True(h, require.Value(lock.TryLock()), "%s is still locked after Connect", lock.Path())
		require.NoError(h, os.Rename(path, path+".tmp"))
		require.Value(Connect(h.Context(), h.options)).Close()
		require.NoError(h, h.cluster.saveCacheFile(referenceFileName, key, body))
		require.NoError(h, os.Rename(path+".tmp", path))
		require.NoError(h, lock.Close())

		require.NoError(h, h.cluster.saveCacheFile(referenceFileName, "later", body))
		key, _ = h.cluster.loadCacheFile(referenceFileName)
		require.True(h, key == "later", "the key is %q after the release of the lock, expected %q", key, "later")
	})
}
