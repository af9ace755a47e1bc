package conformance

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func init() {
	suites["constant_model"].scenarios["refused_tunnel"] = checkRefusedTunnel
	suites["constant_model"].scenarios["proxy_variables"] = checkProxyVariables
	suites["large_model"].scenarios["refusal_before_body"] = checkRefusalBeforeBody
}

// checkRefusedTunnel requires that a forward proxy's 502 to CONNECT is retried, and that the error names its 407 or 403.
func checkRefusedTunnel(t *testing.T, d *device) {
	var connectCount, finalStatus atomic.Int64
	forwardProxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if connectCount.Add(1) == 1 {
			w.WriteHeader(http.StatusBadGateway)
		} else {
			w.WriteHeader(int(finalStatus.Load()))
		}
	}))
	defer forwardProxy.Close()
	// Only the proxy receives this name.
	d.endpoints, d.retryTimeout = []string{"https://node.invalid"}, 3*time.Second
	d.environment = []string{
		"HTTPS_PROXY=" + forwardProxy.URL,
		"JAVA_TOOL_OPTIONS=-Dhttps.proxyHost=127.0.0.1 -Dhttps.proxyPort=" + require.Value(url.Parse(forwardProxy.URL)).Port(),
	}
	for text, status := range map[string]int64{"407": http.StatusProxyAuthRequired, "403": http.StatusForbidden} {
		connectCount.Store(0)
		finalStatus.Store(status)
		d.requireError("check_in", text)
		require.True(t, connectCount.Load() >= 2,
			"status %d: the client sent %d CONNECT requests, expected a retry", status, connectCount.Load())
	}
}

// checkRefusalBeforeBody answers an upload with 413, and closes the connection without reading the body.
func checkRefusalBeforeBody(_ *testing.T, d *device) {
	gateway := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPut {
			d.ServeHTTP(w, r)
		} else if connection, _, err := http.NewResponseController(w).Hijack(); err == nil {
			_, _ = io.WriteString(connection, "HTTP/1.1 413 Content Too Large\r\nContent-Length: 0\r\n\r\n")
			_ = connection.Close()
		}
	}))
	defer gateway.Close()
	d.endpoints, d.encoding = []string{gateway.URL}, api.EncodingF32
	d.checkIn()
	d.requireError(upload, "413")
	d.requireReply(resume, "empty")
}

// checkProxyVariables has one case of each outcome of api/testdata/proxy.json, on real connections.
func checkProxyVariables(t *testing.T, d *device) {
	var connectCount atomic.Int64
	forwardProxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		connectCount.Add(1)
		w.WriteHeader(http.StatusForbidden)
	}))
	defer forwardProxy.Close()
	// The unspecified address reaches the device's own server, whose certificate does not name it.
	port := require.Value(url.Parse(d.URL)).Port()
	d.endpoints, d.retryTimeout = []string{"https://0.0.0.0:" + port}, time.Millisecond
	for exemptions, isDirect := range map[string]bool{"localhost, 0.0.0.0/8": true, "0.0.0.0:" + port: true, "0.0.0.0:1": false} {
		d.killDriver()
		connectCount.Store(0)
		d.environment = []string{"https_proxy=" + forwardProxy.Listener.Addr().String(), "NO_PROXY=" + exemptions}
		d.requireError("check_in", "")
		require.True(t, (connectCount.Load() == 0) == isDirect, "NO_PROXY=%s: the proxy got %d requests", exemptions, connectCount.Load())
	}
}
