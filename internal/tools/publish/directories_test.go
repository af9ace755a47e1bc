package publish

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/localcluster/clustertest"
)

// A group releases the updates of roundClientCount clients, and is published after twice as many.
const roundClientCount = 5

// trainedTask is a task with one group, on a real node.
type trainedTask struct {
	t           *testing.T
	options     client.Options
	admin       *client.Admin
	clientCount int
}

func startTrainedTask(t *testing.T) *trainedTask {
	nodes := clustertest.Start(t, localcluster.Options{NodeCount: 1, Configure: func(c *config.Config) {
		c.Grouping.InitialSeeds, c.Grouping.SpareSeeds, c.Grouping.MinPublicationClients = 1, 0, 2*roundClientCount
	}})
	task := openTrainedTask(t, client.Options{Endpoints: nodes.GetEndpoints(), Encoding: api.EncodingF32})
	require.Value(task.admin.CreateTask(t.Context(), require.Value(client.EncodeTask(client.TaskSpec{Parameters: client.Parameters{"w": {0, 0}}}))))
	return task
}

func openTrainedTask(t *testing.T, options client.Options) *trainedTask {
	admin := require.Value(client.NewAdmin(options, ""))
	t.Cleanup(admin.Close)
	return &trainedTask{t: t, options: options, admin: admin}
}

func (task *trainedTask) runRounds(roundCount int) {
	ctx := task.t.Context()
	cluster := require.Value(client.Connect(ctx, task.options))
	defer cluster.Close()
	signature := require.Value(cluster.ComputeSignature(client.Parameters{"w": {-1, 0}}))
	for range roundCount * roundClientCount {
		device := require.Value(cluster.NewClient(fmt.Sprint(task.options.Task, "device-", task.clientCount), client.ClientOptions{}))
		update := client.Update{Delta: client.Parameters{"w": {1, 0}}, Signature: signature, ExampleCount: 1}
		require.Value(device.Upload(ctx, require.Value(device.CheckIn(ctx, signature)), update))
		if task.clientCount++; task.clientCount%roundClientCount == 0 {
			require.Value(task.admin.Flush(ctx, api.FlushRequest{}))
		}
	}
}

func (task *trainedTask) publishEntries(directory string) []string {
	return listEntries(require.Value(runPublisher(task.admin, directory, 0, true)))
}

func TestCopyOfATaskPublishesOnlyTheModelsOfItsOwnClients(t *testing.T) {
	original := startTrainedTask(t)
	original.runRounds(2)
	var backup bytes.Buffer
	require.NoError(t, original.admin.Backup(t.Context(), &backup))
	options, directory := original.options, t.TempDir()
	options.Task = "trial"
	trial := openTrainedTask(t, options)
	require.Value(trial.admin.Restore(t.Context(), &backup))
	require.True(t, len(original.publishEntries(t.TempDir())) == 1, "the original task has no public model")
	trial.runRounds(1)
	require.True(t, len(trial.publishEntries(directory)) == 0, "the copy has published a model of %d further clients", roundClientCount)
	trial.runRounds(1)
	require.True(t, len(trial.publishEntries(directory)) == 1, "the copy withholds a model of %d further clients", 2*roundClientCount)
}

func TestReplacementPublishesOnlyTheModelsOfLaterClients(t *testing.T) {
	source, target, directory := startTrainedTask(t), startTrainedTask(t), t.TempDir()
	source.runRounds(2)
	require.True(t, len(source.publishEntries(t.TempDir())) == 1, "the source task has no public model")
	source.runRounds(1)
	var backup bytes.Buffer
	require.NoError(t, source.admin.Backup(t.Context(), &backup))
	require.Value(target.admin.Replace(t.Context(), &backup))
	for range 2 {
		require.True(t, len(target.publishEntries(directory)) == 0, "a model of fewer than %d further clients is public", 2*roundClientCount)
		target.runRounds(1)
	}
	require.True(t, len(target.publishEntries(directory)) == 1, "the task withholds a model of %d further clients", 2*roundClientCount)
}

func TestAllDirectoriesTogetherKeepTheirModelsApart(t *testing.T) {
	task := startTrainedTask(t)
	ctx, admin, runRounds, publishEntries := t.Context(), task.admin, task.runRounds, task.publishEntries
	first, second := t.TempDir(), t.TempDir()
	runRounds(2)
	public := publishEntries(first)
	require.True(t, len(public) == 1 && slices.Equal(publishEntries(t.TempDir()), public), "a new directory lacks the public model %v", public)

	runRounds(1)
	require.True(t, len(publishEntries(second)) == 0, "the second directory has a model of %d further clients", roundClientCount)
	group := require.Value(admin.ListGroups(ctx)).Groups[0]
	err := admin.RecordPublication(ctx, group.ID, group.Head)
	require.True(t, client.HasCode(err, api.CodeOperationRejected), "the record of %+v has the error %v", group.Head, err)

	runRounds(1)
	later := publishEntries(second)
	require.True(t, len(later) == 1 && later[0] > public[0], "the second directory has %v, expected a model after %v", later, public)
	runRounds(1)
	require.True(t, slices.Equal(publishEntries(first), public), "the first directory has a model that is close to %v", later)
}

func TestModelThatAConcurrentPublisherPrecedesIsWithheld(t *testing.T) {
	source := newFakeSource()
	source.releaseModel(1, 1)
	source.releaseModel(1, 1)
	callCount := 0
	// The second call lists the groups.
	source.beforeCall = func() error {
		if callCount++; callCount == 3 {
			source.publishedVersions[1] = 1
		}
		return nil
	}
	publisher := require.Value(Open(source, Options{Directory: t.TempDir(), Encoding: api.EncodingF32}))
	defer publisher.Close()
	result := require.Value(publisher.Publish(t.Context(), true))
	require.True(t, result.GroupCount == 0 && slices.Equal(result.WithheldGroups, []uint64{1}), "the result is %+v", result)
}
