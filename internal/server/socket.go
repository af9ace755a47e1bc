package server

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"net"
	"sync"
)

// coalescingBytes is the size of one write to the kernel. A connection holds such a buffer only during a download.
const coalescingBytes = 64 << 10

var writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, coalescingBytes) }}

// tlsListener is tls.NewListener with a socket below each connection.
type tlsListener struct {
	net.Listener
	config *tls.Config
}

func (l tlsListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return tls.Server(&socket{Conn: connection}, l.config), nil
}

// socket is the connection below TLS, which on its own makes a system call and a packet for each 16 KiB record.
// journal/admission.md has the gain.
type socket struct {
	net.Conn
	// mutex is contended only when TLS writes from within Read.
	mutex  sync.Mutex
	writer *bufio.Writer // nil outside coalesceWrites
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writer == nil {
		return s.Conn.Write(data)
	}
	return s.writer.Write(data)
}

// coalesceWrites buffers the records that write produces, and sends the last of them before it returns.
// write must not wait for the peer's answer to them, which rules out HTTP/2 with its flow control.
func (s *socket) coalesceWrites(write func() error) error {
	writer := writerPool.Get().(*bufio.Writer)
	defer writerPool.Put(writer)
	defer writer.Reset(nil)
	writer.Reset(s.Conn)
	s.mutex.Lock()
	s.writer = writer
	s.mutex.Unlock()

	err := write()

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writer = nil
	if err = cmp.Or(err, writer.Flush()); err != nil {
		// TLS counts the unsent records as sent, so the connection is unusable.
		s.Close()
	}
	return err
}
