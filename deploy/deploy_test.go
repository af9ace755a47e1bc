package deploy_test

import (
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/localcluster/clustertest"
)

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// requireSuccess runs a validator, or skips the test if it is not installed, and returns its output.
func requireSuccess(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	if _, err := exec.LookPath(name); err != nil {
		t.Skipf("%s is not on PATH", name)
	}
	output, err := exec.Command(name, arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", name, err, output)
	}
	return string(output)
}

func TestAlertRules(t *testing.T) {
	requireSuccess(t, "promtool", "check", "config", "--syntax-only", "prometheus/prometheus.yml")
	requireSuccess(t, "promtool", "test", "rules", "prometheus/alerts_test.yml")
}

func TestSystemdUnit(t *testing.T) {
	// The validator requires the executable to exist.
	executable, err := os.Executable()
	require.NoError(t, err)
	unit := strings.ReplaceAll(readFile(t, "systemd/acfl.service"), "/usr/local/bin/acfl", executable)
	path := filepath.Join(t.TempDir(), "acfl.service")
	require.NoError(t, os.WriteFile(path, []byte(unit), 0o600))
	// An unknown setting is only a warning, with exit status 0.
	if output := requireSuccess(t, "systemd-analyze", "verify", path); strings.Contains(output, "acfl.service") {
		t.Error(output)
	}
}

func TestNodeExportsReferencedMetrics(t *testing.T) {
	metrics := scrapeActiveNode(t)
	// A reference is a metric name, followed in the alert rules by an optional route selector.
	reference := regexp.MustCompile(`(acfl_\w+)(?:\{(route="\w+"))?`)
	for _, path := range []string{"prometheus/alerts.yml", "../internal/serve/dashboard/assets/metrics.js"} {
		matches := reference.FindAllStringSubmatch(readFile(t, path), -1)
		if len(matches) == 0 {
			t.Errorf("%s references no metric", path)
		}
		for _, match := range matches {
			if !regexp.MustCompile(`(?m)^` + match[1] + `(_bucket)?[{ ].*` + match[2]).MatchString(metrics) {
				t.Errorf("%s references %s, which the node does not export", path, match[0])
			}
		}
	}
}

// startActiveNode returns a secure node that has applied updates with losses from the client "device" and from "other".
func startActiveNode(t *testing.T) (_ *localcluster.Cluster, taskID string) {
	ctx := t.Context()
	nodes := clustertest.Start(t, localcluster.Options{
		NodeCount: 1, Secure: true, Configure: func(c *config.Config) { c.Grouping.MinReleaseClients = 2 },
	})
	options := client.Options{
		Endpoints: nodes.GetEndpoints(),
		RootCAs:   nodes.Credentials.RootCAs,
	}
	admin, err := client.NewAdmin(options, nodes.Credentials.AdminToken)
	require.NoError(t, err)
	defer admin.Close()
	parameters, signature := client.Parameters{"weight": {1}}, []float32{1}
	task, err := client.EncodeTask(client.TaskSpec{Parameters: parameters, Options: api.TaskOptions{SignatureSize: 1}})
	require.NoError(t, err)
	created, err := admin.CreateTask(ctx, task)
	require.NoError(t, err)

	for _, clientID := range []string{"device", "other"} {
		options.Token = func(context.Context) (string, error) { return nodes.Credentials.IssueClientToken(clientID) }
		cluster := require.Value(client.Connect(ctx, options))
		defer cluster.Close()
		device, loss := require.Value(cluster.NewClient(clientID, client.ClientOptions{})), float32(1)
		require.Value(device.Upload(ctx, require.Value(device.CheckIn(ctx, signature)), client.Update{
			Delta: parameters, Signature: signature, ExampleCount: 1, ServedLoss: &loss, LocalLoss: &loss,
		}))
	}
	_, err = admin.Flush(ctx, api.FlushRequest{})
	require.NoError(t, err)
	// A read waits until the node has loaded the published groups.
	_, err = admin.ListGroups(ctx)
	require.NoError(t, err)
	return nodes, created.TaskID
}

func scrapeActiveNode(t *testing.T) string {
	nodes, _ := startActiveNode(t)
	// Only a private task has the privacy metrics.
	admin := require.Value(client.NewAdmin(client.Options{
		Endpoints: nodes.GetEndpoints(), RootCAs: nodes.Credentials.RootCAs, Task: "private",
	}, nodes.Credentials.AdminToken))
	defer admin.Close()
	require.Value(admin.CreateTask(t.Context(), require.Value(client.EncodeTask(client.TaskSpec{
		Parameters: client.Parameters{"weight": {1}}, Options: api.TaskOptions{Privacy: &api.PrivacyOptions{ClipNorm: 1}},
	}))))
	require.Value(admin.ListGroups(t.Context()))
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, nodes.GetEndpoints()[0]+"/metrics", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+nodes.Credentials.AdminToken)
	reply, err := client.NewTransport(nodes.Credentials.RootCAs).RoundTrip(request)
	require.NoError(t, err)
	defer reply.Body.Close()
	metrics, err := io.ReadAll(reply.Body)
	require.NoError(t, err)
	return string(metrics)
}
