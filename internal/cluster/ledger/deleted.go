package ledger

import (
	"slices"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// maxDeletedSeriesCount bounds TaskList.DeletedSeries. The oldest deletions are dropped first.
const maxDeletedSeriesCount = 256

// addDeletedSeries returns all with the series that the backups of task have or continue. task is nil if it had no model.
func addDeletedSeries(all []*ledgerpb.DeletedSeries, task *ledgerpb.Task) []*ledgerpb.DeletedSeries {
	if task == nil {
		return all
	}
	all = slices.Clone(all)
	for _, series := range append(slices.Clip(task.ContinuedSeries), &ledgerpb.BackupSeries{TaskId: task.Id, OriginId: task.OriginId}) {
		all = append(all, &ledgerpb.DeletedSeries{Name: task.Name, Series: series})
	}
	return all[max(0, len(all)-maxDeletedSeriesCount):]
}
