package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/publish"
)

func TestPublishedModelsReachDeviceWithoutToken(t *testing.T) {
	t.Parallel()
	c, directory := startTestCluster(t, 1, nil), filepath.Join(t.TempDir(), "site")
	host := httptest.NewServer(http.FileServer(http.Dir(directory)))
	defer host.Close()
	options := client.SelectOptions{BaseURL: host.URL, StateDirectory: t.TempDir()}
	selectWeight := func() float32 {
		return require.Value(client.SelectModel(t.Context(), options, func(model *client.Model) (float64, error) {
			return 100 - 10*float64(model.Parameters["weight"][0]), nil
		})).Parameters["weight"][0]
	}
	var group uint64
	contributeUpdates := func(firstIndex, count int) {
		for index := range count {
			_, receipt := c.contributeUpdate(0, fmt.Sprint("device-", firstIndex+index))
			group = receipt.Group
		}
		c.requireOutput("Published version", "epoch", "flush")
	}
	expectUpdatedCount := func(expected int) {
		t.Helper()
		result := queryCluster[publish.Result](c, "model", "publish", directory)
		require.True(t, len(result.UpdatedGroups) == expected, "the result is %+v, expected %d updated groups", result, expected)
	}
	c.requireFailure(`no task "default"`, "model", "publish", directory)
	c.requireFailure("expected f32, f16, bf16 or i8", "model", "publish", directory, "--encoding", "packed")
	c.requireFailure("expected a local path", "model", "publish", "s3://bucket/models")
	c.createTask()
	c.requireOutput("An operator set", "settings", "set", "grouping.min_publication_clients=6")
	contributeUpdates(0, 4)
	c.requireOutput("1 groups await", "model", "publish", directory)
	require.True(t, selectWeight() == 0, "the model of 4 clients is public")
	contributeUpdates(4, 4)
	expectUpdatedCount(1)
	firstWeight := selectWeight()
	contributeUpdates(8, 4)
	expectUpdatedCount(0)
	require.True(t, firstWeight > 0 && selectWeight() == firstWeight, "the weight is %v, and was %v", selectWeight(), firstWeight)

	groups := queryCluster[api.GroupList](c, "groups").Groups
	checkpoint := groups[slices.IndexFunc(groups, func(listed api.Group) bool { return listed.ID == group })].Checkpoints[0]
	ctx, cancel := context.WithCancel(t.Context())
	watcher, watchResult := newRootCommand(), make(chan error)
	watcher.SetArgs([]string{"model", "publish", directory, "--watch", "--interval", "20ms", "--operator-dir", c.GetOperatorDirectory()})
	watcher.SetOut(io.Discard)
	watcher.SetErr(t.Output())
	go func() { watchResult <- watcher.ExecuteContext(ctx) }()
	contributeUpdates(12, 4)
	require.WaitUntil(t, testTimeout, "the device has the next model", func() bool { return selectWeight() > firstWeight })
	c.requireFailure("another publisher", "model", "publish", directory)
	c.requireOutput("rollback", "group", "rollback", group, "--to-version", checkpoint.Version)
	require.WaitUntil(t, testTimeout, "the device has dropped the withdrawn model", func() bool { return selectWeight() < firstWeight })
	cancel()
	require.NoError(t, <-watchResult)
	require.NoError(t, c.Kill(1))
	require.True(t, selectWeight() < firstWeight, "the device has another model while the cluster is down")
}

func TestPublishedDirectoryContinuesAfterRestoreButNotAfterRecreation(t *testing.T) {
	t.Parallel()
	c, directory, backupFile := startTestCluster(t, 1, nil), t.TempDir(), filepath.Join(t.TempDir(), "backup")
	modelFile := writeTestFile(t, filepath.Join(t.TempDir(), "model"), encodeTensors(newWeight(1), newBias(2)))
	c.requireOutput("Task", "task", "create", modelFile, "--frozen", "bias", "--task", "emoji")
	c.requireOutput("Manifest", "model", "publish", directory, "--task", "emoji")
	manifest := readManifest(t, directory)
	frozen := require.Value(os.Stat(filepath.Join(directory, api.ModelDirectoryName, manifest.Frozen.GetName())))
	require.True(t, frozen.Mode().Perm() == 0o644, "a published file has the mode %v", frozen.Mode())

	c.requireOutput("Wrote", "backup", backupFile, "--task", "emoji")
	c.requireOutput("deleted", "task", "delete", "emoji", "--yes")
	c.requireOutput("restore", "restore", backupFile, "--task", "emoji")
	c.requireOutput("Manifest", "model", "publish", directory, "--task", "emoji")
	c.requireOutput("deleted", "task", "delete", "emoji", "--yes")
	c.requireOutput("Task", "task", "create", modelFile, "--frozen", "bias", "--task", "emoji")
	c.requireFailure("publish to another directory", "model", "publish", directory, "--task", "emoji", "--watch")
}

func readManifest(t *testing.T, directory string) (manifest api.Manifest) {
	require.NoError(t, json.Unmarshal(readTestFile(t, directory, api.ManifestFileName), &manifest))
	return manifest
}

