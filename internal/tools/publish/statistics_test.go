package publish

import (
	"fmt"
	"math"
	"os"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/localcluster/clustertest"
)

func TestPublishedStatisticsAreTheMeanOfAllPublicationClients(t *testing.T) {
	const name, roundCount, roundClientCount = "norm.running_mean", 3, 5
	nodes := clustertest.Start(t, localcluster.Options{NodeCount: 1, Configure: func(c *config.Config) {
		c.Grouping.InitialSeeds, c.Grouping.SpareSeeds, c.Grouping.MinPublicationClients = 1, 0, roundCount*roundClientCount
	}})
	ctx, options := t.Context(), client.Options{Endpoints: nodes.GetEndpoints(), Encoding: api.EncodingF32}
	admin := require.Value(client.NewAdmin(options, ""))
	defer admin.Close()
	require.Value(admin.CreateTask(ctx, require.Value(client.EncodeTask(client.TaskSpec{
		Parameters: client.Parameters{"w": {0, 0}, name: {0}},
		Options:    api.TaskOptions{Statistics: map[string]api.Statistic{name: api.StatisticMean}},
	}))))
	cluster := require.Value(client.Connect(ctx, options))
	defer cluster.Close()
	signature := require.Value(cluster.ComputeSignature(client.Parameters{"w": {-1, 0}, name: {0}}))
	// The clients of the rounds measure 1, 2 and 3.
	for index := range roundCount * roundClientCount {
		device := require.Value(cluster.NewClient(fmt.Sprint("device-", index), client.ClientOptions{}))
		update := client.Update{Delta: client.Parameters{"w": {1, 0}, name: {1}}, Signature: signature, ExampleCount: 1}
		require.Value(device.Upload(ctx, require.Value(device.CheckIn(ctx, signature)), update))
		if (index+1)%roundClientCount == 0 {
			require.Value(admin.Flush(ctx, api.FlushRequest{}))
		}
	}
	publisher := require.Value(Open(admin, Options{Directory: t.TempDir(), Encoding: api.EncodingI8}))
	defer publisher.Close()
	require.Value(publisher.Publish(ctx, true))
	groups := require.Value(publisher.directory.readManifest()).Groups
	require.True(t, len(groups) == 1, "the manifest has %d groups, expected 1", len(groups))
	body := require.Value(os.ReadFile(publisher.directory.getPath(groups[0].Model)))
	model := require.Value(client.DecodeParameters(require.Value(admin.GetTask(ctx)), body))
	require.True(t, math.Abs(float64(model[name][0]-2)) < 1e-5 && model["w"][0] > 0, "the model is %v, expected the mean 2", model)
}
