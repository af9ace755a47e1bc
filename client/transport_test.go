package client

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/base/coalesce"
	"github.com/acfl/acfl/internal/testutil/require"
)

type countingConnection struct {
	net.Conn
	writeCount *atomic.Int64
}

func (c countingConnection) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

// startTLSSender returns a sender for a new TLS server.
func startTLSSender(t *testing.T, handler http.HandlerFunc) *sender {
	server := httptest.NewTLSServer(handler)
	t.Cleanup(server.Close)
	return newTLSSender(t, server, nil)
}

// newTLSSender returns a sender that trusts server. dial, unless nil, opens each connection below the coalescing.
func newTLSSender(t *testing.T, server *httptest.Server, dial func() net.Conn) *sender {
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	transport := NewTransport(roots)
	if dial != nil {
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) { return &coalesce.Conn{Conn: dial()}, nil }
	}
	s := require.Value(newSender(Options{Endpoints: []string{server.URL}, HTTPClient: &http.Client{Transport: transport}}))
	t.Cleanup(s.close)
	t.Cleanup(transport.CloseIdleConnections)
	return s
}

// echoRequests answers each request on connection with its body.
func echoRequests(connection net.Conn) {
	for reader := bufio.NewReader(connection); ; {
		incoming, err := http.ReadRequest(reader)
		if err != nil {
			return
		}
		body := require.Value(io.ReadAll(incoming.Body))
		require.Value(fmt.Fprintf(connection, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(body), body))
	}
}

func TestTransportDialsCoalescingConnections(t *testing.T) {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	connection := require.Value(NewTransport(nil).DialContext(t.Context(), "tcp", listener.Addr().String()))
	defer connection.Close()
	if _, ok := connection.(*coalesce.Conn); !ok {
		t.Errorf("the connection is a %T, expected a *coalesce.Conn", connection)
	}
}

// The clock is simulated. net/http closes a connection if the goroutine that wrote the request is not
// scheduled within 50 ms of the reply, and the TLS alert of that close is a further write.
func TestRequestOverTLSTakesOneWrite(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	server.Close()
	synctest.Test(t, func(t *testing.T) {
		var writeCount atomic.Int64
		s := newTLSSender(t, server, func() net.Conn {
			clientSide, serverSide := net.Pipe()
			go echoRequests(tls.Server(serverSide, &tls.Config{Certificates: server.TLS.Certificates, SessionTicketsDisabled: true}))
			return countingConnection{clientSide, &writeCount}
		})
		// The first request also makes the handshake.
		for index, size := range []int{1, 0, 100, 16 << 10, 70_000} {
			writeCount.Store(0)
			body := bytes.Repeat([]byte{byte(index)}, size)
			var echoed []byte
			require.NoError(t, s.sendRequest(t.Context(), request{method: http.MethodPut, path: "/", body: body, readReply: func(reply *http.Response) (err error) {
				echoed, err = io.ReadAll(reply.Body)
				return err
			}}))
			synctest.Wait()
			if !bytes.Equal(echoed, body) || index > 0 && writeCount.Load() != 1 {
				t.Errorf("a body of %d bytes took %d writes, and %d bytes arrived", size, writeCount.Load(), len(echoed))
			}
		}
	})
}

// A server closes a connection whose request header is late, as it would be for a restore from a slow pipe.
func TestHeaderOfStreamedRequestPrecedesItsBody(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	body, bodyWriter := io.Pipe()
	context.AfterFunc(ctx, func() { bodyWriter.CloseWithError(ctx.Err()) })
	s := startTLSSender(t, func(http.ResponseWriter, *http.Request) { bodyWriter.Close() })
	require.NoError(t, s.sendOnce(ctx, request{method: http.MethodPut, path: "/"}, body))
}

// The clock is simulated. A net.Pipe has no buffer, like a full socket to a node that has lost power.
func TestCancellationInterruptsBlockedRequestOverTLS(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	synctest.Test(t, func(t *testing.T) {
		clientSide, serverSide := net.Pipe()
		defer serverSide.Close()
		go func() {
			_ = tls.Server(serverSide, &tls.Config{Certificates: server.TLS.Certificates, SessionTicketsDisabled: true}).Handshake()
		}()
		transport := NewTransport(roots)
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) { return &coalesce.Conn{Conn: clientSide}, nil }
		s := require.Value(newSender(Options{Endpoints: []string{server.URL}, HTTPClient: &http.Client{Transport: transport}}))
		defer s.close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		startTime := time.Now()
		err := s.sendRequest(ctx, request{method: http.MethodPut, path: "/", body: make([]byte, 70_000)})
		if elapsed := time.Since(startTime); !errors.Is(err, context.DeadlineExceeded) || elapsed != time.Second {
			t.Errorf("send returned %v after %v, expected the timeout of 1s", err, elapsed)
		}
	})
}
