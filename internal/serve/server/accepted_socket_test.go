package server

import (
	"bytes"
	"errors"
	"io"
	"net"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
)

// acceptClient returns both ends of a connection once hello has arrived.
func acceptClient(t *testing.T, hello []byte) (client *net.TCPConn, socket socketDescriptor) {
	source := require.Value(newTCPSource(require.Value(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))))
	defer source.Close()
	require.True(t, source.acceptSocket() == nil, "an empty backlog has a socket")
	client = require.Value(net.Dial("tcp", source.Addr().String())).(*net.TCPConn)
	t.Cleanup(func() { client.Close() })
	require.NoError(t, client.SetDeadline(time.Now().Add(testTimeout)))
	require.Value(client.Write(hello))
	var accepted acceptedSocket
	for accepted == nil {
		accepted = source.acceptSocket()
		runtime.Gosched()
	}
	for accepted.peekInput(make([]byte, helloBytes)) < min(len(hello), helloBytes) {
		runtime.Gosched()
	}
	return client, accepted.(socketDescriptor)
}

func TestOpenedSocketHasAllOfItsInput(t *testing.T) {
	for _, byteCount := range []int{0, 100, 3 * helloBytes} {
		input := bytes.Repeat([]byte("0123456789"), helloBytes)[:byteCount]
		client, socket := acceptClient(t, input)
		connection := socket.openConnection()
		require.NoError(t, client.CloseWrite())
		actual := require.Value(io.ReadAll(connection))
		require.True(t, bytes.Equal(actual, input), "got %d bytes, expected the %d that were sent", len(actual), byteCount)
		require.True(t, connection.RemoteAddr().String() == client.LocalAddr().String(), "the peer is %v", connection.RemoteAddr())
		require.NoError(t, connection.Close())
		require.True(t, len(require.Value(io.ReadAll(client))) == 0, "the client received bytes")
	}
}

func TestShedSocketIsReset(t *testing.T) {
	client, socket := acceptClient(t, captureHello("acfl.example.com"))
	socket.closeSocket()
	_, err := client.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

func TestNoHandshakeStartsForAClientThatClosedItsConnection(t *testing.T) {
	// One client sends a FIN, and one a RST.
	for _, lingerSeconds := range []int{-1, 0} {
		client, socket := acceptClient(t, captureHello("acfl.example.com"))
		require.NoError(t, client.SetLinger(lingerSeconds))
		require.NoError(t, client.Close())
		// This blocking read returns only once the input has ended.
		for err := error(syscall.EINTR); errors.Is(err, syscall.EINTR); {
			_, _, err = syscall.Recvfrom(int(socket), make([]byte, 2*helloBytes), syscall.MSG_PEEK|syscall.MSG_WAITALL)
		}
		require.True(t, socket.openConnection() == nil, "a connection was opened for a client that closed with a linger of %d", lingerSeconds)
	}
}
