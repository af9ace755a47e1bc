package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/loopback"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/serve/auth"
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

// newHandler wraps a route in the steps that every request takes.
func (s *Server) newHandler(r route) http.Handler {
	duration := s.metrics.durations.WithLabelValues(r.name)
	requestBytes, replyBytes := s.metrics.bodyBytes.WithLabelValues(r.name, "request"), s.metrics.bodyBytes.WithLabelValues(r.name, "reply")
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		s.connections.markActive(request)
		e := newExchange(writer, request, &s.options.Limits)
		defer func() {
			if e.status != 0 {
				duration.Observe(e.processingTime.Seconds())
				s.metrics.requests.WithLabelValues(r.name, strconv.Itoa(e.status)).Inc()
			}
			if s.options.RecordReplyBytes != nil {
				s.options.RecordReplyBytes(e.writtenBytes)
			}
			if e.status/100 == 2 {
				s.retryDelay.recordSuccess()
				requestBytes.Add(float64(e.readBytes))
				replyBytes.Add(float64(e.writtenBytes))
			}
			if r.isPrivileged() && e.isOperator {
				s.logRequest(r, e, slog.LevelInfo, "admin request", slog.String("task", e.taskName), slog.String("path", request.URL.Path),
					slog.Int("status", e.status), slog.String("remote_address", request.RemoteAddr))
			}
		}()
		s.serveRoute(r, e)
	})
}

// serveRoute runs the route and writes its refusal, within the bound on anonymous replies.
func (s *Server) serveRoute(r route, e *exchange) {
	defer func() {
		// The reply has left, so a slow sender does not count as an unread reply.
		if e.mustDiscardBody {
			e.discardBody()
		}
	}()
	if r.roles == nil {
		s.anonymous.sendReply(e, e.request, func() {
			if err := s.runRoute(r, e); err != nil {
				s.writeProblem(r, e, err)
			}
		})
	} else if err := s.runRoute(r, e); err != nil && e.isAuthenticated {
		s.writeProblem(r, e, err)
	} else if err != nil {
		s.anonymous.sendReply(e, e.request, func() { s.writeProblem(r, e, err) })
	}
}

// runRoute authorizes the request, applies its client's limits and calls the handler.
func (s *Server) runRoute(r route, e *exchange) (err error) {
	defer func() {
		if value := recover(); value != nil {
			s.logRequest(r, e, slog.LevelError, "handler panicked", slog.Any("panic", value), slog.String("stack", string(debug.Stack())))
			err = api.NewProblem(api.CodeInternal, "internal error; the outcome is unknown")
		}
	}()
	if !s.hasTasks.Load() && (r.roles != nil || r.name == checkReadyRouteName) {
		return api.NewProblem(api.CodeUnavailable, "the node is opening its data directory")
	}
	if r.roles == nil {
		return r.handle(e)
	}
	// Most refusals of an overloaded node are these, and verifying a token would be their main cost.
	// An invited client has passed them once, and has computed its signature since.
	if r.name == checkInRouteName && e.request.Header.Get(api.HeaderInvitation) == "" {
		if err := s.tasks.ShedCheckIn(e.taskName); err != nil {
			// Repeated refusals would make an anonymous HTTP/2 connection count as stalled, so its second one authenticates it.
			if getConnectionRecord(e.ctx).countAnonymousRefusal() > 1 {
				if _, authorizationErr := s.authorizeRequest(r, e); authorizationErr == nil {
					e.markAuthenticated()
				}
			}
			return err
		}
	}
	identity, err := s.authorizeRequest(r, e)
	if err != nil {
		// A 401 is final, but a node that has not joined may have other authentication settings than the cluster.
		if problem, isRefusal := errors.AsType[*api.Problem](err); isRefusal && problem.Code == api.CodeUnauthenticated && s.tasks.IsJoining() {
			return api.NewProblem(api.CodeUnavailable, "the node is recovering")
		}
		return err
	}
	e.markAuthenticated()
	e.isOperator, e.isCohortMember = identity.Role.IsOperator(), identity.IsCohortMember
	if r.isPrivileged() {
		defer s.connections.pinConnection(e.ctx)()
	}
	if slices.Contains(clusterRouteNames, r.name) {
		return r.handle(e)
	}
	return s.tasks.UseTask(e.ctx, e.taskName, func(ctx context.Context, coordinator Coordinator) error {
		e.ctx, e.coordinator = ctx, coordinator
		if identity.ClientID != "" {
			usage, err := s.clients.acquireSlot(e.taskName, identity.ClientID)
			if err != nil {
				e.delayRefusal()
				return err
			}
			defer usage.releaseSlot()
		}
		return r.handle(e)
	})
}

// markAuthenticated lifts the limits on anonymous callers from the request and its connection.
func (e *exchange) markAuthenticated() {
	e.isAuthenticated = true
	exemptFromStallLimit(e.ctx)
	getConnectionRecord(e.ctx).metered.account.markAuthenticated()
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

// authorizeRequest returns the caller, if it may call r. It also validates {client_id} and stores it in e.
func (s *Server) authorizeRequest(r route, e *exchange) (auth.Identity, error) {
	e.clientID = cmp.Or(e.request.PathValue(slashClientIDName), e.request.PathValue("client_id"))
	identity, err := s.authenticateRequest(r, e)
	if err != nil {
		return identity, err
	}
	if !slices.Contains(r.roles, identity.Role) {
		return identity, api.NewProblem(api.CodeForbidden, "a token with the role %s cannot call %s; expected one of %v", identity.Role, r.pattern, r.roles)
	}
	if e.clientID == "" {
		return identity, nil
	}
	if identity.Role == auth.RoleClient && identity.ClientID != e.clientID {
		return identity, api.NewProblem(api.CodeForbidden, "the token's sub claim is not the client_id of the path")
	}
	return identity, auth.ValidateClientID(e.clientID)
}

func (s *Server) authenticateRequest(r route, e *exchange) (auth.Identity, error) {
	scheme, token, _ := strings.Cut(e.request.Header.Get("Authorization"), " ")
	if s.options.Verifier == nil {
		if err := s.checkOrigin(e.request); err != nil {
			return auth.Identity{}, api.NewProblem(api.CodeForbidden, "%v", err)
		}
		if r.roles[0] == auth.RoleClient {
			return auth.Identity{Role: auth.RoleClient, ClientID: e.clientID, IsCohortMember: auth.HasCohortClaim(token)}, nil
		}
		return auth.Identity{Role: auth.RoleAdmin}, nil
	}
	if !strings.EqualFold(scheme, "Bearer") {
		return auth.Identity{}, api.NewProblem(api.CodeUnauthenticated, `the request needs the header "Authorization: Bearer TOKEN"`)
	}
	identity, err := s.options.Verifier.Verify(strings.TrimSpace(token))
	if err != nil {
		return identity, api.NewProblem(api.CodeUnauthenticated, "%v", err)
	}
	return identity, nil
}

// checkOrigin keeps web pages from using a node that needs no token. A page that rebinds its DNS name to
// a loopback address is same-origin with the node, so only Host reveals it. With TLS the certificate stops that page.
func (s *Server) checkOrigin(request *http.Request) error {
	if s.options.TLS == nil && !loopback.IsHost((&url.URL{Host: request.Host}).Hostname()) {
		return fmt.Errorf("without authentication the Host header must be localhost or a loopback address, got %.100q", request.Host)
	}
	return s.crossOrigin.Check(request)
}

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
