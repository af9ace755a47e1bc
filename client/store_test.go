package client

import (
	"flag"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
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

func TestFailedSaveKeepsReserveOfPendingUpload(t *testing.T) {
	store := FileStore{filepath.Join(t.TempDir(), "state.json")}
	state := State{LastSequence: 1, Pending: &PendingUpload{Body: []byte{1}}}
	require.NoError(t, store.SaveState(state))
	require.NoError(t, os.Mkdir(store.Path+".tmp", 0o700))
	state.LastSequence++
	require.True(t, store.SaveState(state) != nil, "SaveState succeeded although its temporary path is a directory")
	_, err := os.Stat(store.Path + ".reserve")
	require.NoError(t, err)
}

func TestFileStoreAdmitsOneClient(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		store := FileStore{filepath.Join(h.TempDir(), "state.json")}
		other := require.Value(Connect(h.Context(), h.options))
		first := require.Value(other.NewClient("a", ClientOptions{Store: store}))
		for _, sameStore := range []Store{store, &store, struct{ FileStore }{store}} {
			_, err := h.cluster.NewClient("a", ClientOptions{Store: sameStore})
			require.ErrorContains(h, err, store.Path+" is in use")
		}
		other.Close()
		require.Value(h.cluster.NewClient("a", ClientOptions{Store: store}))
		_, err := first.Resume(h.Context())
		require.ErrorContains(h, err, "closed")
	})
}

// Each file in testdata was written by the FileStore of its release.
func TestStateOfEachReleaseOpensWhole(t *testing.T) {
	expected := State{
		ClientID: "user/1 é", TaskID: "task", LastSequence: 7, VersionFloor: 9,
		Pending: &PendingUpload{Ticket: "ticket", ExampleCount: 3, Body: []byte{1, 2}},
	}
	for _, name := range []string{"state-format-1.json", "state-format-2.json"} {
		state := require.Value(FileStore{filepath.Join("testdata", name)}.LoadState())
		require.True(t, reflect.DeepEqual(state, expected), "%s holds %+v, expected %+v", name, state, expected)
	}
}

var fixtureRelease = flag.String("fixture-release", "", "write the state fixture of this release into testdata")

// fixtureState has every field that release 0.4.0 stores.
var fixtureState = State{
	ClientID: "user/1 é", TaskID: "task", LastSequence: 7, VersionFloor: 9, Received: "token", AskAfter: 11, RefreshedAt: 10,
	Pending:  &PendingUpload{Ticket: "ticket", ExampleCount: 3, Body: []byte{1, 2}},
	Deployed: &DeployedModel{TaskID: "task", Parameters: Parameters{"a": {1, 2}, "b": {3}}, Entry: "7", Excess: 1.004},
}

func TestWriteFixture(t *testing.T) {
	if *fixtureRelease == "" {
		t.Skip("-fixture-release is not set")
	}
	directory := filepath.Join("testdata", *fixtureRelease)
	// Mkdir refuses to replace the fixture of an earlier release.
	require.NoError(t, os.Mkdir(directory, 0o755))
	store := FileStore{filepath.Join(directory, "state.json")}
	require.NoError(t, store.SaveState(fixtureState))
	require.NoError(t, os.Remove(store.Path+".reserve"))
}

func TestStateWithDeployedModelOfEachReleaseOpensWhole(t *testing.T) {
	paths := require.Value(filepath.Glob("testdata/*/state.json"))
	require.True(t, len(paths) > 0, "testdata has no release's directory")
	for _, path := range paths {
		state := require.Value(FileStore{path}.LoadState())
		require.True(t, reflect.DeepEqual(state, fixtureState), "%s holds %+v, expected %+v", path, state, fixtureState)
	}
}

func TestDamagedModelFileIsNoIncumbent(t *testing.T) {
	store := FileStore{filepath.Join(t.TempDir(), "state.json")}
	model := &DeployedModel{TaskID: "task", Parameters: Parameters{"a": {1, 2}, "b": {3}}, Entry: "7", Excess: 1.004}
	require.NoError(t, store.SaveState(State{Deployed: model}))
	require.True(t, reflect.DeepEqual(require.Value(store.LoadState()).Deployed, model), "the stored model differs")
	content := require.Value(os.ReadFile(store.Path + modelSuffix))
	for offset := range content {
		content[offset] ^= 1
		require.NoError(t, os.WriteFile(store.Path+modelSuffix, content, 0o600))
		require.True(t, require.Value(store.LoadState()).Deployed == nil, "a bit flip at offset %d was not detected", offset)
		content[offset] ^= 1
	}
}
