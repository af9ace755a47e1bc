package client

import (
	"errors"
	"io"
	"net"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

// net/http discards an unread reply as soon as a write fails.
func TestResetFailsNoWriteBeforeTheReplyIsRead(t *testing.T) {
	const reply = "HTTP/1.1 413 Content Too Large\r\nContent-Length: 0\r\n\r\n"
	listener := require.Value(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer func() { _ = listener.Close() }()
	connection := require.Value(NewTransport(nil).DialContext(t.Context(), "tcp", listener.Addr().String()))
	defer func() { _ = connection.Close() }()
	proxy := require.Value(listener.AcceptTCP())
	require.Value(io.WriteString(proxy, reply))
	require.NoError(t, errors.Join(proxy.SetLinger(0), proxy.Close()))

	_, err := connection.Write(make([]byte, 16<<20))
	require.NoError(t, err)
	received, _ := io.ReadAll(connection)
	require.True(t, string(received) == reply, "the connection returned %q, expected %q", received, reply)
}
