package coordinator

import (
	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/privacy"
	"github.com/acfl/acfl/internal/serve/ticket"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// computeNextUploadSeconds returns the time after which a client whose window is exhausted should return.
// Each client has its own time in the first half of the next window, so that they do not all return at its start.
func computeNextUploadSeconds(view *ledger.View, clientID string) uint64 {
	schedule := ledger.DecodeSchedule(view.Control.Task.Windows)
	offset := grouping.ComputeClientKey(clientID).GetContributorID() % (schedule.DurationMilliseconds / 2)
	return (schedule.CountRemainingMilliseconds(view.GetSealedTaskTime())+offset)/1000 + 1
}

func newWindowProblem(view *ledger.View, clientID string) error {
	seconds := computeNextUploadSeconds(view, clientID)
	problem := api.NewProblem(api.CodeWindowExhausted,
		"this client's privacy budget allows no further update in the current window; run the next round in %d s", seconds)
	problem.NextUploadSeconds = seconds
	return problem
}

// checkPrivateBase refuses an update that would use a window of its client's budget, although its base model is outdated.
func checkPrivateBase(state *catalog.State, base ticket.Ticket) error {
	switch {
	case state.Privacy == nil:
		return nil
	case state.GetWindow(state.TaskTime) > state.View.GetFormerWindow(base.Version, base.TaskTimeMilliseconds)+1:
		return api.NewProblem(api.CodeTicketExpired,
			"a private task accepts only tickets of the current and the previous window; check in again now")
	case state.Pool.IsModelDiscarded(base.Group, base.Version):
		return api.NewProblem(api.CodeTicketExpired, "a rollback discarded the ticket's model; check in again now")
	case state.View.IsVersionDiscarded(base.Version):
		return api.NewProblem(api.CodeTicketExpired, "a restore discarded the ticket's model; check in again now")
	default:
		return nil
	}
}

// describePrivacy returns nil unless the task is private and this node has decoded it.
func (c *Coordinator) describePrivacy(view *ledger.View) *api.PrivacyStatus {
	if state := c.Catalog.GetLoaded(); state != nil && state.Privacy != nil {
		return describeBudget(*state.Privacy, view)
	}
	return nil
}

// describeBudget takes the schedule from view, since mechanism can be from before a restore that has skipped windows.
func describeBudget(mechanism privacy.Mechanism, view *ledger.View) *api.PrivacyStatus {
	if !view.IsPrivate() { // The view can precede the task's creation.
		return nil
	}
	mechanism.Schedule = ledger.DecodeSchedule(view.Control.Task.Windows)
	return mechanism.DescribeBudget(view.GetSealedTaskTime())
}
