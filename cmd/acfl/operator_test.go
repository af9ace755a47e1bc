package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/serve/provision"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestTaskAndSettingsCommands(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, nil)
	c.requireFailure(`hint: run "acfl task create`, "groups")
	c.requireOutput("Node 1 (serving) Leader 1 Members 1 of 1 reachable Task -", "status")

	directory := t.TempDir()
	model := writeTestFile(t, filepath.Join(directory, "model"), encodeTensors(newWeight(1), newBias(2)))
	clientConfig := writeTestFile(t, filepath.Join(directory, "client.json"), []byte("\ufeff{\r\n\"steps\": 3\r\n}\r\n"))
	create := []any{"task", "create", model, "--frozen", "bias", "--alias", "output=weight", "--client-config", "@" + clientConfig}
	c.requireFailure("absent", "task", "create", model, "--frozen", "absent")
	c.requireFailure(clientConfig, "task", "create", clientConfig)
	c.requireOutput(`"bias" F32 [2] false [] none - "weight" F32 [8] true ["output"]`, create...)
	c.requireOutput("8 trainable parameters", create...)
	c.requireFailure("task_conflict", "task", "create", model)
	c.requireOutput(`client_config {"steps":3} reviewer_paused false`, "settings", "get")

	before := queryCluster[api.Task](c, "task", "show")
	c.requireOutput("operator settings", "settings", "set", `client_config={"text":"a=b,c"}`, "grouping.min_release_clients=7")
	c.requireOutput("operator settings", "settings", "pause")
	c.requireFailure("no_such_key", "settings", "set", "grouping.no_such_key=1")
	c.requireFailure(`hint: "acfl settings get"`, "settings", "set", "min_release_clients=1")
	c.requireFailure("min_release_clients", "settings", "set", "grouping.min_release_clients=0")
	c.requireFailure("not JSON", "settings", "set", "reviewer_paused=yes")
	c.requireOutput(`client_config {"text":"a=b,c"} reviewer_paused true`, "settings", "get")
	c.requireOutput("grouping.min_release_clients 7", "settings", "get")
	c.requireOutput("operator settings", "settings", "resume")
	if queryCluster[api.Settings](c, "settings", "get").ReviewerPaused {
		t.Error("the reviewer is still paused")
	}
	if after := queryCluster[api.Task](c, "task", "show"); after.SettingsVersion <= before.SettingsVersion ||
		after.TaskID != before.TaskID {
		t.Errorf("the task changed from %+v to %+v", before, after)
	}
}

func TestExportedModelKeepsTaskOptions(t *testing.T) {
	t.Parallel()
	t.Run("ordinary", func(t *testing.T) { checkExportedOptions(t) })
	t.Run("private", func(t *testing.T) { checkExportedOptions(t, "--privacy-clip-norm", 0.5, "--privacy-epsilon", 2) })
}

func checkExportedOptions(t *testing.T, extraArguments ...any) {
	t.Parallel()
	source, target := startTestCluster(t, 1, nil), startTestCluster(t, 1, nil)
	model := writeTestFile(t, filepath.Join(t.TempDir(), "model"), encodeTensors(newWeight(1), newBias(2)))
	arguments := []any{
		"task", "create", model, "--frozen", "bias", "--alias", "output=weight", "--signature-size", 32, "--client-config", `{"steps":3}`,
	}
	expected := queryCluster[api.Task](source, append(arguments, extraArguments...)...)
	exported, _ := source.exportModel(queryCluster[api.GroupList](source, "groups").Groups[0].ID)
	created := queryCluster[api.Task](target, "task", "create", exported.File)
	if expected.Format, expected.TaskID = "pt", created.TaskID; !reflect.DeepEqual(created, expected) {
		t.Errorf("the exported model created %+v, expected %+v", created, expected)
	}
	// The ID is random. Only a task with the same definition accepts the first file.
	repeated := queryCluster[api.Task](target, append(arguments, extraArguments...)...)
	require.True(t, repeated.TaskID == created.TaskID, "the first file created the task %s, expected %s", repeated.TaskID, created.TaskID)
}

func TestConnectionErrorsNameTheirFlag(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, nil)
	_, err := executeCommand(t, "status", "--endpoints", c.GetEndpoints()[0])
	require.ErrorContains(t, err, "--ca-file")
	_, err = executeCommand(t, "status", "--operator-dir", c.Directory)
	require.ErrorContains(t, err, `--operator-dir must be the "operator" subdirectory`)
	c.requireFailure("--token-file", "status", "--token-file", writeTestFile(t, filepath.Join(t.TempDir(), "token"), []byte("invalid")))
}

