package simulate

import (
	"context"

	"github.com/acfl/acfl/api"
)

// schedule holds the simulated times before which a client sends no request, and refreshes no model.
type schedule struct {
	askSeconds, refreshSeconds float64
}

// askFirst begins the round of a row as the client libraries do, and completes it unless the client is invited.
func (r *replay) askFirst(ctx context.Context, checkIn CheckIn, row int) (isInvited bool, _ error) {
	if r.pacer == nil || checkIn.Signature == nil {
		return true, nil
	}
	times, state := &r.schedules[checkIn.Client], &r.deployments[checkIn.Client]
	if checkIn.AtSeconds < times.askSeconds {
		r.deferredCount.Add(1)
		return false, nil
	}
	checkIn.Signature, checkIn.Decides, checkIn.Incumbent = nil, !r.deploysOffers, state.entry
	answer, err := r.pacer.Ask(ctx, checkIn)
	if err != nil || answer.Deferral == "" {
		times.refreshSeconds = checkIn.AtSeconds + api.RefreshIntervalSeconds
		return err == nil, err
	}
	r.deferredCount.Add(1)
	r.servedGroups[row] = answer.Group
	isRefreshed := answer.RequiresRefresh || checkIn.AtSeconds >= times.refreshSeconds
	if answer.Deferral.LimitsRequests() {
		times.askSeconds, isRefreshed = checkIn.AtSeconds+answer.DelaySeconds, times.refreshSeconds == 0
	}
	if isRefreshed {
		r.refreshCount.Add(1)
		times.refreshSeconds = checkIn.AtSeconds + api.RefreshIntervalSeconds
		_, err = r.checkInAndDeploy(ctx, checkIn, state)
	}
	return false, err
}
