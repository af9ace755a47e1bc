// Package simulate replays a workload's trace with clients that really train, and scores the result.
package simulate

import (
	"context"

	"github.com/acfl/acfl/api"
)

// Backend is the coordinator that simulated clients talk to: a real cluster or an in-process one.
//
// Replay works in epochs. CheckIn and Upload are called concurrently for distinct clients and in
// trace order for one client; the other methods are called between epochs, with no concurrent call.
type Backend interface {
	// CheckIn returns the models that the client is offered. It must not change the groups.
	CheckIn(ctx context.Context, checkIn CheckIn) (Assignment, error)
	// Upload returns once the update is acknowledged.
	Upload(ctx context.Context, upload Upload) error
	// Flush adds advanceSeconds to the task time and applies every acknowledged update.
	Flush(ctx context.Context, advanceSeconds float64) error
	ListGroups(ctx context.Context) (api.GroupList, error)
	// ListEvents returns all events so far, in order.
	ListEvents(ctx context.Context) ([]api.Event, error)
}

// Pacer is a Backend that can defer a client.
type Pacer interface {
	// Ask begins a round. It is called like CheckIn, and ignores the signature.
	Ask(ctx context.Context, checkIn CheckIn) (Answer, error)
}

// Answer is the reply to Pacer.Ask.
type Answer struct {
	// Group is the client's last one.
	Group uint64
	// Deferral is empty if the client is invited.
	Deferral     api.DeferralReason
	DelaySeconds float64
	// RequiresRefresh is set if the client must check in without a signature, as when a trial needs its report.
	RequiresRefresh bool
}

// CheckIn is a client's request for its group's model.
type CheckIn struct {
	// Client is an index into the workload's clients.
	Client    int
	AtSeconds float64
	// Signature is cached by the client and must not be modified. It may be kept.
	// It is nil for a client that is deferred or has no data, which gets its last group or the default one, and does not upload.
	Signature []float32
	// Evaluate returns the loss that the client reports for a model. It is nil if the client takes no part in the release check.
	Evaluate func(parameters []float32) float32
	// Decides is set if the client applies the device rule. Incumbent is then the entry of its deployed model, if it has one.
	Decides   bool
	Incumbent string
	// ComputeLoss returns a model's loss on all of the client's data. It is set if Decides is, and the client has data.
	ComputeLoss func(parameters []float32) float32
	// IsProbe marks the copy of a client that measures a loss history. It has a deployed model of its own.
	IsProbe bool
	// Received is the client's last Assignment.Received that was not empty.
	Received string
}

// Assignment is the reply to a CheckIn.
type Assignment struct {
	Group uint64
	// Parameters are the offer, flattened in tensor name order. Waiting clients share and keep the slice,
	// so the backend must never modify it afterwards.
	Parameters []float32
	Entry      string
	// Head is the model of the client's group, or nil if that is the offer. It is shared in the same way.
	Head      []float32
	HeadEntry string
	// IsIncumbentWithdrawn is set if a rollback has withdrawn CheckIn.Incumbent.
	IsIncumbentWithdrawn bool
	// Received, unless empty, replaces the token that the client echoes.
	Received string
	// Deployed is nil unless the backend's client library has applied the device rule. It then keeps the incumbent itself.
	Deployed []float32
	// TrainingParameters, unless nil, replace Parameters as the model to train from. They are shared in the same way.
	TrainingParameters []float32
	// Ticket is the backend's own state, handed back in the Upload.
	Ticket any
}

// Upload is a trained update for an earlier check-in.
type Upload struct {
	CheckIn
	Assignment
	// UploadSeconds is the simulated time of the upload; CheckIn.AtSeconds is that of the fetch.
	UploadSeconds float64
	// Order is the update's index among all uploads of the trace. A backend that sorts an epoch's
	// updates by it is deterministic.
	Order int
	// Delta is the change that training made. Its memory is reused after the next Flush returns.
	Delta        []float32
	ExampleCount int
	// ServedLoss and LocalLoss are measured on the held-out part of the client's training data.
	// Both are nil if the client has too little data to hold any out.
	ServedLoss, LocalLoss *float32
}
