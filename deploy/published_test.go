package deploy_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/localcluster/clustertest"
	"github.com/acfl/acfl/internal/tools/publish"
)

func TestNginxServesPublishedModelsWhileTheClusterIsDown(t *testing.T) {
	requireSuccess(t, "nginx", "-v")
	ctx, directory, nodes := t.Context(), t.TempDir(), clustertest.Start(t, localcluster.Options{NodeCount: 1})
	options := client.Options{Endpoints: nodes.GetEndpoints()}
	admin := require.Value(client.NewAdmin(options, ""))
	defer admin.Close()
	require.Value(admin.CreateTask(ctx, require.Value(client.EncodeTask(client.TaskSpec{Parameters: client.Parameters{"w": {0, 0}}}))))
	cluster := require.Value(client.Connect(ctx, options))
	defer cluster.Close()
	signature := require.Value(cluster.ComputeSignature(client.Parameters{"w": {-1, 0}}))
	for index := range 100 {
		device := require.Value(cluster.NewClient(fmt.Sprint("device-", index), client.ClientOptions{Locale: "de-CH"}))
		update := client.Update{Delta: client.Parameters{"w": {1, 0}}, Signature: signature, ExampleCount: 1}
		require.Value(device.Upload(ctx, require.Value(device.CheckIn(ctx, signature)), update))
	}
	require.Value(admin.Flush(ctx, api.FlushRequest{}))
	publisher := require.Value(publish.Open(admin, publish.Options{
		Directory: filepath.Join(directory, "acfl-models"), Encoding: api.EncodingI8,
	}))
	defer publisher.Close()
	require.Value(publisher.Publish(ctx, true))
	require.NoError(t, nodes.Kill(1))

	socket, locations := filepath.Join(directory, "socket"), strings.ReplaceAll(readFile(t, "nginx/published.conf"), "/srv", directory)
	startNginx(t, directory, fmt.Sprintf("server { listen unix:%s;\n%s}\n", socket, locations))
	httpClient := &http.Client{Transport: &http.Transport{
		DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", socket) },
	}}
	defer httpClient.CloseIdleConnections()
	selectOptions := client.SelectOptions{
		BaseURL: "http://localhost/acfl-models", StateDirectory: t.TempDir(), Locale: "de_LI", HTTPClient: httpClient,
	}
	selection := require.Value(client.SelectModel(ctx, selectOptions, func(model *client.Model) (float64, error) {
		return 100 - 10*float64(model.Parameters["w"][0]), nil
	}))
	require.True(t, selection.Source == client.SourceServed, "the device has the %s model %v", selection.Source, selection.Parameters)
	reply, err := httpClient.Get(selectOptions.BaseURL + "/" + api.ManifestFileName)
	require.NoError(t, err)
	defer reply.Body.Close()
	require.True(t, reply.Header.Get("Cache-Control") == "public, max-age=60", "the manifest has the headers %v", reply.Header)
}
