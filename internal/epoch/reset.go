package epoch

import (
	"github.com/acfl/acfl/internal/learn/check"
)

// addResetEvents adds an event for each candidate that the epoch's steps have reset. It precedes the edits, which can end those groups.
func (e *editor) addResetEvents() error {
	for _, record := range e.publish.Seeds {
		// Only the end of a trial resets a candidate.
		if group := e.sealed.state.Groups[record.Id]; group == nil || group.Check.Trial == nil {
			continue
		}
		state, err := check.UnmarshalState(record.Check)
		if err != nil {
			return err
		}
		e.addEvents(e.sealed.plan.ListResetEvents(record.Id, state)...)
	}
	return nil
}
