package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/acfl/acfl/internal/base/coalesce"
	"github.com/acfl/acfl/internal/base/loopback"
)

const (
	connectTimeout            = 10 * time.Second
	idleConnectionTimeout     = 30 * time.Second
	maxIdleConnectionsPerNode = 512
	maxRedirectCount          = 10
)

// NewTransport returns the HTTP transport that is used unless Options.HTTPClient is set.
// It speaks HTTP/1.1: one connection for each concurrent request keeps a large upload from
// delaying the others, and the probes.
func NewTransport(rootCAs *x509.CertPool) *http.Transport {
	return &http.Transport{
		Proxy:                  selectProxy,
		OnProxyConnectResponse: checkProxyReply,
		DialContext:            dialNode,
		TLSHandshakeTimeout:    connectTimeout,
		TLSClientConfig: &tls.Config{
			RootCAs:                     rootCAs,
			ClientSessionCache:          tls.NewLRUClientSessionCache(0),
			DynamicRecordSizingDisabled: true,
		},
		MaxIdleConnsPerHost: maxIdleConnectionsPerNode,
		IdleConnTimeout:     idleConnectionTimeout,
		DisableCompression:  true,
	}
}

// selectProxy exempts every host that checkEncryption does. net/http alone would send "LOCALHOST" to the proxy.
func selectProxy(outgoing *http.Request) (*url.URL, error) {
	if loopback.IsHost(outgoing.URL.Hostname()) {
		return nil, nil
	}
	return http.ProxyFromEnvironment(outgoing)
}

// checkProxyReply keeps the status of a refused CONNECT, which determines whether a retry can succeed.
func checkProxyReply(_ context.Context, proxy *url.URL, _ *http.Request, reply *http.Response) error {
	if reply.StatusCode == http.StatusOK {
		return nil
	}
	return &statusError{
		status: reply.StatusCode, cause: fmt.Errorf("proxy %s refused CONNECT with status %d", proxy.Host, reply.StatusCode),
	}
}

// checkEncryption refuses to send a token, or a request that began over TLS, unencrypted to another machine.
// via holds the requests that were redirected to outgoing.
func checkEncryption(outgoing *http.Request, via []*http.Request) error {
	isConfidential := outgoing.Header.Get("Authorization") != "" || len(via) > 0 && via[0].URL.Scheme == "https"
	if isConfidential && outgoing.URL.Scheme != "https" && !loopback.IsHost(outgoing.URL.Hostname()) {
		return permanentError{
			fmt.Errorf("host %q requires https://: credentials are sent over http:// only to a loopback address", outgoing.URL.Host),
		}
	}
	return nil
}

// restrictRedirects returns a copy of httpClient that applies checkEncryption and maxRedirectCount to redirects.
// It resolves a node's redirect against the one of endpoints that has sent it.
func restrictRedirects(httpClient http.Client, endpoints ...string) *http.Client {
	checkCallerPolicy := httpClient.CheckRedirect
	httpClient.CheckRedirect = func(outgoing *http.Request, via []*http.Request) error {
		if len(via) > maxRedirectCount {
			return permanentError{fmt.Errorf("more than %d redirects", maxRedirectCount)}
		}
		restoreBasePath(outgoing, via[0].URL.String(), endpoints)
		if checkCallerPolicy != nil {
			if err := checkCallerPolicy(outgoing, via); err != nil {
				return err
			}
		}
		return checkEncryption(outgoing, via)
	}
	return &httpClient
}

// nodeLocationPattern matches the redirect of a node, and captures its part after the task's name.
var nodeLocationPattern = regexp.MustCompile(`^(?:/tasks/[^/]+)?(/v1/.*)`)

// restoreBasePath adds a gateway's path prefix, which a node does not know, to the redirected request outgoing.
func restoreBasePath(outgoing *http.Request, firstURL string, endpoints []string) {
	match := nodeLocationPattern.FindStringSubmatch(outgoing.Response.Header.Get("Location"))
	for _, endpoint := range endpoints {
		base := strings.TrimRight(strings.TrimSpace(endpoint), "/")
		if match != nil && strings.HasPrefix(firstURL, base+"/v1/") && !strings.HasPrefix(outgoing.URL.String(), base+"/v1/") {
			if resolved, err := url.Parse(base + match[1]); err == nil && resolved.Host == outgoing.URL.Host {
				outgoing.URL = resolved
			}
		}
	}
}

func dialNode(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &coalesce.Conn{Conn: earlyReplyConn{connection}}, nil
}

// earlyReplyConn reports a peer's reset only from Read. A proxy can refuse an upload and close without reading its body,
// and net/http would discard that reply if a write failed first.
type earlyReplyConn struct{ net.Conn }

func (c earlyReplyConn) Write(data []byte) (int, error) {
	byteCount, err := c.Conn.Write(data)
	if errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) {
		return len(data), nil
	}
	return byteCount, err
}

// withCoalescing makes one message of the TLS records of a request that uses the returned context.
// The body must be in memory, because the header is not sent before it.
func withCoalescing(ctx context.Context) context.Context {
	var current atomic.Pointer[coalesce.Conn]
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) {
			if secure, ok := info.Conn.(*tls.Conn); ok && secure.ConnectionState().NegotiatedProtocol != "h2" {
				if connection, ok := secure.NetConn().(*coalesce.Conn); ok {
					connection.BeginMessage()
					current.Store(connection)
				}
			}
		},
		WroteRequest: func(httptrace.WroteRequestInfo) {
			if connection := current.Swap(nil); connection != nil {
				_ = connection.EndMessage() // A failure closes the connection, which fails the request.
			}
		},
	})
}
