package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"sync"
	"time"
)

const (
	controlBufferBytes = 32 << 10
	bulkBufferBytes    = 256 << 10
	// idleTicks frees a connection whose remote end vanished without a reset.
	// A live dialer pings each of its connections far more often.
	idleTicks            = 150
	deadlineSlackDivisor = 16
)

// A socket buffers a connection below TLS. crypto/tls makes one system call
// for each 16 KiB record, so a buffer above it would not coalesce them.
type socket struct {
	net.Conn
	// stream carries the plaintext: the socket itself, or TLS on top of it.
	stream io.ReadWriter
	// onRead, if set, is called whenever bytes arrive, even part of a frame.
	onRead       func()
	idleTimeout  time.Duration
	readDeadline time.Time

	// Both buffers are nil during the handshake.
	reader *bufio.Reader
	writer *bufio.Writer
	// writerMutex is contended only when TLS sends an alert from within Read.
	writerMutex sync.Mutex
}

// newSocket wraps raw, and closes it when ctx ends.
func newSocket(ctx context.Context, raw net.Conn, handshakeDeadline time.Time) *socket {
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	_ = raw.SetDeadline(handshakeDeadline) // Fails only if raw is closed, which the next read reports.
	s := &socket{Conn: raw}
	s.stream = s
	return s
}

func (s *socket) finishHandshake(kind connectionKind, idleTimeout time.Duration) error {
	s.idleTimeout = idleTimeout
	size := controlBufferBytes
	if kind == bulkConnection {
		size = bulkBufferBytes
	}
	s.reader = bufio.NewReaderSize(readerFunc(s.readUnbuffered), size)
	s.writer = bufio.NewWriterSize(s.Conn, size)
	return s.SetDeadline(time.Time{})
}

// getCertificate returns the verified certificate of the remote end, or nil without TLS. The TLS handshake must be complete.
func (s *socket) getCertificate() *x509.Certificate {
	if secured, ok := s.stream.(*tls.Conn); ok {
		return secured.ConnectionState().PeerCertificates[0] // ClientAuth guarantees one; see New.
	}
	return nil
}

type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }

func (s *socket) readUnbuffered(buffer []byte) (int, error) {
	// Moving the deadline for each read would cost a tenth of the read.
	if now := time.Now(); s.readDeadline.Sub(now) < s.idleTimeout {
		s.readDeadline = now.Add(s.idleTimeout + s.idleTimeout/deadlineSlackDivisor)
		if err := s.SetReadDeadline(s.readDeadline); err != nil {
			return 0, err
		}
	}
	count, err := s.Conn.Read(buffer)
	if count > 0 && s.onRead != nil {
		s.onRead()
	}
	return count, err
}

func (s *socket) Read(buffer []byte) (int, error) {
	if s.reader == nil {
		return s.Conn.Read(buffer)
	}
	return s.reader.Read(buffer)
}

func (s *socket) Write(data []byte) (int, error) {
	if s.writer == nil {
		return s.Conn.Write(data)
	}
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	return s.writer.Write(data)
}

func (s *socket) flushWrites() error {
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	return s.writer.Flush()
}
