package server

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/serve/config"
)

// maxHeaderLineCount bounds the unfinished HTTP/1 headers of a connection that has not authenticated.
const maxHeaderLineCount = 1000

// nonBlockingOutputBytes fit into any socket's send buffer, and into the initial window of an HTTP/2 connection.
const nonBlockingOutputBytes = 2 << 10

// The phases of a meteredConnection. Each HTTP/1 request passes through the first three.
const (
	phaseReadingHeaders int32 = iota
	phaseHeadersRead
	phaseHandlerStarted
	phaseHTTP2
)

// meteredConnection is the plain text of a connection. Until a request on it has authenticated, net/http gets
// input only once the memory for it is reserved. net/http does not see the TLS layer, and detects HTTP/2 by its preface.
type meteredConnection struct {
	net.Conn
	// transport is the layer to close for an eviction. Closing the TLS layer would write an alert, which can block.
	transport        net.Conn
	socket           meteredSocket
	pendingHandshake *tls.Conn
	account          anonymousAccount
	phase            atomic.Int32
	limits           *config.Limits
	// outputBytes includes the write in progress.
	outputBytes atomic.Int64
	// headerErr is the failure of a read in phaseReadingHeaders.
	headerErr error
}

// plaintextReader applies maxCiphertextBytes to each read of stream.
type plaintextReader struct {
	stream net.Conn
	socket *meteredSocket
}

func (r plaintextReader) Read(buffer []byte) (int, error) {
	r.socket.ciphertextBytes = 0
	return r.stream.Read(buffer)
}

func (c *meteredConnection) Read(buffer []byte) (count int, err error) {
	isReadingHeaders := c.phase.Load() == phaseReadingHeaders
	if c.account.isAuthenticated.Load() {
		count, err = c.Conn.Read(buffer)
	} else {
		count, err = c.readAnonymousInput(buffer, isReadingHeaders)
	}
	if isReadingHeaders {
		c.headerErr = err
	}
	return count, err
}

func (c *meteredConnection) readAnonymousInput(buffer []byte, isReadingHeaders bool) (int, error) {
	if err := c.completeHandshake(); err != nil {
		return 0, err
	}
	// Only the reader changes the fields of the estimate that it reads here without the mutex.
	estimate := &c.account.estimate
	if isReadingHeaders && estimate.lineCount > maxHeaderLineCount {
		return 0, errTooManyHeaderLines
	}
	count, err := plaintextReader{c.Conn, &c.socket}.Read(buffer[:min(len(buffer), estimate.getReadLimit(isReadingHeaders))])
	if err := c.reserveBytes(func(m *memoryEstimate) { m.recordInput(buffer[:count], isReadingHeaders) }); err != nil {
		return 0, err
	}
	if estimate.isHTTP2() {
		c.phase.Store(phaseHTTP2)
	}
	return count, err
}

// reserveBytes closes the connection if the reservation fails.
func (c *meteredConnection) reserveBytes(update func(*memoryEstimate)) error {
	err := c.account.reserveBytes(update)
	if err != nil {
		c.transport.Close()
	}
	return err
}

// completeHandshake gives the TLS handshake and the first request's headers one headerTimeout each.
func (c *meteredConnection) completeHandshake() error {
	secured := c.pendingHandshake
	if secured == nil {
		return nil
	}
	c.pendingHandshake = nil
	// Setting a deadline fails only on a closed connection, where the next read fails too.
	_ = c.SetDeadline(time.Now().Add(headerTimeout))
	if err := secured.Handshake(); err != nil {
		// Conn is set if the first bytes are no TLS record.
		if invalid, ok := errors.AsType[tls.RecordHeaderError](err); ok && invalid.Conn != nil {
			c.refuseRequest(&c.socket, api.NewProblem(api.CodeForbidden, "this port requires TLS; the URL must start with https://"))
		}
		c.transport.Close()
		return err
	}
	_ = c.SetWriteDeadline(time.Time{})
	return c.SetReadDeadline(time.Now().Add(headerTimeout))
}

func (c *meteredConnection) Write(data []byte) (int, error) {
	if c.phase.Load() < phaseHandlerStarted {
		c.refuseRequest(c.Conn, convertLibraryRefusal(data, c.headerErr))
		return len(data), nil
	}
	c.outputBytes.Add(int64(len(data)))
	count, err := c.Conn.Write(data)
	c.account.releaseBytes(func(m *memoryEstimate) { m.recordOutput(count) })
	return count, err
}

// canOutputBlock reports whether an HTTP/2 flow-control window or the socket's send buffer may be exhausted.
func (c *meteredConnection) canOutputBlock() bool {
	c.account.mutex.Lock()
	defer c.account.mutex.Unlock()
	return c.account.estimate.hasSmallWindow || c.outputBytes.Load() >= nonBlockingOutputBytes
}

// CloseWrite lets net/http end a reply before it closes a connection with unread input.
func (c *meteredConnection) CloseWrite() error { return closeWrite(c.Conn) }

// observeState follows the HTTP/1 requests. It can wait for the memory of a pipelined one.
func (c *meteredConnection) observeState(state http.ConnState) {
	if state == http.StateActive {
		c.phase.CompareAndSwap(phaseReadingHeaders, phaseHeadersRead)
	} else if state == http.StateIdle && c.phase.Load() != phaseHTTP2 {
		c.phase.Store(phaseReadingHeaders)
		_ = c.reserveBytes((*memoryEstimate).startHTTP1Request) // The next read or write reports the failure.
	}
}

// meterRequests reports the start and the end of handler to each request's connection.
func meterRequests(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		c := getConnectionRecord(request.Context()).metered
		if c.phase.Load() == phaseHTTP2 {
			defer c.account.releaseBytes((*memoryEstimate).finishStream)
		} else {
			c.phase.Store(phaseHandlerStarted)
		}
		handler.ServeHTTP(writer, request)
	})
}
