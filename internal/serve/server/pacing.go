package server

import (
	"net/url"

	"github.com/acfl/acfl/api"
)

func (e *exchange) parseAttributes() (url.Values, error) {
	text, err := e.parseOpaqueHeader(api.HeaderAttributes, api.MaxAttributesBytes)
	if err != nil {
		return nil, err
	}
	attributes, err := url.ParseQuery(text)
	if err != nil {
		return nil, api.NewProblem(api.CodeInvalidRequest, "%s must have the form NAME=VALUE&NAME=VALUE: %v", api.HeaderAttributes, err)
	}
	return attributes, nil
}

func (e *exchange) setPacingHeaders(reply api.CheckInReply) {
	e.setOptionalHeader(api.HeaderInvitation, reply.Invitation)
	e.setOptionalHeader(api.HeaderMetricsTicket, reply.MetricsTicket)
	e.setOptionalHeader(api.HeaderDeferral, string(reply.Deferral))
	if reply.NextUploadSeconds > 0 {
		e.setIntegerHeader(api.HeaderNextUpload, reply.NextUploadSeconds)
	}
	if reply.Deferral.LimitsRequests() {
		e.setIntegerHeader("Retry-After", reply.NextUploadSeconds)
	}
	if reply.SkipsLocal {
		e.Header().Set(api.HeaderSkipLocal, api.HeaderTrue)
	}
}

func (s *Server) listClientTasks(e *exchange) error {
	attributes, err := e.parseAttributes()
	if err != nil {
		return err
	}
	// The base path means nothing here, and need not name a task. No task has the empty name.
	usage, err := s.clients.acquireSlot("", e.clientID)
	if err != nil {
		e.delayRefusal()
		return err
	}
	defer usage.releaseSlot()
	return e.writeResult(s.tasks.ListClientTasks(e.ctx, e.clientID, attributes))
}
