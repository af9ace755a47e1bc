package server

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"runtime/debug"
	"slices"
	"strconv"

	"github.com/acfl/acfl/api"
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
		if err := s.tasks.ShedCheckIn(e.taskName); err != nil && !e.mayBePrepaid(err) {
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
		if problem, isRefusal := errors.AsType[*api.Problem](err); isRefusal &&
			problem.Code == api.CodeUnauthenticated && s.tasks.IsJoining() {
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

// mayBePrepaid reports whether refusal is that of a check-in quota, and the request a refresh, for which its ask can have paid.
func (e *exchange) mayBePrepaid(refusal error) bool {
	problem, isProblem := errors.AsType[*api.Problem](refusal)
	return isProblem && problem.Code == api.CodeRateLimited && e.request.ContentLength <= 0 && e.request.Header.Get(api.HeaderAsk) == ""
}
