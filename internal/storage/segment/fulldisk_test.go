package segment

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestStoreCreatesItsDirectoryOnceTheDiskHasSpace(t *testing.T) {
	var hasSpace atomic.Bool
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpMkdirAll && !hasSpace.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	store, err := Open(Options{Name: "test", FS: fileSystem, Directory: "/data/records"})
	require.NoError(t, err)
	defer store.Close()
	record := Record{Key: Key{1}, Body: []byte("body")}
	require.ErrorIs(t, store.Put(t.Context(), record), ErrNoSpace)
	hasSpace.Store(true)
	require.NoError(t, store.Put(t.Context(), record))
	if body := require.Value(store.Get(record.Key)); string(body) != "body" {
		t.Errorf("the record has the body %q, expected %q", body, record.Body)
	}
}
