package server

import (
	"errors"
	"io"
	"os"
	"time"

	"github.com/acfl/acfl/api"
)

const (
	initialBufferBytes = 4 << 10
	// bufferGrowthFactor bounds a growing buffer to this multiple of the bytes that have arrived.
	bufferGrowthFactor = 4
)

// handleBody reads a body of at most maxBytes into memory from budget, and passes it to handle, which may keep it.
func (e *exchange) handleBody(budget *bodyBudget, maxBytes int64, handle func(body []byte) error) error {
	length := e.request.ContentLength
	if length == 0 {
		return handle(nil)
	}
	if length > maxBytes {
		return api.NewProblem(api.CodeBodyTooLarge, "the body has %d bytes; the limit is %d", length, maxBytes)
	}
	capacityLimit := length
	if length < 0 {
		// The extra byte reveals an oversized body of unknown length.
		capacityLimit = maxBytes + 1
	}
	if err := e.controller.SetReadDeadline(e.computeDeadline(capacityLimit)); err != nil {
		return err
	}
	r := budget.openReservation(e.taskName, func() {
		// This fails only on a closed connection, where the read fails too.
		_ = e.controller.SetReadDeadline(time.Unix(1, 0))
	})
	defer r.releaseBytes()
	body, err := e.readBody(r, capacityLimit)
	if evicted := r.finishReading(); evicted {
		e.body = bodyFailed
		return api.NewProblem(api.CodeOverloaded, "the body arrived too slowly while the node was short of memory")
	}
	if err != nil {
		return err
	}
	if int64(len(body)) > maxBytes {
		return api.NewProblem(api.CodeBodyTooLarge, "the body exceeds the limit of %d bytes", maxBytes)
	}
	e.body, e.processingStart = bodyComplete, time.Now()
	return handle(body)
}

// readBody reads until the end of the body, or until it has capacityLimit bytes.
func (e *exchange) readBody(r *reservation, capacityLimit int64) ([]byte, error) {
	var body []byte
	if e.request.ContentLength > 0 && r.preallocateBytes(capacityLimit) {
		body = make([]byte, 0, capacityLimit)
	}
	for int64(len(body)) < capacityLimit {
		if len(body) == cap(body) {
			capacity := min(capacityLimit, max(initialBufferBytes, bufferGrowthFactor*int64(len(body))))
			reservedBytes := capacity
			if len(body) > 0 && !e.hasConcurrentRequest {
				reservedBytes = max(capacity, e.request.ContentLength)
			}
			if !r.growBytes(reservedBytes) {
				return nil, api.NewProblem(api.CodeOverloaded, "the node's memory for request bodies (limits.max_buffered_bytes) is full")
			}
			body = append(make([]byte, 0, capacity), body...)
		}
		count, err := e.Read(body[len(body):cap(body)])
		body = body[:len(body)+count]
		r.recordProgress(int64(len(body)), e.limits.MinBytesPerSecond)
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, err
		}
	}
	return body, nil
}

// Read reads the request's body. Its errors other than io.EOF are problems.
func (e *exchange) Read(buffer []byte) (int, error) {
	count, err := e.request.Body.Read(buffer)
	e.readBytes += count
	switch {
	case err == nil:
		e.body = bodyPartial
		return count, nil
	case errors.Is(err, io.EOF):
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
