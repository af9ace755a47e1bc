package deploy_test

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// startProxyForHandler starts nginx in front of handler, which has the certificate of a node.
func startProxyForHandler(t *testing.T, handler http.HandlerFunc) proxy {
	requireSuccess(t, "nginx", "-v")
	nodes, _ := startActiveNode(t)
	directory, upstream := filepath.Dir(nodes.GetNodes()[0].ConfigFile), httptest.NewUnstartedServer(handler)
	certificate := require.Value(tls.LoadX509KeyPair(filepath.Join(directory, "node.pem"), filepath.Join(directory, "node-key.pem")))
	upstream.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	upstream.StartTLS()
	t.Cleanup(upstream.Close)
	return startProxyForAddress(t, nodes, upstream.Listener.Addr().String())
}

func TestNginxDisablesNoNodeAfterAFailure(t *testing.T) {
	p := startProxyForHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/failing" {
			panic(http.ErrAbortHandler)
		}
		writer.Header().Set("Location", request.URL.Path)
	})
	p.expectReply(502, "", "", "GET /failing")
	p.expectReply(200, "", "", "GET /v1/task")
	p.expectReply(200, "", "", "GET /"+strings.Repeat("a", 5000))
}

func TestNginxStoresNoBodyUnderAnotherETag(t *testing.T) {
	var hasServedBody atomic.Bool
	p := startProxyForHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		taskID := "new"
		if request.Method == http.MethodGet && !hasServedBody.Swap(true) {
			taskID = "deleted"
		}
		writer.Header().Set("ETag", `"`+taskID+`"`)
		_, _ = io.WriteString(writer, taskID)
	})
	p.expectReply(200, "MISS", "", "GET /v1/task/reference")
	for _, cacheStatus := range []string{"MISS", "HIT"} {
		if _, body := p.expectReply(200, cacheStatus, "", "GET /v1/task/reference"); string(body) != "new" {
			t.Errorf("the body is %q, expected that of the new task", body)
		}
	}
}

// The tests add their own header X-Cache-Status, to tell a hit from a miss.
func TestNginxSendsNoCacheStatus(t *testing.T) {
	for line := range strings.Lines(readFile(t, "nginx/acfl.conf")) {
		directive, _, _ := strings.Cut(line, "#")
		require.True(t, !strings.Contains(directive, "$upstream_cache_status"), "%q reveals the cache status", line)
	}
}

func TestNginxSkipsNodeAfterItsFailure(t *testing.T) {
	var connectionCount atomic.Int64
	failing := httptest.NewUnstartedServer(nil)
	failing.Config.ConnState = func(connection net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
			_ = connection.Close()
		}
	}
	failing.Start()
	defer failing.Close()
	requireSuccess(t, "nginx", "-v")
	nodes, _ := startActiveNode(t)
	p := startProxyForAddresses(t, nodes, failing.Listener.Addr().String(), strings.TrimPrefix(nodes.GetNodes()[0].URL, "https://"))
	for range 30 {
		p.expectReply(200, "", "", "GET /readyz")
	}
	// Without the skipping there are about 10. nginx tries the node again every 10 s.
	require.True(t, connectionCount.Load() <= 4, "%d of 30 requests tried the failed node", connectionCount.Load())
}

// A paused node keeps its established connections open, so proxy_connect_timeout does not apply to them.
func TestNginxTimesOutSilentNodeBeforeClientDoes(t *testing.T) {
	var requestedPaths sync.Map
	p := startProxyForHandler(t, func(_ http.ResponseWriter, request *http.Request) {
		if _, isRepeated := requestedPaths.LoadOrStore(request.URL.Path, true); !isRepeated {
			select {
			case <-request.Context().Done():
			case <-t.Context().Done():
			}
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), client.DefaultAttemptTimeout-10*time.Second)
	defer cancel()
	var requests sync.WaitGroup
	for methodAndPath, expectedStatus := range map[string]int{
		"GET /v1/task": 200, "GET /v1/models/name": 200, "GET /v1/groups/1/model": 504, "GET /v1/clients/device/updates/latest": 504,
		"PUT /v1/clients/device/updates/1": 504, "POST /v1/clients/device/evaluations": 504,
		"POST /tasks/emoji/v1/clients/a%2Fb/checkins": 504,
		"GET /v1/clients/device/tasks":                504, "POST /v1/clients/device/metrics": 504,
	} {
		requests.Go(func() {
			method, path, _ := strings.Cut(methodAndPath, " ")
			reply, err := p.transport.RoundTrip(require.Value(http.NewRequestWithContext(ctx, method, "https://127.0.0.1"+path, nil)))
			if err != nil {
				t.Errorf("%s: %v", methodAndPath, err)
				return
			}
			defer reply.Body.Close()
			if reply.StatusCode != expectedStatus {
				t.Errorf("%s: status %d, expected %d", methodAndPath, reply.StatusCode, expectedStatus)
			}
		})
	}
	requests.Wait()
}

// A node with slow disks or links takes up to 30 s for an upload.
func TestNginxWaitsForSlowUpload(t *testing.T) {
	p := startProxyForHandler(t, func(_ http.ResponseWriter, request *http.Request) {
		select {
		case <-request.Context().Done():
		case <-time.After(30 * time.Second):
		}
	})
	reply, err := p.transport.RoundTrip(require.Value(
		http.NewRequestWithContext(t.Context(), http.MethodPut, "https://127.0.0.1/v1/clients/device/updates/1", nil)))
	require.NoError(t, err)
	defer reply.Body.Close()
	require.True(xfail.Mark(t), reply.StatusCode == http.StatusOK, "the status is %d, expected 200", reply.StatusCode)
}

func TestNginxAcceptsWhatNodeAccepts(t *testing.T) {
	requireSuccess(t, "nginx", "-v")
	nodes, _ := startActiveNode(t)
	p := startProxy(t, nodes)
	token, padding := nodes.Credentials.AdminToken, strings.Repeat("a", 15<<10)
	p.expectReply(200, "", strings.Repeat(" ", len(padding))+token, "GET /v1/task")
	p.expectReply(200, "MISS", strings.Repeat(" ", len(padding))+token, "GET /v1/task/reference")
	p.expectReply(200, "", token, "GET /v1/groups/search?text="+padding[:9<<10])
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		connection := tls.Client(require.Value(p.transport.DialContext(t.Context(), "", "")),
			&tls.Config{RootCAs: nodes.Credentials.RootCAs, ServerName: "127.0.0.1", MinVersion: version, MaxVersion: version})
		// A load balancer's health check has no Host.
		require.Value(io.WriteString(connection, "GET /readyz HTTP/1.0\r\n\r\n"))
		reply, _ := io.ReadAll(connection)
		require.True(t, strings.HasPrefix(string(reply), "HTTP/1.1 200"), "%s: the reply is %.100q", tls.VersionName(version), reply)
		require.NoError(t, connection.NetConn().Close())
	}
}
