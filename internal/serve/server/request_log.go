package server

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strings"

	"golang.org/x/time/rate"

	"github.com/acfl/acfl/api"
)

// Each error code may log this many requests a second at its usual level, and in a burst.
// So an outage does not write a line for each request, and a frequent code hides no rare one.
const problemLogRate, problemLogBurst = 1, 100

// maxLoggedCauseLength bounds the cause of a refusal, which can quote a header of a caller without a token.
const maxLoggedCauseLength = 500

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

// canLogCause reports whether the detail of a refusal holds no client ID and no value of a client's body.
// These statuses describe the node's state or the rule that a token broke. The code of any other names its cause.
func canLogCause(problem *api.Problem) bool {
	return problem.Status >= http.StatusInternalServerError ||
		problem.Status == http.StatusTooManyRequests || problem.Status == http.StatusUnauthorized
}

// logProblem logs that a request got problem as its reply, because its route returned cause.
func (s *Server) logProblem(r route, e *exchange, problem *api.Problem, cause error) {
	level, message := slog.LevelWarn, "request failed"
	isRefusal := errors.Is(cause, problem)
	if isRefusal {
		level, message = slog.LevelInfo, "request refused"
	}
	// Health probes, scans of unknown paths and callers that have left are routine.
	if r.roles == nil || e.request.Context().Err() != nil || !s.problemLogLimiters[problem.Code].Allow() {
		level = slog.LevelDebug
	}
	if !s.options.Logger.Enabled(e.ctx, level) {
		return
	}
	attributes := []slog.Attr{slog.String("code", string(problem.Code))}
	if !isRefusal {
		attributes = append(attributes, slog.String("task", e.taskName), slog.Any("error", cause))
	} else if canLogCause(problem) {
		text := strings.TrimPrefix(cause.Error(), string(problem.Code)+": ")
		attributes = append(attributes, slog.String("cause", fmt.Sprintf("%.*s", maxLoggedCauseLength, text)))
	}
	s.logRequest(r, e, level, message, attributes...)
}
