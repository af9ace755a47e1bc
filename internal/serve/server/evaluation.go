package server

import (
	"cmp"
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

func (e *exchange) setEvaluationHeaders(request api.EvaluationRequest, offer api.Offer) {
	for name, value := range map[string]string{
		api.HeaderEvaluationTicket: request.Ticket, api.HeaderEvaluationURLs: strings.Join(request.URLs, " "), api.HeaderTrainingURL: request.TrainingURL,
		api.HeaderEntry: offer.Entry, api.HeaderHeadURL: offer.HeadURL, api.HeaderHeadEntry: offer.HeadEntry, api.HeaderReceived: offer.Received,
	} {
		if value != "" {
			e.Header().Set(name, value)
		}
	}
	if offer.IsIncumbentWithdrawn {
		e.Header().Set(api.HeaderWithdrawn, api.HeaderTrue)
	}
}

// reportEvaluation is shed like a check-in, since another client can report instead.
func (s *Server) reportEvaluation(e *exchange) error {
	if _, err := e.coordinator.AdmitCheckIn(e.ctx, e.clientID); err != nil {
		return err
	}
	return e.handleBody(s.clientBodies, api.MaxEvaluationReportBytes, func(body []byte) error {
		var report api.EvaluationReport
		if err := decodeJSON(body, &report); err != nil {
			return err
		}
		return e.writeNoContent(e.coordinator.ReportEvaluation(e.ctx, e.clientID, report))
	})
}
