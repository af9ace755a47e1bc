package server

import (
	"cmp"
	"context"
	"strings"

	"github.com/acfl/acfl/api"
)

// parseFlagHeader reports whether the request has the header name, whose only value is api.HeaderTrue.
func (e *exchange) parseFlagHeader(name string) (isSet bool, _ error) {
	text := e.request.Header.Get(name)
	if text != "" && text != api.HeaderTrue {
		return false, api.NewProblem(api.CodeInvalidRequest, "%s must be %s or absent, got %.40q", name, api.HeaderTrue, text)
	}
	return text != "", nil
}

func (e *exchange) parseOpaqueHeader(name string, maxBytes int) (string, error) {
	text := e.request.Header.Get(name)
	if len(text) > maxBytes {
		return "", api.NewProblem(api.CodeInvalidRequest, "%s has %d bytes, expected at most %d", name, len(text), maxBytes)
	}
	return text, nil
}

// parseEvaluationHeaders sets the fields of request that describe which models the client evaluates.
func (e *exchange) parseEvaluationHeaders(request *api.CheckInRequest) error {
	var errs [4]error
	request.IsEvaluator, errs[0] = e.parseFlagHeader(api.HeaderEvaluate)
	request.Decides, errs[1] = e.parseFlagHeader(api.HeaderDecide)
	request.Incumbent, errs[2] = e.parseOpaqueHeader(api.HeaderIncumbent, api.MaxEntryBytes)
	request.Received, errs[3] = e.parseOpaqueHeader(api.HeaderReceived, api.MaxReceivedBytes)
	return cmp.Or(errs[:]...)
}

func (e *exchange) setOptionalHeader(name, value string) {
	if value != "" {
		e.Header().Set(name, value)
	}
}

func (e *exchange) setEvaluationHeaders(request api.EvaluationRequest, offer api.Offer) {
	e.setOptionalHeader(api.HeaderEvaluationTicket, request.Ticket)
	e.setOptionalHeader(api.HeaderEvaluationURLs, strings.Join(request.URLs, " "))
	e.setOptionalHeader(api.HeaderTrainingURL, request.TrainingURL)
	e.setOptionalHeader(api.HeaderEntry, offer.Entry)
	e.setOptionalHeader(api.HeaderHeadURL, offer.HeadURL)
	e.setOptionalHeader(api.HeaderHeadEntry, offer.HeadEntry)
	e.setOptionalHeader(api.HeaderReceived, offer.Received)
	if offer.IsIncumbentWithdrawn {
		e.Header().Set(api.HeaderWithdrawn, api.HeaderTrue)
	}
}

func (s *Server) reportEvaluation(e *exchange) error {
	return handleReport(e, api.MaxEvaluationReportBytes, e.coordinator.ReportEvaluation)
}

func (s *Server) reportMetrics(e *exchange) error {
	return handleReport(e, api.MaxMetricsReportBytes, e.coordinator.ReportMetrics)
}

// handleReport sheds a report like a check-in, since another client can report instead.
func handleReport[Report any](e *exchange, maxBytes int64, submit func(context.Context, string, Report) error) error {
	if _, err := e.coordinator.AdmitCheckIn(e.ctx, e.clientID); err != nil {
		return err
	}
	return e.handleBody(maxBytes, func(body []byte) error {
		var report Report
		if err := decodeJSON(body, &report); err != nil {
			return err
		}
		return e.writeNoContent(submit(e.ctx, e.clientID, report))
	})
}