func TestGroupOperationsAreOrderedEvents(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, nil)
	c.createTask()
	_, receipt := c.contributeUpdate(0, "alice")
	c.contributeUpdate(1, "bob")
	c.requireAppliedCount(testMinClientCount)
	trained := receipt.Group
	_, trainedModel := c.exportModel(trained)
	others := slices.DeleteFunc(queryCluster[api.GroupList](c, "groups").Groups, func(group api.Group) bool { return group.ID == trained })
	first, second := others[0].ID, others[1].ID

	c.requireOutput(fmt.Sprint("operator pin An operator pinned group ", trained), "group", "pin", trained)
	c.requireOutput("true", "groups")
	c.requireOutput(fmt.Sprint("unpinned group ", trained), "group", "unpin", trained)
	c.requireFailure("operation_rejected", "group", "merge", trained, "--into", trained)
	c.requireFailure("operation_rejected", "group", "rollback", trained, "--to-version", 99_999)
	c.requireFailure("operation_rejected", "epoch", "discard", 1)
	c.requireFailure("group_not_found", "model", "export", 99_999, filepath.Join(t.TempDir(), "model"))

	c.requireOutput(fmt.Sprint("retired group ", second, " into group ", first), "group", "retire", second, "--into", first)
	c.requireOutput(fmt.Sprint("merged group ", first, " into group ", trained), "group", "merge", first, "--into", trained)
	c.requireFailure("operation_rejected", "group", "pin", first)
	if exported, _ := c.exportModel(second); exported.Group != trained {
		t.Errorf("group %d leads to %d, expected %d", second, exported.Group, trained)
	}
	c.requireAppliedCount(testMinClientCount)

	c.contributeUpdate(0, "carol")
	c.contributeUpdate(1, "dave")
	c.requireAppliedCount(2 * testMinClientCount)
	changed, changedModel := c.exportModel(trained)
	c.requireOutput("operator rollback", "group", "rollback", trained, "--to-version", findMergeCheckpoint(c, first))
	if exported, model := c.exportModel(trained); !slices.Equal(model, trainedModel) ||
		slices.Equal(model, changedModel) || exported.Version <= changed.Version {
		t.Errorf("the rollback gave %v at version %d; it was %v at version %d, expected %v",
			model, exported.Version, changedModel, changed.Version, trainedModel)
	}

	events := queryCluster[api.EventList](c, "events")
	for _, endpoint := range c.GetEndpoints() {
		if local := queryCluster[api.EventList](c, "events", "--after", 2,
			"--endpoints", endpoint); len(local.Events) < 4 || !reflect.DeepEqual(local.Events, events.Events[2:]) {
			t.Errorf("%s lists %+v, expected the end of %+v", endpoint, local, events)
		}
	}
}

func findMergeCheckpoint(c *testCluster, mergedGroup uint64) uint64 {
	for _, group := range queryCluster[api.GroupList](c, "groups").Groups {
		for _, checkpoint := range group.Checkpoints {
			if checkpoint.MergedGroup == mergedGroup {
				return checkpoint.Version
			}
		}
	}
	c.t.Fatalf("no checkpoint precedes the merge of group %d", mergedGroup)
	return 0
}

func TestSplitSeparatesTwoCommunities(t *testing.T) {
	t.Parallel()
	const clientCount = 60
	c := startTestCluster(t, 1, func(c *config.Config) { c.Grouping.InitialSeeds = 1 })
	c.createTask()
	group := queryCluster[api.GroupList](c, "groups").Groups[0].ID
	c.requireFailure("operation_rejected", "group", "split", group)
	random := rand.New(rand.NewPCG(1, 2))
	for index := range clientCount {
		participant, signature := c.newClient(fmt.Sprint(index)), newSignature(index%2)
		for element := range signature.values {
			signature.values[element] += 0.02 * float32(random.NormFloat64())
		}
		c.requireCode(participant.checkIn(signature), "")
		c.requireReceipt(participant.sendUpdate(1, encodeTensors(newWeight(1), newBias(1), signature)))
	}
	// The reviewer samples an epoch after publishing it, and before it publishes the next.
	c.requireAppliedCount(clientCount)
	c.requireAppliedCount(clientCount)
	event := queryCluster[api.Event](c, "group", "split", group)
	probe := c.newClient("probe")
	assigned := []string{
		probe.checkIn(newSignature(0)).Header.Get(api.HeaderGroup), probe.checkIn(newSignature(1)).Header.Get(api.HeaderGroup),
	}
	if !slices.Contains(assigned, fmt.Sprint(group)) || !slices.Contains(assigned, fmt.Sprint(event.Child)) {
		t.Errorf("the communities are in the groups %v after %+v", assigned, event)
	}
}

func TestClientCommands(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, nil)
	c.createTask()
	alice, _ := c.contributeUpdate(0, "alice")
	c.requireOutput(`"alice" is blocked`, "client", "block", "alice")
	c.requireCode(alice.sendUpdate(2, encodeValidUpdate()), api.CodeClientBlocked)
	c.requireReceipt(alice.sendUpdate(1, encodeValidUpdate()))
	c.requireCode(alice.checkIn(newSignature(0)), api.CodeClientBlocked)
	c.requireOutput("is unblocked", "client", "unblock", "alice")
	c.requireCode(alice.checkIn(newSignature(0)), "")

	c.requireOutput("is erased", "client", "erase", "alice")
	if receipt := c.requireReceipt(alice.sendUpdate(1, encodeValidUpdate())); receipt != (api.Receipt{Sequence: 1, Duplicate: true}) {
		t.Errorf("the resend of an erased client got %+v", receipt)
	}
	c.requireAppliedCount(1)
	c.requireOutput("is blocked", "client", "block", "a/b ?#%é")
}

