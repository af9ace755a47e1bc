// Package verify drives a cluster through its public HTTP API, records what the clients send and
// receive, and checks that history against the promises of docs/guarantees.md.
//
// It shares no protocol logic with the node or the client library, so that a mistake in either
// cannot hide itself. Recording (Run) and checking (CheckHistory) are separate: a checker is a pure
// function of a History.
package verify

import (
	"encoding/json"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/acfl/acfl/api"
)

// History is everything that the checkers know about a run.
type History struct {
	// IsPrivate is set for a task with differential privacy. Only such a task has WindowReads.
	IsPrivate   bool
	WindowReads []WindowRead
	// OmitsAudit is set for a task without working models, which has neither MarkChanges nor FinalModels.
	OmitsAudit bool
	// RequestedChecks has the checks of those features that the load uses only on request.
	RequestedChecks map[string]bool

	Asks               []Ask
	Erasures           []*Erasure
	PayloadLosses      []PayloadLoss
	ResumedUploadCount int

	Updates []*Update
	Reads   []Read
	// Offers are in the order of each client's check-ins.
	Offers []Offer
	// GroupLists have increasing versions. The first precedes the load, and the last follows it.
	GroupLists []api.GroupList
	// MarkChanges and FinalModels come from the working models at the versions of GroupLists.
	MarkChanges []MarkChange
	FinalModels map[uint64][]float32
	// ServedModels has an element for each of GroupLists, keyed by group. A candidate that awaits its trial stands in for the served model.
	ServedModels []map[uint64]ServedModel
	// LossReports holds, for the body digest of each evaluated model, the group and version of each check-in that asked for its loss.
	LossReports map[uint64][]groupEpoch

	// Events is the longest event list that any node returned.
	Events     []api.Event
	EventReads []EventRead
	// Operations were sent, and OperationEvents are the replies to those that succeeded.
	Operations      []api.Operation
	OperationEvents []api.Event

	StateHashes []StateHash
	// FinalStatuses has one element for each node that served the final version.
	FinalStatuses []api.Status
	// RecoveryFailures describe the steps that did not complete after the faults ended.
	RecoveryFailures []string
	Refusals         map[Refusal]int
	Faults           []Fault
}

// Interval spans one request on a logical clock that all clients share.
// Request a precedes request b if a.End < b.Start.
type Interval struct {
	Start, End uint64
}

// Update is one update, with the receipts of all its upload attempts.
type Update struct {
	Client, Community int
	Sequence          uint64
	// Mark is the index of the parameter that only this update changes, or noMark.
	Mark                   int
	BaseGroup, BaseVersion uint64
	// TrainingURL names the base model if the check-in returned another.
	TrainingURL string
	Receipts    []api.Receipt
	// IsRefused is set if every attempt got a definite refusal, and the client then abandoned the update.
	IsRefused bool
	// IsExpired is set if a private task no longer accepted the ticket. The outcome of an earlier attempt may then stay unknown.
	IsExpired bool
	// HasErasedReceipt is set if an attempt got a receipt that an erasure had emptied. Receipts omits it, and so can be empty.
	HasErasedReceipt bool
	// IsDiscarded is set by markDiscardedUpdates.
	IsDiscarded bool
}

func (u *Update) String() string {
	return fmt.Sprintf("update %d of client %d (mark %d, receipts %+v)", u.Sequence, u.Client, u.Mark, u.Receipts)
}

// Read is one reply that carries a version. Group is 0 if the reply holds no model.
type Read struct {
	Interval
	EndpointIndex  int
	Version, Group uint64
	// Substitute is set if a check-in returned the model of that other group, or with 0 the initial model.
	Substitute *uint64
	// RequestedGroup is 0 for a check-in.
	RequestedGroup uint64
	Kind           ModelKind
	BodyDigest     uint64
	// Client is set for a check-in.
	Client int
	// AcknowledgedSequence is the client's last acknowledged sequence before a check-in,
	// and LastSequence is the one in the reply.
	AcknowledgedSequence, LastSequence uint64
}

// getModelGroup returns the group that released the read's model, or 0 for the initial model as a substitute.
func (r Read) getModelGroup() uint64 {
	if r.Substitute != nil {
		return *r.Substitute
	}
	return r.Group
}

// ModelKind distinguishes the bodies that one group has at one version.
type ModelKind int

