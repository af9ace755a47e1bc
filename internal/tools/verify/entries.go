package verify

import (
	"cmp"
	"net/http"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/registry"
)

// Offer is the reply to a check-in that its client used.
type Offer struct {
	Client, EndpointIndex int
	Entry                 string
	BodyDigest            uint64
	// IsBinding is set if P3 orders the entry. A client that does not decide gets its group's head, whatever it has received.
	IsBinding bool
	Version   uint64
	// Incumbent is the entry that a deciding client had deployed.
	Incumbent          string
	WithdrawsIncumbent bool
}

// decides reports whether the client takes part in the device rule. It deploys each offer.
func (c *simulatedClient) decides() bool { return c.index%2 == 1 }

func (c *simulatedClient) setDecisionHeaders(header http.Header) {
	if c.decides() {
		header.Set(api.HeaderDecide, api.HeaderTrue)
		header.Set(api.HeaderIncumbent, c.incumbent)
		header.Set(api.HeaderReceived, c.received)
	}
}

// recordOffer follows a check-in of client, whose reply had a body with bodyDigest.
func (r *Run) recordOffer(client *simulatedClient, checkIn reply, bodyDigest uint64) {
	offer := Offer{
		Client: client.index, EndpointIndex: checkIn.endpointIndex, Entry: checkIn.header.Get(api.HeaderEntry), BodyDigest: bodyDigest,
		IsBinding: client.decides() || checkIn.header.Get(api.HeaderModelGroup) != "",
		Version:   checkIn.parseHeader(api.HeaderVersion), WithdrawsIncumbent: checkIn.header.Get(api.HeaderWithdrawn) != "",
	}
	if client.decides() {
		offer.Incumbent = client.incumbent
	}
	client.incumbent, client.received = offer.Entry, cmp.Or(checkIn.header.Get(api.HeaderReceived), client.received)
	r.recordHistory(func(history *History) { history.Offers = append(history.Offers, offer) })
}

// checkEntries verifies that an entry has one body on every node and at every version, and that no client is offered
// an earlier entry of a group than one that it has received, except after a rollback of that group or of one that descends from it.
func checkEntries(history *History, result *CheckResult) {
	type clientGroup struct {
		client int
		group  uint64
	}
	firstOffers, latestIDs := map[string]Offer{}, map[clientGroup]registry.ID{}
	rollbacks := history.listRollbacks()
	result.ObservationCount = len(history.Offers)
	for _, offer := range history.Offers {
		id := registry.ParseID(offer.Entry)
		if id.String() != offer.Entry {
			result.addViolation("endpoint %d offered the invalid entry %q", offer.EndpointIndex, offer.Entry)
		}
		if first, isFound := firstOffers[offer.Entry]; !isFound {
			firstOffers[offer.Entry] = offer
		} else if first.BodyDigest != offer.BodyDigest {
			result.addViolation("endpoints %d and %d offered different models as entry %v", first.EndpointIndex, offer.EndpointIndex, id)
		}
		key := clientGroup{offer.Client, id.Group}
		if latest := latestIDs[key]; !id.Precedes(latest) || rollbacks.countRestoring(id.Group, latest.Version, offer.Version) > 0 {
			latestIDs[key] = id
		} else if offer.IsBinding {
			result.addViolation("endpoint %d offered entry %v to client %d, which had received %v",
				offer.EndpointIndex, id, offer.Client, latest)
		}
	}
}
