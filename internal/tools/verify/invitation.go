package verify

import (
	"context"
	"net/http"

	"github.com/acfl/acfl/api"
)

// Ask is the reply to a request for an invitation.
type Ask struct {
	EndpointIndex int
	// MinVersion is the highest version in any reply before the request.
	MinVersion, Group     uint64
	IsInvited, IsDeferred bool
}

// requestInvitation returns "" if the client is deferred, or gets no reply.
func (r *Run) requestInvitation(client *simulatedClient) string {
	ctx, cancel := context.WithTimeout(r.runContext, checkInTimeout)
	defer cancel()
	q := request{
		kind: RequestCheckIn, method: http.MethodPost, path: "/v1/clients/" + client.id + "/checkins", token: client.token,
		header: http.Header{api.HeaderTask: {r.taskID}, api.HeaderAsk: {api.HeaderTrue}},
	}
	invitation, _ := retryUntilSuccess(ctx, r, countNoCopies, func(endpointIndex int) (string, error) {
		ask := Ask{EndpointIndex: endpointIndex}
		r.recordHistory(func(*History) { ask.MinVersion = r.maxReadVersion })
		received, err := r.sendRequest(r.runContext, endpointIndex, q)
		if err != nil {
			return "", err
		}
		invitation := received.header.Get(api.HeaderInvitation)
		ask.Group = received.parseHeader(api.HeaderGroup)
		ask.IsInvited, ask.IsDeferred = invitation != "", received.parseHeader(api.HeaderNextUpload) > 0
		r.recordHistory(func(history *History) { history.Asks = append(history.Asks, ask) })
		return invitation, nil
	})
	return invitation
}

func checkInvitations(history *History, result *CheckResult) {
	groups := history.buildLineage()
	for _, ask := range history.Asks {
		if ask.IsInvited {
			result.ObservationCount++
		}
		switch end, hasEnded := groups.endEvents[ask.Group]; {
		case ask.IsInvited == ask.IsDeferred:
			result.addViolation("the reply %+v must either invite or defer", ask)
		case ask.Group == 0 || hasEnded && end.Version <= ask.MinVersion:
			result.addViolation("the reply %+v names no live group", ask)
		}
	}
}
