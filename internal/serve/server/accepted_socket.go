package server

import (
	"errors"
	"net"
	"os"
	"syscall"
)

// socketSource is a listener that can also accept a connection without the costs of a net.Conn.
type socketSource interface {
	net.Listener
	// acceptSocket does not wait. It returns nil if the backlog is empty, or after an error, which Accept then reports.
	acceptSocket() acceptedSocket
}

// acceptedSocket is a connection that no goroutine serves yet. Its owner calls either openConnection or closeSocket, once.
type acceptedSocket interface {
	// peekInput copies the input that has arrived, and leaves it unread.
	peekInput(buffer []byte) (byteCount int)
	// openConnection returns nil if the client has closed the connection, or no file descriptor is free.
	openConnection() net.Conn
	closeSocket()
}

// tcpSource returns file descriptors, so that a shed connection costs an accept, a read and a close. As a net.Conn, it would
// also be registered with the poller, wake a goroutine twice, and be scanned by the garbage collector.
type tcpSource struct {
	net.Listener
	raw syscall.RawConn
}

func newTCPSource(listener *net.TCPListener) (tcpSource, error) {
	raw, err := listener.SyscallConn()
	return tcpSource{listener, raw}, err
}

func (s tcpSource) acceptSocket() (socket acceptedSocket) {
	_ = s.raw.Control(func(listener uintptr) {
		if descriptor, _, err := syscall.Accept(int(listener)); err == nil {
			syscall.CloseOnExec(descriptor)
			socket = socketDescriptor(descriptor)
		}
	})
	return socket
}

type socketDescriptor int

func (d socketDescriptor) receiveInput(buffer []byte, flags int) (byteCount int, isClosed bool) {
	byteCount, _, err := syscall.Recvfrom(int(d), buffer, flags|syscall.MSG_DONTWAIT)
	return max(byteCount, 0), byteCount == 0 && err == nil || errors.Is(err, syscall.ECONNRESET)
}

func (d socketDescriptor) peekInput(buffer []byte) (byteCount int) {
	byteCount, _ = d.receiveInput(buffer, syscall.MSG_PEEK)
	return byteCount
}

func (d socketDescriptor) openConnection() net.Conn {
	file := os.NewFile(uintptr(d), "socket")
	defer file.Close()
	// The end of the input shows only after the ClientHello.
	hello := make([]byte, helloBytes)
	byteCount, wasClosed := d.receiveInput(hello, 0)
	if _, isClosed := d.receiveInput(make([]byte, 1), syscall.MSG_PEEK); wasClosed || isClosed {
		return nil
	}
	connection, err := net.FileConn(file)
	if err != nil {
		return nil
	}
	return &replayingConnection{connection, hello[:byteCount]}
}

// closeSocket sends a RST, since the input is unread. So the kernel keeps no state of the connection.
func (d socketDescriptor) closeSocket() { _ = syscall.Close(int(d)) }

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