// The kinds of model.
const (
	// ModelServed is in the encoding of the load.
	ModelServed ModelKind = iota
	// ModelExact is the served model in F32, in which no mark is rounded to zero.
	ModelExact
	ModelCandidate
	ModelWorking
)

// MarkChange records that a parameter's largest magnitude over all working models rose, or fell to zero,
// between two observed versions.
type MarkChange struct {
	Mark                     int
	PreviousVersion, Version uint64
	PreviousValue, Value     float32
	// Group has Value, or had PreviousValue if Value is zero.
	Group uint64
}

// EventRead is one node's event list, as the digest of each event.
type EventRead struct {
	Interval
	EndpointIndex int
	Digests       []uint64
}

// StateHash is a node's hash of its replicated state at a log index.
type StateHash struct {
	NodeID, AppliedIndex uint64
	Hash                 string
}

// Refusal is a class of error replies. Detail is kept only for those that no valid request may get.
type Refusal struct {
	Request       RequestKind `json:"request"`
	Status        int         `json:"status"`
	Code          api.Code    `json:"code"`
	HasRetryAfter bool        `json:"has_retry_after"`
	Detail        string      `json:"detail,omitempty"`
}

// RequestKind names an endpoint of the API.
type RequestKind string

// The kinds of request.
const (
	RequestCheckIn    RequestKind = "check_in"
	RequestUpload     RequestKind = "upload"
	RequestModel      RequestKind = "model"
	RequestEvaluation RequestKind = "evaluation"
	RequestOperation  RequestKind = "operation"
	RequestAdmin      RequestKind = "admin"
)

// listAcknowledged returns the updates that have a receipt.
func (h *History) listAcknowledged() []*Update {
	acknowledged := make([]*Update, 0, len(h.Updates))
	for _, update := range h.Updates {
		if len(update.Receipts) > 0 {
			acknowledged = append(acknowledged, update)
		}
	}
	return acknowledged
}

// countUnresolved returns the number of updates that were neither acknowledged nor refused.
func (h *History) countUnresolved() (count int) {
	for _, update := range h.Updates {
		if len(update.Receipts) == 0 && !update.IsRefused {
			count++
		}
	}
	return count
}

func computeEventDigest(event api.Event) uint64 {
	// Each node derives these for display, so they can differ between releases.
	event.Description, event.Labels = "", nil
	encoded, err := json.Marshal(event)
	if err != nil {
		// Evidence is the only field that can fail to encode, and it was decoded from JSON.
		panic(fmt.Sprintf("encode event %d: %v", event.Sequence, err))
	}
	return xxh3.Hash(encoded)
}

// lineage maps each merged or retired group to the event that ended it, and each group to its first version.
type lineage struct {
	endEvents     map[uint64]api.Event
	firstVersions map[uint64]uint64
	reversions
}

// reversions are the events that can bring an earlier model back.
type reversions struct {
	rollbacks rollbacks
	replacements
}

func (h *History) listReversions() reversions {
	return reversions{h.listRollbacks(), h.listReplacements()}
}

// countReversions returns the number of those up to version that can bring a model of group back.
func (r reversions) countReversions(group, version uint64) int {
	return r.getGeneration(version) + r.rollbacks.countRestoring(group, 0, version)
}

func (h *History) buildLineage() lineage {
	result := lineage{endEvents: map[uint64]api.Event{}, firstVersions: map[uint64]uint64{}, reversions: h.listReversions()}
	for _, group := range h.GroupLists[0].Groups {
		result.firstVersions[group.ID] = 0
	}
	for _, event := range h.Events {
		for _, part := range expandEvent(event) {
			if part.Child != 0 {
				result.firstVersions[part.Child] = part.Version
			}
			if part.Successor != 0 {
				result.endEvents[part.Group] = part
			}
		}
	}
	return result
}

// resolveGroup returns the live group that group leads to at version, or 0 if there is none.
func (l lineage) resolveGroup(group, version uint64) uint64 {
	// A chain without a cycle uses each event at most once.
	for range len(l.endEvents) + 1 {
		if firstVersion, found := l.firstVersions[group]; !found || firstVersion > version {
			return 0
		}
		event, found := l.endEvents[group]
		if !found || event.Version > version {
			return group
		}
		group = event.Successor
	}
	return 0
}
