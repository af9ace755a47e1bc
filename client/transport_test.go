package client

import (
	"bytes"
	"context"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/acfl/acfl/internal/coalesce"
	"github.com/acfl/acfl/internal/require"
)

type countingConnection struct {
	net.Conn
	writeCount *atomic.Int64
}

func (c countingConnection) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

func TestRequestOverTLSTakesOneWrite(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		require.Value(w.Write(require.Value(io.ReadAll(r.Body))))
	}))
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	var writeCount atomic.Int64
	transport := NewTransport(roots)
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection := require.Value(dialNode(ctx, network, address)).(*coalesce.Conn)
		connection.Conn = countingConnection{connection.Conn, &writeCount}
		return connection, nil
	}
	s := require.Value(newSender(Options{Endpoints: []string{server.URL}, HTTPClient: &http.Client{Transport: transport}}))
	defer s.close()
	// The first request also makes the handshake.
	for index, size := range []int{1, 0, 100, 16 << 10, 70_000} {
		writeCount.Store(0)
		body := bytes.Repeat([]byte{byte(index)}, size)
		var echoed []byte
		require.NoError(t, s.send(t.Context(), request{method: http.MethodPut, path: "/", body: body, readReply: func(reply *http.Response) (err error) {
			echoed, err = io.ReadAll(reply.Body)
			return err
		}}))
		if !bytes.Equal(echoed, body) || index > 0 && writeCount.Load() != 1 {
			t.Errorf("a body of %d bytes took %d writes, and %d bytes arrived", size, writeCount.Load(), len(echoed))
		}
	}
}
