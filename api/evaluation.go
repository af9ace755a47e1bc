package api

// HTTP headers of the release check. docs/api.md describes the exchange.
const (
	// HeaderEvaluate with the value EvaluateOffer states that the client follows the other three headers.
	// In the reply to an upload, it asks the client to check in and evaluate once more.
	HeaderEvaluate = "Acfl-Evaluate"
	// HeaderEvaluationTicket asks the client for an EvaluationReport.
	HeaderEvaluationTicket = "Acfl-Evaluation-Ticket"
	// HeaderEvaluationURLs lists the models of that report, separated by spaces. Each starts with ModelsPath.
	HeaderEvaluationURLs = "Acfl-Evaluation-Urls"
	// HeaderTrainingURL names the model that the client trains from, if that is not the served one.
	HeaderTrainingURL = "Acfl-Training-Url"
	// HeaderModelGroup names the group whose model a check-in returned, if that is not HeaderGroup. It is 0 for the initial model.
	HeaderModelGroup = "Acfl-Model-Group"

	EvaluateOffer = "1"
)

// MaxEvaluationReportBytes bounds the body of an EvaluationReport.
const MaxEvaluationReportBytes = 4 << 10

// EvaluationRequest holds the values of the reply headers of a check-in with HeaderEvaluate. Each may be empty.
type EvaluationRequest struct {
	Ticket      string
	URLs        []string
	TrainingURL string
}

// EvaluationReport is the body of POST /v1/clients/{client_id}/evaluations.
type EvaluationReport struct {
	Ticket     string   `json:"ticket"`
	ServedLoss *float64 `json:"served_loss"`
	// Losses are those of HeaderEvaluationURLs, on the same examples as ServedLoss. Nil stands for a loss that is not finite.
	Losses []*float64 `json:"losses"`
}

// ReleaseState says why a group's candidate is or is not served.
type ReleaseState string

// The release states.
const (
	// ReleaseUnchecked means that too few clients report losses, so each candidate is served at once.
	ReleaseUnchecked ReleaseState = "unchecked"
	// ReleaseCurrent means that the served model is the candidate.
	ReleaseCurrent ReleaseState = "current"
	// ReleaseEvaluating means that clients are evaluating a candidate.
	ReleaseEvaluating ReleaseState = "evaluating"
	// ReleaseHeld means that a candidate was worse than the served model, and none has passed since.
	ReleaseHeld ReleaseState = "held"
	// ReleasePaused means that only an operator's approval releases a model.
	ReleasePaused ReleaseState = "paused"
)

// The event types of an operator's control over releases.
const (
	EventPause   EventType = "pause"
	EventResume  EventType = "resume"
	EventApprove EventType = "approve"
)

// EventReset is the reset of a diverged candidate. Its evidence has dropped_update_count.
const EventReset EventType = "reset"

// IsReleaseControl reports whether t is a pause, a resumption or an approval.
func (t EventType) IsReleaseControl() bool {
	return t == EventPause || t == EventResume || t == EventApprove
}

// Release describes the release check of a group.
type Release struct {
	State ReleaseState `json:"state"`
	// Reason explains State in one sentence. Its wording can change between releases.
	Reason string `json:"reason"`
	// IsApprovable is set if the group is paused, and a model has passed its trial.
	IsApprovable bool `json:"approvable"`
	// HeldCount is the number of worse candidates since the last one that passed. ResetCount of them had diverged.
	HeldCount  uint32 `json:"held_count"`
	ResetCount uint32 `json:"reset_count"`
	// ResetVersion is the version of the last reset, which dropped the unchecked steps, or 0.
	ResetVersion uint64 `json:"reset_version"`
	// DroppedUpdateCount is the number of updates that resets have dropped since the group's last rollback.
	DroppedUpdateCount uint64 `json:"dropped_update_count"`
	// ReportCount is the number of clients that have reported in the open trial.
	ReportCount int `json:"report_count"`
	// EvaluatorShare is the share of recent updates whose clients offered to evaluate.
	// While requests stay unanswered, only confirmed offers count.
	EvaluatorShare float64 `json:"evaluator_share"`
	// LastTrial is nil until a trial has ended, and after one of fewer than min_release_clients clients.
	LastTrial *Trial `json:"last_trial"`
}

// Trial is the result of the evaluation of one candidate.
type Trial struct {
	// Version is the version at which the trial ended.
	Version uint64 `json:"version"`
	// Verdict is "passed", "worse" or "inconclusive".
	Verdict string `json:"verdict"`
	// Fraction is the winning share of the way from the served model to the candidate, or 0.
	Fraction float64 `json:"fraction"`
	// IsDiverged is set if the candidate was reset.
	IsDiverged  bool   `json:"diverged"`
	ClientCount uint32 `json:"client_count"`
	// LossChange is the mean change of the held-out loss at Fraction, or at the candidate if that is 0.
	LossChange    float64 `json:"loss_change"`
	StandardError float64 `json:"standard_error"`
}
