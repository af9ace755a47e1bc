package api

// HTTP headers by which the cluster selects who trains. docs/pacing.md describes the exchange.
const (
	// HeaderAsk with the value HeaderTrue marks a check-in without a signature that asks only whether to train.
	HeaderAsk = "Acfl-Ask"
	// HeaderAttributes holds the client's attributes for Settings.Eligibility, in form encoding.
	HeaderAttributes = "Acfl-Attributes"
	// HeaderInvitation is in the reply to a check-in without a signature. The client echoes it with its signature.
	HeaderInvitation = "Acfl-Invitation"
	// HeaderNextUpload marks a deferral. It is the number of seconds after which the client should run its next round.
	HeaderNextUpload = "Acfl-Next-Upload"
	// HeaderDeferral is the DeferralReason of a reply with HeaderNextUpload.
	HeaderDeferral = "Acfl-Deferral"
	// HeaderSkipLocal with the value HeaderTrue exempts the round from training a local baseline.
	HeaderSkipLocal = "Acfl-Skip-Local"
)

// Limits of the pacing protocol.
const (
	MaxAttributesBytes = 1024
	// MaxInvitationBytes also bounds the value of HeaderMetricsTicket.
	MaxInvitationBytes = 128
	// RefreshIntervalSeconds is the age from which a deferred client replaces its model. It also bounds a stored delay.
	RefreshIntervalSeconds = 24 * 3600
)

// DeferralReason says why a client does not train now. Later releases may add values.
type DeferralReason string

// The deferral reasons.
const (
	// DeferralInterval is Pacing.MinUploadIntervalSeconds.
	DeferralInterval DeferralReason = "interval"
	// DeferralGroup means that the client's group has converged, or has reached Pacing.MaxGroupUpdatesPerHour.
	DeferralGroup      DeferralReason = "group"
	DeferralCapacity   DeferralReason = "capacity"
	DeferralQuota      DeferralReason = "quota"
	DeferralPrivacy    DeferralReason = "privacy"
	DeferralIneligible DeferralReason = "ineligible"
)

// LimitsRequests reports whether the reply also has Retry-After, before which the client sends no request.
func (r DeferralReason) LimitsRequests() bool { return r == DeferralCapacity || r == DeferralQuota }

// Pacing holds the operator's limits on training. Zero means no limit beyond those that the cluster derives.
type Pacing struct {
	MinUploadIntervalSeconds float64 `json:"min_upload_interval_s"`
	MaxGroupUpdatesPerHour   float64 `json:"max_group_updates_per_hour"`
}

// ClientTaskList is the reply to GET /v1/clients/{client_id}/tasks, in order of creation.
type ClientTaskList struct {
	Tasks []ClientTask `json:"tasks"`
}

// ClientTask is a task that a client may train for.
type ClientTask struct {
	Name   string `json:"name"`
	TaskID string `json:"task_id"`
	// ModelID is equal for tasks with the same initial model and options, such as the arms of an A/B test.
	ModelID string `json:"model_id"`
}
