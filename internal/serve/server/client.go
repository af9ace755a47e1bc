package server

import (
	"github.com/acfl/acfl/api"
)

func (s *Server) getTask(e *exchange) error {
	return e.writeResult(e.coordinator.GetTask(e.ctx))
}

func (s *Server) checkIn(e *exchange) (err error) {
	request := api.CheckInRequest{
		ClientID: e.clientID, TaskID: e.request.Header.Get(api.HeaderTask), Locale: e.request.Header.Get(api.HeaderLocale),
	}
	if request.TaskID == "" {
		return api.NewProblem(api.CodeInvalidRequest, "the header %s is required; it is the task_id of GET /v1/task", api.HeaderTask)
	}
	if request.Encoding, err = e.parseEncoding(); err != nil {
		return err
	}
	hasFrozen, err := e.parseFrozenHeader()
	if err != nil {
		return err
	}
	if err := e.parseEvaluationHeaders(&request); err != nil {
		return err
	}
	if request.Attributes, err = e.parseAttributes(); err != nil {
		return err
	}
	request.Invitation = e.request.Header.Get(api.HeaderInvitation)
	if request.IsAsk, err = e.parseFlagHeader(api.HeaderAsk); err != nil {
		return err
	}
	maxBytes, err := e.coordinator.AdmitCheckIn(e.ctx, e.clientID)
	if err != nil {
		return err
	}
	var reply api.CheckInReply
	// The download comes after handleBody, so that a slow reader holds none of the budget.
	err = e.handleBody(maxBytes, func(body []byte) error {
		if request.Body = body; request.IsAsk && len(body) > 0 {
			return api.NewProblem(api.CodeInvalidRequest, "a check-in with %s must have no body", api.HeaderAsk)
		}
		reply, err = e.coordinator.CheckIn(e.ctx, request)
		return err
	})
	if err != nil {
		return err
	}
	if request.IsAsk {
		e.setPacingHeaders(reply)
		e.setEvaluationHeaders(api.EvaluationRequest{Ticket: reply.Evaluation.Ticket},
			api.Offer{IsIncumbentWithdrawn: reply.Offer.IsIncumbentWithdrawn})
		e.setIntegerHeader(api.HeaderGroup, reply.Group)
		return e.writeNoContent(nil)
	}
	model, err := s.buildDownload(e, reply.Model, hasFrozen)
	if err != nil {
		return err
	}
	e.setOptionalHeader(api.HeaderTicket, reply.Ticket)
	e.setPacingHeaders(reply)
	if reply.ModelGroup != reply.Group {
		e.setIntegerHeader(api.HeaderModelGroup, reply.ModelGroup)
	}
	e.setEvaluationHeaders(reply.Evaluation, reply.Offer)
	e.setIntegerHeader(api.HeaderLastSequence, reply.LastSequence)
	e.setIntegerHeader(api.HeaderSettingsVersion, reply.SettingsVersion)
	e.setIntegerHeader(api.HeaderCost, reply.Cost)
	return e.writeCheckInModel(model)
}

func (s *Server) getLatestReceipt(e *exchange) error {
	return e.writeResult(e.coordinator.GetLatestReceipt(e.ctx, e.clientID))
}
