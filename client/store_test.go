package client

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestFileStoreFreesDiskSpaceBeforeItEmptiesOutbox(t *testing.T) {
	store := FileStore{Path: filepath.Join(t.TempDir(), "state.json")}
	require.NoError(t, store.SaveState(State{LastSequence: 1, Pending: &PendingUpload{Body: []byte{1}}}))
	reservedBytes := require.Value(os.Stat(store.Path + ".reserve")).Size()

	// A directory at the temporary path fails the write, which shows that the reserve was deleted before it.
	require.NoError(t, os.Mkdir(store.Path+".tmp", 0o700))
	require.ErrorContains(t, store.SaveState(State{LastSequence: 1}), ".tmp")
	_, err := os.Stat(store.Path + ".reserve")
	require.ErrorIs(t, err, fs.ErrNotExist)

	require.NoError(t, os.Remove(store.Path+".tmp"))
	require.NoError(t, store.SaveState(State{LastSequence: 1}))
	stateBytes := require.Value(os.Stat(store.Path)).Size()
	require.True(t, stateBytes <= reservedBytes, "the state has %d bytes, and the reserve had %d", stateBytes, reservedBytes)
}

func TestFailedWriteLeavesNoTemporaryFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), frozenFileName)
	require.ErrorIs(t, replaceFile(path, func(io.Writer) error { return io.ErrShortWrite }), io.ErrShortWrite)
	_, err := os.Stat(path + ".tmp")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestFailedSaveLeavesNoReserve(t *testing.T) {
	store := FileStore{Path: filepath.Join(t.TempDir(), "state.json")}
	require.NoError(t, os.Mkdir(store.Path+".tmp", 0o700))
	require.ErrorContains(t, store.SaveState(State{LastSequence: 1, Pending: &PendingUpload{}}), ".tmp")
	_, err := os.Stat(store.Path + ".reserve")
	require.ErrorIs(t, err, fs.ErrNotExist)
}
