package server

import (
	"crypto/tls"
	"fmt"
	"net"

	"github.com/acfl/acfl/internal/base/coalesce"
)

// maxCiphertextBytes exceeds a TLS record and a client's part of a handshake. crypto/tls would buffer 256 KiB.
const maxCiphertextBytes = 20 << 10

// meteredListener returns each connection as a meteredConnection.
type meteredListener struct {
	net.Listener
	options *Options
	budget  *anonymousBudget
}

func (l meteredListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &meteredConnection{socket: meteredSocket{Conn: accepted}, account: anonymousAccount{budget: l.budget}, limits: &l.options.Limits}
	c.socket.account, c.account.socket = &c.account, &c.socket
	c.Conn, c.transport = &c.socket, &c.socket
	if l.options.TLS != nil {
		c.transport = &coalesce.Conn{Conn: &c.socket}
		c.pendingHandshake = tls.Server(c.transport, l.options.TLS)
		c.Conn = c.pendingHandshake
	}
	return c, nil
}

// meteredSocket is the layer of a meteredConnection below TLS.
type meteredSocket struct {
	net.Conn
	account *anonymousAccount
	// ciphertextBytes have been read for the current handshake or read of plain text.
	ciphertextBytes int
}

func (s *meteredSocket) Read(buffer []byte) (int, error) {
	if s.account.isAuthenticated.Load() {
		return s.Conn.Read(buffer)
	}
	if s.ciphertextBytes == maxCiphertextBytes {
		return 0, fmt.Errorf("got %d bytes of TLS records without application data", maxCiphertextBytes)
	}
	count, err := s.Conn.Read(buffer[:min(len(buffer), maxCiphertextBytes-s.ciphertextBytes)])
	s.ciphertextBytes += count
	return count, err
}

func (s *meteredSocket) Close() error {
	s.account.markClosed()
	return s.Conn.Close()
}

func (s *meteredSocket) CloseWrite() error { return closeWrite(s.Conn) }

// closeWrite ends the output of connection, if it supports that.
func closeWrite(connection net.Conn) error {
	if closer, ok := connection.(interface{ CloseWrite() error }); ok {
		return closer.CloseWrite()
	}
	return nil
}
