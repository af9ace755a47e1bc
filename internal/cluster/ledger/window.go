package ledger

import (
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/privacy"
)

// IsPrivate reports whether the task has differential privacy, and so accepts one update of a client in each window.
func (v *View) IsPrivate() bool { return v.Control.Task.GetWindows() != nil }

// DecodeSchedule returns the schedule that record stores.
func DecodeSchedule(record *ledgerpb.Windows) privacy.Schedule {
	return privacy.Schedule{
		DurationMilliseconds: record.DurationMilliseconds,
		OffsetMilliseconds:   record.OffsetMilliseconds, RestoredWindow: record.RestoredWindow,
	}
}

// GetOpenWindow returns the window of the open epoch's updates, which is that of the last seal. It is 0 unless the task is private.
func (v *View) GetOpenWindow() uint64 {
	if !v.IsPrivate() {
		return 0
	}
	return DecodeSchedule(v.Control.Task.Windows).GetWindow(v.GetSealedTaskTime())
}

// IsWindowExhausted reports whether the client may have no further update in the open window.
func (v *View) IsWindowExhausted(client *ledgerpb.Client) bool {
	return v.IsPrivate() && v.computeGap(client) == 0
}

func (v *View) computeGap(client *ledgerpb.Client) uint64 {
	return DecodeSchedule(v.Control.Task.Windows).ComputeGap(v.GetOpenWindow(), client.Window)
}
