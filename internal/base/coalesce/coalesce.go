// Package coalesce joins the TLS records of one HTTP/1.1 message into few writes. On its own, crypto/tls
// makes a system call and a packet for each 16 KiB record. journal/admission.md has the gain.
package coalesce

import (
	"bufio"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// bufferBytes is the size of one write to the kernel. A connection holds such a buffer only during a message.
const bufferBytes = 112 << 10

var writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, bufferBytes) }}

// Conn is the connection below TLS.
type Conn struct {
	net.Conn
	// mutex is contended only when TLS writes from within Read or Close.
	mutex  sync.Mutex
	writer *bufio.Writer // nil outside a message
	// While isFlushing, Write appends to deferred and does not block. tls.Conn.Close does not know of
	// that flush, and its alert would otherwise wait for it until a timeout of 5 s.
	isFlushing bool
	deferred   []byte

	suspensionCount atomic.Int64
}

// SuspendWriteDeadlines makes SetWriteDeadline clear the deadline until resume is called.
func (c *Conn) SuspendWriteDeadlines() (resume func()) {
	c.suspensionCount.Add(1)
	return func() { c.suspensionCount.Add(-1) }
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	if c.suspensionCount.Load() > 0 {
		deadline = time.Time{}
	}
	return c.Conn.SetWriteDeadline(deadline)
}

func (c *Conn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.isFlushing:
		c.deferred = append(c.deferred, data...)
		return len(data), nil
	case c.writer != nil:
		return c.writer.Write(data)
	default:
		return c.Conn.Write(data)
	}
}

// BeginMessage buffers the writes until EndMessage. The caller must not wait for
// the peer's answer in between, which rules out HTTP/2 with its flow control. Messages must not overlap.
func (c *Conn) BeginMessage() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writer == nil {
		c.writer = writerPool.Get().(*bufio.Writer)
		c.writer.Reset(c.Conn)
	}
}

// EndMessage sends the buffered bytes. If that fails it closes the connection, because TLS counts them as sent.
func (c *Conn) EndMessage() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writer == nil {
		return nil
	}
	c.isFlushing = true
	c.mutex.Unlock()
	err := c.writer.Flush()
	c.mutex.Lock()
	if err == nil && len(c.deferred) > 0 {
		_, err = c.Conn.Write(c.deferred)
	}
	c.writer.Reset(nil)
	writerPool.Put(c.writer)
	c.writer, c.isFlushing, c.deferred = nil, false, nil
	if err != nil {
		_ = c.Close()
	}
	return err
}