func TestPrivateTaskIsPublishedWithoutFurtherClients(t *testing.T) {
	t.Parallel()
	c, directory := startTestCluster(t, 1, nil), t.TempDir()
	modelFile := writeTestFile(t, filepath.Join(t.TempDir(), "model"), encodeTensors(newWeight(0), newBias(0)))
	c.taskID = queryCluster[api.Task](c, "task", "create", modelFile,
		"--signature-size", testSignatureSize, "--privacy-clip-norm", 1, "--privacy-epsilon", 1000).TaskID
	for index := range 20 {
		c.contributeUpdate(0, fmt.Sprint("device-", index))
	}
	for range 2 {
		c.requireCode(c.sendRequest(0, c.Credentials.AdminToken, "POST /v1/flush", []byte(`{"advance_s":21600}`)), "")
	}
	c.requireOutput("Manifest", "model", "publish", directory)
	require.True(t, len(readManifest(t, directory).Groups) > 0, "no group of the private task is published")
}

func TestMergedGroupStaysPublishedUntilItsSuccessorIs(t *testing.T) {
	t.Parallel()
	c, directory := startTestCluster(t, 1, nil), t.TempDir()
	c.createTask()
	c.requireOutput("An operator set", "settings", "set", "grouping.min_publication_clients=4", "grouping.min_release_clients=4")
	publishUpdates := func(prefix string) (manifest api.Manifest, group uint64) {
		for index := range 4 {
			_, receipt := c.contributeUpdate(0, fmt.Sprint(prefix, index))
			group = receipt.Group
		}
		c.requireOutput("Published version", "epoch", "flush")
		c.requireOutput("Manifest", "model", "publish", directory)
		return readManifest(t, directory), group
	}
	_, merged := publishUpdates("first-")
	successor := merged%testInitialSeeds + 1
	// Any other random seed could win the next clients.
	for id := uint64(1); id <= testInitialSeeds; id++ {
		if id != successor {
			c.requireOutput("merge", "group", "merge", id, "--into", successor)
		}
	}
	c.requireOutput("Manifest", "model", "publish", directory)
	manifest := readManifest(t, directory)
	require.True(t, manifest.FindGroup(merged) != nil && manifest.Successors[merged] == successor,
		"after the merge the manifest is %+v", manifest)
	manifest, _ = publishUpdates("second-")
	require.True(t, manifest.FindGroup(merged) == nil && manifest.FindGroup(successor) != nil, "the last manifest is %+v", manifest)
}

func TestRestoreOverLiveTaskWithdrawsPublishedModels(t *testing.T) {
	t.Parallel()
	c, directory, backupFile := startTestCluster(t, 1, nil), t.TempDir(), filepath.Join(t.TempDir(), "backup")
	host := httptest.NewServer(http.FileServer(http.Dir(directory)))
	defer host.Close()
	options := client.SelectOptions{BaseURL: host.URL, StateDirectory: t.TempDir()}
	// Each later model has a larger weight, so the device rule alone never returns to an earlier one.
	publishAndSelectWeight := func() float32 {
		c.requireOutput("Manifest", "model", "publish", directory)
		return require.Value(client.SelectModel(t.Context(), options, func(model *client.Model) (float64, error) {
			return 100 - 10*float64(model.Parameters["weight"][0]), nil
		})).Parameters["weight"][0]
	}
	contributeUpdates := func(prefix string) {
		for index := range 4 {
			c.contributeUpdate(0, fmt.Sprint(prefix, index))
		}
		c.requireOutput("Published version", "epoch", "flush")
	}
	c.createTask()
	// With fewer clients to a release, an epoch that ends before the last update would leave that one buffered.
	c.requireOutput("An operator set", "settings", "set", "grouping.min_publication_clients=4", "grouping.min_release_clients=4")
	contributeUpdates("first-")
	expected := publishAndSelectWeight()
	c.requireOutput("Wrote", "backup", backupFile)
	contributeUpdates("second-")
	laterWeight := publishAndSelectWeight()
	require.True(t, 0 < expected && expected < laterWeight, "the weights are %v and %v, expected an increase", expected, laterWeight)

	c.requireOutput("restored", "restore", backupFile, "--replace", "--yes")
	actual := publishAndSelectWeight()
	require.True(t, actual == 0, "the weight is %v after the restore, expected the initial model's 0", actual)
	sequence := readManifest(t, directory).Sequence
	require.True(t, publishAndSelectWeight() == 0 && readManifest(t, directory).Sequence == sequence,
		"the next pass changed the manifest")
	contributeUpdates("third-")
	actual = publishAndSelectWeight()
	require.True(t, actual > expected, "the weight is %v after 4 further clients, expected more than the backup's %v", actual, expected)
}

func TestBufferedUpdateDoesNotCountTowardPublication(t *testing.T) {
	t.Parallel()
	c, directory := startTestCluster(t, 1, nil), t.TempDir()
	c.createTask()
	c.requireOutput("An operator set", "settings", "set", "grouping.min_publication_clients=4", "grouping.min_release_clients=3")
	for index, expectedCount := range []int{0, 0, 0, 0, 0, 1} {
		c.contributeUpdate(0, fmt.Sprint("device-", index))
		c.requireOutput("Published version", "epoch", "flush")
		result := queryCluster[publish.Result](c, "model", "publish", directory)
		require.True(t, len(result.UpdatedGroups) == expectedCount,
			"after %d clients the result is %+v, expected %d updated groups", index+1, result, expectedCount)
	}
}
