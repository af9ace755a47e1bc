package server

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/serve/config"
)

type bodyState int

const (
	bodyUnread bodyState = iota
	bodyPartial
	bodyComplete
	bodyFailed
)

// exchange is one request with its reply. As an http.ResponseWriter it gives every write a deadline.
type exchange struct {
	http.ResponseWriter
	request    *http.Request
	ctx        context.Context
	controller *http.ResponseController
	limits     *config.Limits

	taskName string
	// requestID is empty until getRequestID is called.
	requestID string
	// coordinator is that of the task. It is nil in a route that needs no token or no task.
	coordinator     Coordinator
	clientID        string
	isAuthenticated bool
	isOperator      bool
	isCohortMember  bool
	body            bodyState
	mustDiscardBody bool
	// replyDeadline, if set, bounds all writes of a body of known length together.
	replyDeadline time.Time
	// isReplyUnbounded lets the caller read at any speed.
	isReplyUnbounded        bool
	readBytes, writtenBytes int
	// status is 0 until the reply's header is written.
	status int
	// processingTime runs from the end of the request to the start of the reply,
	// so that it measures the cluster and not the caller's link.
	processingStart time.Time
	processingTime  time.Duration
}

func newExchange(writer http.ResponseWriter, request *http.Request, limits *config.Limits) *exchange {
	return &exchange{
		ResponseWriter:  writer,
		request:         request,
		ctx:             request.Context(),
		controller:      http.NewResponseController(writer),
		limits:          limits,
		taskName:        cmp.Or(request.PathValue(taskNameKey), api.DefaultTaskName),
		processingStart: time.Now(),
	}
}

// computeDeadline returns the time by which a transfer of byteCount bytes that starts now must end.
func (e *exchange) computeDeadline(byteCount int64) time.Time {
	return time.Now().Add(computeTimeout(e.limits, byteCount))
}

func computeTimeout(limits *config.Limits, byteCount int64) time.Duration {
	seconds := float64(byteCount) / float64(limits.MinBytesPerSecond)
	// The sum must not overflow.
	return min(limits.TransferTimeout.Duration, math.MaxInt64/2) + time.Duration(seconds*float64(time.Second))
}

func (e *exchange) WriteHeader(status int) {
	e.status, e.processingTime = status, time.Since(e.processingStart)
	// This fails only on a closed connection, where the write fails too.
	_ = e.controller.SetWriteDeadline(e.computeDeadline(0))
	e.Header().Set("X-Content-Type-Options", "nosniff")
	e.ResponseWriter.WriteHeader(status)
}

func (e *exchange) Write(data []byte) (int, error) {
	if e.status == 0 {
		e.WriteHeader(http.StatusOK)
	}
	var deadline time.Time
	if !e.isReplyUnbounded {
		deadline = cmp.Or(e.replyDeadline, e.computeDeadline(int64(len(data))))
	}
	if err := e.controller.SetWriteDeadline(deadline); err != nil {
		return 0, err
	}
	count, err := e.ResponseWriter.Write(data)
	e.writtenBytes += count
	return count, err
}

// Unwrap serves http.ResponseController.
func (e *exchange) Unwrap() http.ResponseWriter { return e.ResponseWriter }

func (e *exchange) writeBytes(status int, contentType string, body []byte) error {
	e.Header().Set("Content-Type", contentType)
	e.Header().Set("Content-Length", strconv.Itoa(len(body)))
	e.WriteHeader(status)
	_, err := e.Write(body)
	return err
}

func (e *exchange) writeDocument(status int, contentType string, document any) error {
	body, err := json.Marshal(document)
	if err != nil {
		return err
	}
	e.Header().Set("Cache-Control", "no-store")
	return e.writeBytes(status, contentType, append(body, '\n'))
}

// writeResult replies with the result of a coordinator call, or returns its error.
func (e *exchange) writeResult(document any, err error) error {
	if err != nil {
		return err
	}
	return e.writeDocument(http.StatusOK, "application/json", document)
}

// writeNoContent replies with 204, or returns err.
func (e *exchange) writeNoContent(err error) error {
	if err == nil {
		e.WriteHeader(http.StatusNoContent)
	}
	return err
}

func (e *exchange) setIntegerHeader(name string, value uint64) {
	e.Header().Set(name, strconv.FormatUint(value, 10))
}

// parseInteger parses a decimal request parameter from minimum to api.MaxSequence, the largest exact JSON integer.
func parseInteger(name, text string, minimum uint64) (uint64, error) {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil || value < minimum || value > api.MaxSequence {
		return 0, api.NewProblem(api.CodeInvalidRequest,
			"%s must be an integer from %d to %d, got %.40q", name, minimum, uint64(api.MaxSequence), text)
	}
	return value, nil
}

func (e *exchange) parsePathInteger(name string) (uint64, error) {
	return parseInteger(name, e.request.PathValue(name), 1)
}

func (e *exchange) parseEncoding() (api.Encoding, error) {
	text := e.request.Header.Get(api.HeaderEncoding)
	encoding := cmp.Or(api.Encoding(strings.ToLower(text)), api.EncodingF32)
	if !slices.Contains(api.ListEncodings(), encoding) {
		return "", api.NewProblem(api.CodeInvalidRequest, "%s must be one of %v, got %.40q", api.HeaderEncoding, api.ListEncodings(), text)
	}
	return encoding, nil
}