func TestBackupAndRestore(t *testing.T) {
	t.Parallel()
	source, directory := startTestCluster(t, 1, nil), t.TempDir()
	path := writeTestFile(t, filepath.Join(directory, "backup"), []byte("earlier"))
	source.requireFailure("task_not_found", "backup", path)
	if entries, err := os.ReadDir(directory); err != nil || len(entries) != 1 || string(readTestFile(t, path)) != "earlier" {
		t.Fatalf("a failed backup left %v, %v", entries, err)
	}
	source.createTask()
	source.requireOutput("is blocked", "client", "block", "bob")
	_, receipt := source.contributeUpdate(0, "alice")
	result := queryCluster[backupResult](source, "backup", path)
	exported, model := source.exportModel(receipt.Group, "--working")
	source.requireFailure("task_conflict", "restore", path)

	target, content := startTestCluster(t, 3, nil), readTestFile(t, path)
	damaged := slices.Clone(content)
	damaged[result.ByteCount/2] ^= 1
	for _, invalid := range [][]byte{nil, content[:result.ByteCount-1], damaged} {
		target.requireFailure("malformed_body", "restore", writeTestFile(t, filepath.Join(directory, "invalid"), invalid))
	}
	target.requireOutput("operator restore", "restore", path)
	target.taskID = source.taskID
	if restored, restoredModel := target.exportModel(receipt.Group, "--working"); !slices.Equal(restoredModel, model) ||
		model[0] == 0 || restored.Version <= exported.Version {
		t.Errorf("restored %v at version %d from %v at version %d", restoredModel, restored.Version, model, exported.Version)
	}
	if _, again := target.contributeUpdate(1, "alice"); !again.Duplicate {
		t.Error("the restored cluster accepted an update twice")
	}
	bob := target.newClient("bob")
	target.requireCode(bob.checkIn(newSignature(0)), api.CodeClientBlocked)
	target.contributeUpdate(2, "carol")
	target.requireAppliedCount(2)
}

func TestMembershipChanges(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, nil)
	c.createTask()
	c.contributeUpdate(0, "before")
	waitForVoter := func(nodeID uint64, address string) {
		require.WaitUntil(t, testTimeout, fmt.Sprintf("node %d votes", nodeID), func() bool {
			return slices.Contains(queryCluster[memberList](c, "member", "list").Members,
				api.Member{NodeID: nodeID, PeerAddress: address, Voter: true, Reachable: true})
		})
	}
	added, err := c.AddNode(4)
	require.NoError(t, err)
	c.requireOutput("Node 4 is added", "member", "add", 4, added.PeerAddress)
	waitForVoter(4, added.PeerAddress)
	c.contributeUpdate(3, "added")

	require.NoError(t, c.Kill(2))
	require.NoError(t, os.RemoveAll(filepath.Dir(c.GetNodes()[1].ConfigFile)))
	c.requireFailure("1 of 4 endpoints are not confirmed as serving: "+c.GetEndpoints()[1], "cluster", "status")
	replacement, err := c.AddNode(2)
	require.NoError(t, err)
	c.requireOutput("Node 2 is replaced", "member", "replace", 2, replacement.PeerAddress)
	waitForVoter(2, replacement.PeerAddress)

	c.requireOutput("Node 1 is removed", "member", "remove", 1)
	require.NoError(t, c.Terminate(1))
	require.WaitUntil(t, testTimeout, "the inventory's remaining nodes serve", func() bool {
		_, err := c.tryCommand("cluster", "status")
		return err == nil
	})
	require.ErrorContains(t, provision.RemoveNode(c.GetOperatorDirectory(), "other", 2), `expected "other"`)
	require.NoError(t, c.Terminate(3))
	// Only the two new nodes are left, and they are a majority only if node 1 is gone.
	c.contributeUpdate(1, "after")
	c.requireAppliedCount(3)
	require.WaitUntil(t, testTimeout, "node 3 is listed as unreachable", func() bool {
		return slices.Contains(queryCluster[memberList](c, "member", "list").Members,
			api.Member{NodeID: 3, PeerAddress: c.GetNodes()[2].PeerAddress, Voter: true})
	})
	// Each node detects the failure by itself, and any of them may answer.
	require.WaitUntil(t, testTimeout, "the table shows node 3 as unreachable", func() bool {
		output, err := c.tryCommand("member", "list")
		require.NoError(t, err)
		return strings.Contains(strings.Join(strings.Fields(output), " "), "3 "+c.GetNodes()[2].PeerAddress+" voter false")
	})
}
