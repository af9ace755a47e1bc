package main

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/acfl/acfl/internal/testutil/require"
)

// startBackupProxies returns the flags for a proxy in front of each node.
// A backup's reply ends before its last byte if interrupt returns true.
func (c *testCluster) startBackupProxies(interrupt func(nodeID uint64) bool) []any {
	var endpoints []string
	for _, node := range c.GetNodes() {
		proxy := httputil.NewSingleHostReverseProxy(require.Value(url.Parse(node.URL)))
		proxy.Transport, proxy.FlushInterval = c.http.Transport, -1
		proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
		proxy.ModifyResponse = func(reply *http.Response) error {
			if reply.Request.URL.Path != "/v1/backup" || reply.StatusCode != http.StatusOK {
				return nil
			}
			defer reply.Body.Close()
			body, err := io.ReadAll(reply.Body)
			var remainder io.Reader = bytes.NewReader(body)
			if interrupt(node.ID) {
				remainder = io.MultiReader(io.LimitReader(remainder, int64(len(body)-1)), iotest.ErrReader(io.ErrUnexpectedEOF))
			}
			reply.Body = io.NopCloser(remainder)
			return err
		}
		server := httptest.NewServer(proxy)
		c.t.Cleanup(server.Close)
		endpoints = append(endpoints, server.URL)
	}
	return []any{"--endpoints", strings.Join(endpoints, ",")}
}

func TestBackupContinuesAfterItsNodeIsKilled(t *testing.T) {
	t.Parallel()
	c, destination := startTestCluster(t, 3, nil), t.TempDir()
	c.createTask()
	c.contributeUpdate(0, "alice")
	var requestCount atomic.Int64
	backUp := []any{"backup", "--to", destination}

	c.requireFailure("the backup was interrupted",
		append(backUp, c.startBackupProxies(func(uint64) bool { return requestCount.Add(1) > 0 })...)...)
	runCount := requestCount.Swap(0)
	require.True(t, runCount == maxBackupRunCount, "the command ends after %d runs, expected %d", runCount, maxBackupRunCount)

	killFirstNode := func(nodeID uint64) bool { return requestCount.Add(1) == 1 && c.Kill(nodeID) == nil }
	c.requireOutput("Verified backup", append(backUp, c.startBackupProxies(killFirstNode)...)...)
	require.True(t, requestCount.Load() == 2, "the backup took %d runs, expected 2", requestCount.Load())
	target := startTestCluster(t, 1, nil)
	target.requireOutput("restored", "restore", "--from", destination)
	target.requireAppliedCount(1)
}
