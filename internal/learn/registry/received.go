package registry

import (
	"slices"
	"strings"

	"github.com/acfl/acfl/api"
)

const receivedSeparator = "_"

// Received has entries that a client has received, most recent first. The client stores it, so no node keeps state for it.
type Received []ID

// ParseReceived is the inverse of Received.String. It skips what is no ID.
func ParseReceived(token string) (received Received) {
	for text := range strings.SplitSeq(token, receivedSeparator) {
		if id := ParseID(text); !id.IsInitial() {
			received = append(received, id)
		}
	}
	return received
}

// String returns the token that clients see. It omits the least recent entries beyond api.MaxReceivedBytes.
func (r Received) String() string {
	token := api.InitialEntry
	for _, id := range r {
		added := receivedSeparator + id.String()
		if len(token)+len(added) > api.MaxReceivedBytes {
			break
		}
		token += added
	}
	return token
}

// isOutdated reports whether received has a later entry of the group of id. One that is later than all of the registry's
// does not count: a rollback, a restore or a loss has removed it.
func (r Registry) isOutdated(id ID, received Received) bool {
	return slices.ContainsFunc(received, func(other ID) bool { return id.Precedes(other) && !r.latest[id.Group].Precedes(other) })
}

// AddReceived returns received after the client has received id. It keeps only the elements that can still exclude
// an entry, so it is usually empty: an entry that has left the registry returns only by a rollback.
func (r Registry) AddReceived(received Received, id ID) (next Received) {
	for _, added := range slices.Concat(Received{id}, received) {
		if !r.isOutdated(r.earliest[added.Group], Received{added}) {
			continue
		}
		if index := slices.IndexFunc(next, func(other ID) bool { return other.Group == added.Group }); index < 0 {
			next = append(next, added)
		} else if next[index].Precedes(added) {
			next[index] = added
		}
	}
	return next
}
