package api

import "net/url"

// Model is a safetensors model with the values of its reply headers.
type Model struct {
	Group   uint64
	Version uint64
	// Head describes the result of GET /v1/groups/{id}/model.
	Head Head
	// ETag is a quoted strong validator of Body.
	ETag string
	// Location is the immutable URL of Body, if it has one.
	Location string
	// BaseName names the model that a packed Body is relative to, if any.
	BaseName string
	// IsPacked is set if Body is compressed with gzip, as EncodingPacked requires.
	IsPacked bool
	// Body is shared between replies and must not be modified.
	Body []byte
}

// CheckInRequest is POST /v1/clients/{client_id}/checkins.
type CheckInRequest struct {
	ClientID string
	TaskID   string
	Encoding Encoding
	// IsEvaluator is set if the request has HeaderEvaluate.
	IsEvaluator bool
	// Decides is set if the request has HeaderDecide. Incumbent and Received are the texts of those headers.
	Decides             bool
	Incumbent, Received string
	// Locale is the text of HeaderLocale.
	Locale     string
	Attributes url.Values
	Invitation string
	// IsAsk is set if the request has HeaderAsk. It then has no Body, and its reply no model.
	IsAsk bool
	Body  []byte
}

// CheckInReply is the reply to a CheckInRequest. Ticket is empty if the request's body was, or the client is ineligible.
type CheckInReply struct {
	Model
	// ModelGroup is the value of HeaderModelGroup.
	ModelGroup      uint64
	Ticket          string
	LastSequence    uint64
	SettingsVersion uint64
	Cost            uint64
	Evaluation      EvaluationRequest
	Offer           Offer
	// NextUploadSeconds is the value of HeaderNextUpload, or 0.
	NextUploadSeconds uint64
	Deferral          DeferralReason
	// These are the values of their headers, and may be empty.
	Invitation, MetricsTicket string
	SkipsLocal                bool
}

// Offer holds the values of a check-in's reply headers for the device rule. All but Entry may be empty.
type Offer struct {
	Entry, HeadURL, HeadEntry, Received string
	IsIncumbentWithdrawn                bool
}

// UploadRequest is PUT /v1/clients/{client_id}/updates/{sequence}.
type UploadRequest struct {
	ClientID string
	Sequence uint64
	Ticket   string
	// ExampleCount is 0 if its header is absent or is not a positive 32-bit integer.
	ExampleCount uint32
	// IsCohortMember is set if the client's token enrolls it in the grouping cohort of private tasks.
	IsCohortMember bool
	// DeclaredDigest is the first four bytes of DigestParameter, or 0.
	// It is not verified, and only identifies the upload to its own client.
	DeclaredDigest uint32
	Body           []byte
}
