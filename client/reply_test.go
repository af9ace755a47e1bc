package client

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

// expiringConnection exceeds its read deadline after remainingBytes.
type expiringConnection struct {
	net.Conn
	remainingBytes int
}

func (c *expiringConnection) Read(buffer []byte) (int, error) {
	if c.remainingBytes == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	// Unread bytes would make Close reset the connection.
	count, err := c.Conn.Read(buffer)
	count = min(count, c.remainingBytes)
	c.remainingBytes -= count
	return count, err
}

// expiringListener makes its first connection expire within the request line.
type expiringListener struct {
	net.Listener
	hasAccepted bool
}

func (l *expiringListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil || l.hasAccepted {
		return connection, err
	}
	l.hasAccepted = true
	return &expiringConnection{Conn: connection, remainingBytes: len("PUT /")}, nil
}

func TestRequestIsResentAfterHeaderTimeout(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.Listener = &expiringListener{Listener: server.Listener}
	server.Start()
	defer server.Close()
	s := require.Value(newSender(Options{Endpoints: []string{server.URL}}))
	defer s.close()
	require.NoError(t, s.sendRequest(t.Context(), request{method: http.MethodPut, path: "/"}))
}
