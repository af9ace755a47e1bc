package daemon

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/internal/cluster/transport/memnet"
	"github.com/acfl/acfl/internal/serve/auth"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/serve/node"
	"github.com/acfl/acfl/internal/testutil/require"
)

const (
	portDeadline      = 20 * time.Second
	slowStartDuration = time.Minute
)

// runWithSlowStart runs a one-node daemon whose node takes slowStartDuration to start, and then fails with startError unless that is nil.
// It calls test at portDeadline, and then stops the daemon.
func runWithSlowStart(t *testing.T, startError error, test func(t *testing.T, client *http.Client, stopDaemon func())) {
	synctest.Test(t, func(t *testing.T) {
		settings, host := config.NewDefault(), memnet.New(1).GetHost("localhost")
		settings.ClusterID, settings.NodeID, settings.DataDirectory = "test", 1, "/data"
		settings.HTTP.ListenAddress, settings.Peer.ListenAddress = "localhost:1", "localhost:2"
		settings.Peer.Members = []config.Member{{NodeID: 1, Address: settings.Peer.ListenAddress}}
		settings.Tickets.KeysFile = filepath.Join(t.TempDir(), "ticket-keys")
		require.NoError(t, os.WriteFile(settings.Tickets.KeysFile, []byte(auth.GenerateTicketKey()), 0o600))
		d := &daemon{Options: Options{Config: settings, Logger: slog.New(slog.NewTextHandler(t.Output(), nil))}}
		d.listen = func(_, address string) (net.Listener, error) { return host.Listen(address) }
		d.startNode = func(options node.Options) (*node.Node, error) {
			time.Sleep(slowStartDuration)
			options.FS, options.Network = vfs.NewMem(), host
			if err := cmp.Or(startError, node.Format(options)); err != nil {
				return nil, err
			}
			return node.Start(options)
		}
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- d.runNode(ctx) }()
		defer func() {
			cancel()
			require.ErrorIs(t, <-result, startError)
			_, err := host.Dial(t.Context(), settings.HTTP.ListenAddress)
			require.True(t, err != nil, "the HTTP port is open after the daemon has stopped")
		}()
		time.Sleep(portDeadline)
		test(t, &http.Client{Transport: &http.Transport{
			DisableKeepAlives: true,
			DialContext:       func(ctx context.Context, _, address string) (net.Conn, error) { return host.Dial(ctx, address) },
		}}, cancel)
	})
}

func expectStatus(t *testing.T, client *http.Client, expected int, paths ...string) {
	t.Helper()
	for _, path := range paths {
		response, err := client.Get("http://localhost:1" + path)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.True(t, response.StatusCode == expected, "%s has status %d, expected %d", path, response.StatusCode, expected)
		require.True(t, expected == http.StatusOK || response.Header.Get("Retry-After") != "", "the refusal of %s lacks Retry-After", path)
	}
}

func TestStartOnVerySlowDiskPrecedesPortDeadline(t *testing.T) {
	runWithSlowStart(t, nil, func(t *testing.T, client *http.Client, _ func()) {
		expectStatus(t, client, http.StatusOK, "/healthz")
		expectStatus(t, client, http.StatusServiceUnavailable, "/readyz", "/v1/status", "/v1/tasks", "/tasks/emoji/v1/task")
		time.Sleep(slowStartDuration)
		expectStatus(t, client, http.StatusOK, "/healthz", "/readyz", "/v1/status", "/v1/tasks")
	})
}

func TestFailureOfSlowStartClosesPort(t *testing.T) {
	runWithSlowStart(t, os.ErrPermission, func(t *testing.T, client *http.Client, _ func()) {
		expectStatus(t, client, http.StatusOK, "/healthz")
	})
}

func TestStopDuringSlowStartClosesPort(t *testing.T) {
	runWithSlowStart(t, nil, func(t *testing.T, client *http.Client, stopDaemon func()) {
		expectStatus(t, client, http.StatusOK, "/healthz")
		stopDaemon()
		synctest.Wait()
		_, err := client.Transport.(*http.Transport).DialContext(t.Context(), "tcp", "localhost:1")
		require.True(t, err != nil, "the HTTP port is open after the end of the daemon's context")
	})
}
