package api

// ClientStatus is the reply to GET /v1/clients/{client_id}: what one task records about a client.
type ClientStatus struct {
	Blocked bool `json:"blocked"`
	// Group is the live successor of the receipt's group. It is nil if the client has no update or was erased.
	Group *GroupLabel `json:"group,omitempty"`
	// Receipt is that of the last accepted update. An erasure leaves only its sequence.
	Receipt *Receipt `json:"receipt,omitempty"`
	// ReceiptAgeSeconds is in task time, and is 0 without a Group.
	ReceiptAgeSeconds uint64 `json:"receipt_age_s,omitempty"`
	// NextUploadSeconds is the earliest invitation, for the reason Deferral. Rate limits can delay it.
	// With DeferralIneligible, traffic_share excludes the client, and this is only the time until it asks again.
	NextUploadSeconds uint64         `json:"next_upload_s"`
	Deferral          DeferralReason `json:"deferral,omitempty"`
	// Ended is set if the task refuses all clients.
	Ended bool `json:"ended,omitempty"`
	// DependsOnAttributes is set if the task has eligibility rules. The cluster does not store the attributes that they compare.
	DependsOnAttributes bool `json:"depends_on_attributes,omitempty"`
}
