package server

import (
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

const (
	// helloTimeout is short, since a ClientHello follows the last packet of the TCP handshake at once.
	helloTimeout = 100 * time.Millisecond
	// helloBytes hold a ClientHello with a post-quantum key share.
	helloBytes = 2 << 10
	// helloFixedBytes are the headers of the record and of the message, the version and the random value (RFC 8446, 4.1.2).
	helloFixedBytes                    = 5 + 4 + 2 + 32
	serverNameExtension, alpnExtension = 0, 16
)

// classifyConnection reads the start of connection. It returns a connection that repeats those bytes, and their class.
func classifyConnection(connection net.Conn) (_ net.Conn, class string) {
	hello := make([]byte, helloBytes)
	// The handshake reports any failure, and sets its own deadline.
	_ = connection.SetReadDeadline(time.Now().Add(helloTimeout))
	count, _ := connection.Read(hello)
	return &replayingConnection{connection, hello[:count]}, parseHelloClass(hello[:count])
}

// parseHelloClass returns the server name and ALPN extensions that are complete in a prefix of a ClientHello.
// crypto/tls would parse them at several times the cost of the rest of a shed connection.
func parseHelloClass(hello cryptobyte.String) string {
	var field, serverName, protocols cryptobyte.String
	// The session ID, the cipher suites, the compression methods and the length of the extensions precede those.
	isValid := hello.Skip(helloFixedBytes) && hello.ReadUint8LengthPrefixed(&field) && hello.ReadUint16LengthPrefixed(&field) &&
		hello.ReadUint8LengthPrefixed(&field) && hello.Skip(2)
	for extension := uint16(0); isValid && hello.ReadUint16(&extension) && hello.ReadUint16LengthPrefixed(&field); {
		switch extension {
		case serverNameExtension:
			serverName = field
		case alpnExtension:
			protocols = field
		}
	}
	return string(serverName) + string(protocols)
}

// isClosedByClient reports whether the input of a result of classifyConnection has ended. It consumes no input.
func isClosedByClient(connection net.Conn) (isClosed bool) {
	socket, ok := connection.(*replayingConnection).Conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	return err != nil || raw.Control(func(descriptor uintptr) {
		count, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
		isClosed = count == 0 && err == nil || errors.Is(err, syscall.ECONNRESET)
	}) != nil || isClosed
}

// replayingConnection returns prefix before the input of Conn.
type replayingConnection struct {
	net.Conn
	prefix []byte
}

func (c *replayingConnection) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.prefix)
	c.prefix = c.prefix[count:]
	return count, nil
}

func (c *replayingConnection) CloseWrite() error { return closeWrite(c.Conn) }
