package server

import (
	"strings"

	"github.com/acfl/acfl/api"
)

// parseEvaluateHeader reports whether a check-in offers to evaluate.
func (e *exchange) parseEvaluateHeader() (isEvaluator bool, _ error) {
	text := e.request.Header.Get(api.HeaderEvaluate)
	if text != "" && text != api.EvaluateOffer {
		return false, api.NewProblem(api.CodeInvalidRequest, "%s must be %s or absent, got %.40q", api.HeaderEvaluate, api.EvaluateOffer, text)
	}
	return text != "", nil
}

func (e *exchange) setEvaluationHeaders(request api.EvaluationRequest) {
	for name, value := range map[string]string{
		api.HeaderEvaluationTicket: request.Ticket, api.HeaderEvaluationURLs: strings.Join(request.URLs, " "), api.HeaderTrainingURL: request.TrainingURL,
	} {
		if value != "" {
			e.Header().Set(name, value)
		}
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
