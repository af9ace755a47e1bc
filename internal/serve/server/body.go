package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/storage/spool"
)

// copyBufferBytes is the size of a TLS record, and all the memory that the body of a slow sender holds.
const copyBufferBytes = 16 << 10

var copyBuffers = sync.Pool{New: func() any { return new([copyBufferBytes]byte) }}

// handleBody reads a client's body of at most maxBytes through the task's spool, and passes it to handle, which may keep it.
func (e *exchange) handleBody(maxBytes int64, handle func(body []byte) error) error {
	if e.request.ContentLength == 0 {
		return handle(nil)
	}
	body, err := e.openBody(0, maxBytes)
	if err != nil {
		return err
	}
	defer body.Close(false)
	data, err := e.receiveBody(body, maxBytes)
	if err != nil {
		return err
	}
	return handle(data)
}

// openBody returns an empty body for prefixBytes and the request's content, which together may have maxBytes.
func (e *exchange) openBody(prefixBytes, maxBytes int64) (*spool.Body, error) {
	length := e.request.ContentLength
	if max(0, length) > maxBytes-prefixBytes {
		return nil, newBodyTooLargeProblem(maxBytes)
	}
	if length >= 0 {
		length += prefixBytes
	}
	return e.coordinator.GetSpool().NewBody(e.clientID, length), nil
}

// receiveBody appends a content of at most maxBytes to body, and returns all of body.
func (e *exchange) receiveBody(body *spool.Body, maxBytes int64) (data []byte, err error) {
	if err = e.copyContent(body, maxBytes); err == nil {
		// The wait for memory is bounded, since a closed connection is not always noticed.
		ctx, cancel := context.WithDeadline(e.ctx, e.computeDeadline(0))
		defer cancel()
		data, err = body.Load(ctx)
	}
	if _, isProblem := errors.AsType[*api.Problem](err); err == nil || isProblem {
		return data, err
	}
	// The coordinator has not seen the request, so this is a refusal. The cause can name files, and is only logged.
	return nil, fmt.Errorf("%w: %w", api.NewProblem(api.CodeOverloaded, "the node could not store the body"), err)
}

// handleOperatorBody is handleBody for an admin, who needs no task and whom client load must not lock out.
func (s *Server) handleOperatorBody(e *exchange, maxBytes int64, handle func(body []byte) error) error {
	reservedBytes := e.request.ContentLength
	if reservedBytes > maxBytes {
		return newBodyTooLargeProblem(maxBytes)
	} else if reservedBytes < 0 {
		reservedBytes = maxBytes
	}
	if !s.operatorMemory.TryAcquire(reservedBytes) {
		return api.NewProblem(api.CodeOverloaded, "other admin requests hold the node's memory for their bodies")
	}
	defer s.operatorMemory.Release(reservedBytes)
	return e.handleUnspooledBody(maxBytes, handle)
}

// handleBackupBody is handleOperatorBody for the routes of a backup token, which must not lock an admin out.
// It counts requests and not bytes, since each also pins a connection.
func (s *Server) handleBackupBody(e *exchange, maxBytes int64, handle func(body []byte) error) error {
	if e.request.ContentLength > maxBytes {
		return newBodyTooLargeProblem(maxBytes)
	}
	if !s.backupBodies.TryAcquire(1) {
		return api.NewProblem(api.CodeOverloaded, "the node is receiving %d other requests for backups", maxBackupBodyCount)
	}
	defer s.backupBodies.Release(1)
	return e.handleUnspooledBody(maxBytes, handle)
}

func (e *exchange) handleUnspooledBody(maxBytes int64, handle func(body []byte) error) error {
	body := bytes.NewBuffer(make([]byte, 0, max(0, e.request.ContentLength)))
	if err := e.copyContent(body, maxBytes); err != nil {
		return err
	}
	return handle(body.Bytes())
}

// copyContent copies the request's content, which may have maxBytes, to output.
func (e *exchange) copyContent(output io.Writer, maxBytes int64) error {
	length := e.request.ContentLength
	if length == 0 {
		// Without a body, net/http already reads the connection to notice its end. A deadline would cancel the request.
		e.body = bodyComplete
		return nil
	} else if length < 0 {
		length = maxBytes
	}
	if err := e.controller.SetReadDeadline(e.computeDeadline(length)); err != nil {
		return err
	}
	buffer := copyBuffers.Get().(*[copyBufferBytes]byte)
	defer copyBuffers.Put(buffer)
	// Only full buffers are written, since a slow link delivers small parts, and each write to a file has a fixed cost.
	for input := (&io.LimitedReader{R: e, N: maxBytes + 1}); ; {
		count, readErr := io.ReadFull(input, buffer[:])
		if input.N == 0 {
			return newBodyTooLargeProblem(maxBytes)
		}
		if _, err := output.Write(buffer[:count]); err != nil {
			return err
		}
		if errors.Is(readErr, io.EOF) || errors.Is(readErr, io.ErrUnexpectedEOF) {
			e.processingStart = time.Now()
			return nil
		} else if readErr != nil {
			return readErr
		}
	}
}

func newBodyTooLargeProblem(maxBytes int64) error {
	return api.NewProblem(api.CodeBodyTooLarge, "the body exceeds the limit of %d bytes", maxBytes)
}

// Read reads the request's body. Its errors other than io.EOF are problems.
func (e *exchange) Read(buffer []byte) (int, error) {
	count, err := e.request.Body.Read(buffer)
	e.readBytes += count
	switch {
	case err == nil:
		e.body = bodyPartial
		return count, nil
	// net/http reports a truncation only once, and io.ReadFull drops an error that comes with a full buffer.
	case errors.Is(err, io.EOF) && e.body != bodyFailed:
		e.body = bodyComplete
		return count, io.EOF
	}
	e.body = bodyFailed
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return count, api.NewProblem(api.CodeBodyTimeout, "the body did not arrive in time")
	}
	return count, api.NewProblem(api.CodeTruncatedBody, "the body ended before its declared length")
}

// streamReader reads a body of any size, and fails only if it stalls.
type streamReader struct{ exchange *exchange }

func (s streamReader) Read(buffer []byte) (int, error) {
	e := s.exchange
	if e.body == bodyComplete {
		return 0, io.EOF
	}
	if err := e.controller.SetReadDeadline(e.computeDeadline(0)); err != nil {
		return 0, err
	}
	count, err := e.Read(buffer)
	// An HTTP/2 deadline would also expire between reads, while the consumer is busy.
	if e.body == bodyPartial {
		err = e.controller.SetReadDeadline(time.Time{})
	}
	return count, err
}
