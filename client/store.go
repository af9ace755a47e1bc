package client

import (
	"fmt"
	"maps"
	"net/http"

	"github.com/gofrs/flock"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// State is what a Client keeps across restarts. Losing it costs at most the pending upload, the deployed model and
// the local version floor: the cluster supplies the last sequence number at every check-in.
type State struct {
	ClientID string `json:"client_id"`
	TaskID   string `json:"task_id"`
	// LastSequence is the highest sequence number that was assigned to an upload.
	LastSequence uint64 `json:"last_sequence"`
	// VersionFloor is the highest model version that was received.
	VersionFloor uint64 `json:"version_floor"`
	// Received is the last token of api.HeaderReceived.
	Received string `json:"received,omitempty"`
	// AskAfter is the Unix time before which a round sends no request.
	AskAfter int64 `json:"ask_after,omitempty"`
	// RefreshedAt is the Unix time of the last decision on an offer.
	RefreshedAt int64 `json:"refreshed_at,omitempty"`
	// Pending is the outbox: the upload numbered LastSequence, until its outcome is known.
	Pending *PendingUpload `json:"pending,omitempty"`
	// Deployed is the model that the last round returned. Nil stands for the task's initial model.
	Deployed *DeployedModel `json:"deployed,omitempty"`

	// isDeployedSaved is set in the argument of SaveState if the store is known to hold Deployed.
	isDeployedSaved bool
}

// applyWithdrawal returns s without its model, and due for a refresh, if the reply to an ask or a check-in withdraws it.
func (s State) applyWithdrawal(requestHeader, replyHeader http.Header) State {
	if replyHeader.Get(api.HeaderWithdrawn) == api.HeaderTrue && requestHeader.Get(api.HeaderIncumbent) != "" {
		s.Deployed, s.RefreshedAt = nil, 0
	}
	return s
}

// PendingUpload holds the exact bytes of an upload, so that a resend is recognized as a duplicate.
type PendingUpload struct {
	Ticket       string `json:"ticket"`
	ExampleCount uint32 `json:"example_count"`
	Body         []byte `json:"body"`
}

// DeployedModel is the incumbent of the device rule. A Client replaces it, and never modifies it.
type DeployedModel struct {
	TaskID     string     `json:"task_id"`
	Parameters Parameters `json:"parameters"`
	// Entry is the registry entry that the model is or was trained from, or empty if there is none.
	Entry string `json:"entry"`
	// Excess is the second result of api.SelectModel.
	Excess float64 `json:"excess"`
}

// Store persists the State of one Client, which is its only user.
type Store interface {
	// LoadState returns the zero State if none was saved. It should make the state durable if an interrupted SaveState
	// has not: a round that cannot save deploys the loaded model, which a power failure must not remove afterwards.
	LoadState() (State, error)
	// SaveState replaces the state atomically and durably, and must not modify it.
	// After an error the store may hold either the previous state or the new one.
	SaveState(State) error
}

// lockableStore is a FileStore, or a type that embeds one.
type lockableStore interface {
	lockState() (*flock.Flock, error)
}

// openStore locks the store and reads it. From then on c.state is authoritative, and the store is only written.
func (c *Client) openStore() (err error) {
	if store, isLockable := c.options.Store.(lockableStore); isLockable {
		if c.lock, err = store.lockState(); err != nil {
			return fmt.Errorf("lock client state: %w", err)
		}
		c.cluster.lockingClients.Store(c, nil)
	}
	stored, err := c.options.Store.LoadState()
	switch {
	case err != nil:
		return fmt.Errorf("load client state: %w", err)
	case stored.ClientID != "" && stored.ClientID != c.state.ClientID:
		return fmt.Errorf("the store belongs to client %q, not %q", stored.ClientID, c.state.ClientID)
	case stored.TaskID == c.state.TaskID:
		// Versions and tickets of another task mean nothing in this one.
		c.state.VersionFloor, c.state.Received, c.state.Pending = stored.VersionFloor, stored.Received, stored.Pending
		c.state.AskAfter = stored.AskAfter
	}
	c.state.LastSequence = stored.LastSequence
	if model := stored.Deployed; model != nil && model.TaskID == c.state.TaskID && c.cluster.isDeployable(model.Parameters) {
		c.state.Deployed, c.savedModel, c.state.RefreshedAt = model, model, stored.RefreshedAt
	}
	return nil
}

// isDeployable reports whether parameters could be a download: the task's trainable tensors, with any finite values.
func (c *Cluster) isDeployable(parameters Parameters) bool {
	return maps.EqualFunc(parameters, c.reference.Parameters, func(values, reference []float32) bool {
		return len(values) == len(reference) && tensor.IsFinite(values)
	})
}

// saveState is for a change that must be durable before it takes effect. After an error c.state is unchanged.
func (c *Client) saveState(next State) error {
	if c.options.Store != nil {
		stored := next
		stored.isDeployedSaved, c.savedModel = next.Deployed != nil && next.Deployed == c.savedModel, nil
		if err := c.options.Store.SaveState(stored); err != nil {
			return stepError{fmt.Errorf("save client state: %w", err), api.FailureStorage}
		}
		c.savedModel = next.Deployed
	}
	c.state = next
	return nil
}

// advanceState is for a change whose loss is safe, and keeps it in memory if the store fails. The cluster
// deduplicates a resent upload, never serves an older version, and repeats a withdrawal.
func (c *Client) advanceState(next State) {
	if next != c.state && c.saveState(next) != nil {
		c.state = next
	}
}
