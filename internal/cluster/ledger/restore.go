package ledger

import (
	"slices"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// IsVersionDiscarded reports whether version was published after a backup, and before the restore of that backup.
// A replacement discards every earlier version but 0, whose only model is the initial one.
func (v *View) IsVersionDiscarded(version uint64) bool {
	if 0 < version && version < v.Control.Task.GetReplacedVersion() {
		return true
	}
	return slices.ContainsFunc(v.Control.Task.GetRestores(), func(restore *ledgerpb.Restore) bool {
		return restore.BackupVersion < version && version < restore.Version
	})
}

// GetFormerWindow returns the window that a private task had at version, whose task time was taskTimeMilliseconds.
func (v *View) GetFormerWindow(version, taskTimeMilliseconds uint64) uint64 {
	schedule := DecodeSchedule(v.Control.Task.Windows)
	for _, restore := range v.Control.Task.Restores {
		if version < restore.Version {
			schedule.OffsetMilliseconds -= restore.SkippedMilliseconds
		}
	}
	return schedule.GetWindow(taskTimeMilliseconds)
}
