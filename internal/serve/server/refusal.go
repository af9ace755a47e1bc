package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/serve/config"
)

const (
	problemContentType = "application/problem+json"
	// rateLimitDelay precedes a 429. A client that ignores Retry-After then gets one request through each
	// connection in that time. See journal/admission.md.
	rateLimitDelay = 500 * time.Millisecond
	// maxDiscardBytes is the largest refused body that is read to its end; no valid request is larger.
	maxDiscardBytes = task.MaxTaskBytes
	// discardChunkBytes is the part of a refused body that is read under one deadline.
	discardChunkBytes = 32 << 10
)

// writeProblem is the only place that turns an error into a reply.
func (s *Server) writeProblem(r route, e *exchange, err error) {
	problem, isRefusal := errors.AsType[*api.Problem](err)
	if isRefusal {
		s.logProblem(r, e, problem, err)
	} else {
		// The cause can name peers and files, which must not be disclosed to a client.
		problem = api.NewProblem(api.CodeOutcomeUnknown, "the request may or may not have taken effect")
		if e.isReadOnly() {
			problem = api.NewProblem(api.CodeUnavailable, "the node could not read the cluster's state")
		}
		s.logProblem(r, e, problem, err)
		if e.isOperator {
			// A node that stops serving cancels its requests.
			if errors.Is(err, context.Canceled) {
				err = cmp.Or(s.tasks.CheckReady(), err)
			}
			problem.Detail += ": " + err.Error()
		}
	}
	if e.status != 0 {
		// Part of a stream is sent. Only a broken connection shows the caller that it is incomplete.
		panic(http.ErrAbortHandler)
	}
	s.metrics.problems.WithLabelValues(string(problem.Code)).Inc()
	switch problem.Status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		e.Header().Set("Retry-After", strconv.Itoa(s.retryDelay.drawSeconds(problem.Code == api.CodeOverloaded)))
	case http.StatusUnauthorized:
		e.Header().Set("WWW-Authenticate", "Bearer")
	}
	if problem.Code == api.CodeUnavailable {
		// Behind a TCP load balancer, only a new connection can reach another node.
		e.Header().Set("Connection", "close")
	}
	mustDiscard := e.prepareEarlyReply()
	document := *problem // Several requests can share problem.
	document.RequestID, document.Traceparent = e.getRequestID(), e.getTraceparent()
	e.mustDiscardBody = e.writeDocument(problem.Status, problemContentType, &document) == nil && mustDiscard
}

// isReadOnly reports whether the request changes no state, even if it succeeds.
func (e *exchange) isReadOnly() bool {
	return strings.HasPrefix(e.request.Pattern, http.MethodGet) || strings.HasSuffix(e.request.Pattern, "/checkins")
}

// delayRefusal waits for rateLimitDelay. An unread HTTP/2 body would hold the connection's flow-control window
// for that time, and behind a load balancer other clients share that window, so such a body is discarded first.
func (e *exchange) delayRefusal() {
	end := time.Now().Add(rateLimitDelay)
	if e.request.ProtoMajor == 2 {
		// The request is refused whether or not these succeed.
		_ = e.controller.SetReadDeadline(end)
		_, _ = io.Copy(io.Discard, e.request.Body)
	}
	syncutil.Sleep(e.ctx, time.Until(end))
}

// prepareEarlyReply arranges for a reply before the end of the body, and reports whether discardBody must follow.
// By default net/http would hold an HTTP/1.1 reply back while it reads the body, or close the connection under
// a client that reads only after it has written, which destroys the reply with a TCP reset.
// HTTP/2 needs neither: it ends just the stream.
func (e *exchange) prepareEarlyReply() (mustDiscard bool) {
	if e.request.ProtoMajor != 1 || e.request.ContentLength == 0 || e.body == bodyComplete {
		return false
	}
	awaitsContinue := e.body == bodyUnread && e.request.Header.Get("Expect") != ""
	if awaitsContinue || e.body == bodyFailed {
		e.Header().Set("Connection", "close")
		return false
	}
	return e.controller.EnableFullDuplex() == nil
}

// discardBody sends the reply, then consumes the body so that the connection stays usable.
func (e *exchange) discardBody() {
	// Parsed fields take many times their size, and a proxy's connection is outside the anonymousBudget.
	e.request.Header, e.request.Trailer = nil, nil
	getConnectionRecord(e.request.Context()).metered.account.releaseBytes((*memoryEstimate).dropHTTP1Request)
	if e.controller.Flush() != nil || !discardInput(e.request.Body, e.controller.SetReadDeadline, e.limits) {
		// The connection must close, or the rest of the body would be parsed as a request.
		panic(http.ErrAbortHandler)
	}
}

// discardInput reads input, and reports whether it has ended.
// The deadline grows with the bytes that have arrived, not with Content-Length, which a caller without a token chooses.
func discardInput(input io.Reader, setDeadline func(time.Time) error, limits *config.Limits) (isComplete bool) {
	var err error
	startTime := time.Now()
	for byteCount := int64(0); err == nil && byteCount <= maxDiscardBytes; byteCount += discardChunkBytes {
		if err = setDeadline(startTime.Add(computeTimeout(limits, byteCount+discardChunkBytes))); err == nil {
			_, err = io.CopyN(io.Discard, input, discardChunkBytes)
		}
	}
	return errors.Is(err, io.EOF)
}
