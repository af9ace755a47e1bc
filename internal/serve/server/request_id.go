package server

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"regexp"

	"golang.org/x/time/rate"

	"github.com/acfl/acfl/api"
)

// Each error code may log this many requests a second at its usual level, and in a burst.
// So an outage does not write a line for each request, and a frequent code hides no rare one.
const problemLogRate, problemLogBurst = 1, 100

// traceparentPattern matches version 00 of the W3C Trace Context header. Any other value is ignored.
var traceparentPattern = regexp.MustCompile(`^00-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}$`)

func newProblemLogLimiters() map[api.Code]*rate.Limiter {
	limiters := map[api.Code]*rate.Limiter{}
	for code := range api.StatusByCode {
		limiters[code] = rate.NewLimiter(problemLogRate, problemLogBurst)
	}
	return limiters
}

// getRequestID draws the ID on its first call. Only errors and log lines have one, so a success costs nothing.
func (e *exchange) getRequestID() string {
	if e.requestID == "" {
		e.requestID = fmt.Sprintf("%016x", rand.Uint64())
	}
	return e.requestID
}

// getTraceparent returns "" unless the caller sent a valid header.
func (e *exchange) getTraceparent() string {
	if value := e.request.Header.Get("Traceparent"); traceparentPattern.MatchString(value) {
		return value
	}
	return ""
}

// logRequest writes a line that identifies the request.
func (s *Server) logRequest(r route, e *exchange, level slog.Level, message string, attributes ...slog.Attr) {
	if !s.options.Logger.Enabled(e.ctx, level) {
		return
	}
	attributes = append(attributes, slog.String("route", r.name), slog.String("request_id", e.getRequestID()))
	if traceparent := e.getTraceparent(); traceparent != "" {
		attributes = append(attributes, slog.String("traceparent", traceparent))
	}
	s.options.Logger.LogAttrs(e.ctx, level, message, attributes...)
}

// logProblem logs the reply to a request that was refused, or has failed with cause.
// It omits the problem's detail, which can quote the request.
func (s *Server) logProblem(r route, e *exchange, code api.Code, cause error) {
	level, message := slog.LevelInfo, "request refused"
	attributes := append(make([]slog.Attr, 0, 6), slog.String("code", string(code)))
	if cause != nil {
		level, message = slog.LevelWarn, "request failed"
		attributes = append(attributes, slog.String("task", e.taskName), slog.Any("error", cause))
	}
	// Health probes, scans of unknown paths and callers that have left are routine.
	if r.roles == nil || e.request.Context().Err() != nil || !s.problemLogLimiters[code].Allow() {
		level = slog.LevelDebug
	}
	s.logRequest(r, e, level, message, attributes...)
}
