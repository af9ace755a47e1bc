package ledger

import (
	"slices"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// maxSpentTimeCount bounds TaskList.SpentTimes. The oldest deletions are dropped first.
const maxSpentTimeCount = 256

// GetSpentMilliseconds returns the start of the last window of the deleted private tasks that had the name and definition of task, or 0.
func GetSpentMilliseconds(list *ledgerpb.TaskList, task *ledgerpb.Task) uint64 {
	for _, spent := range list.GetSpentTimes() {
		if isSpentBy(spent, task) {
			return spent.Milliseconds
		}
	}
	return 0
}

func isSpentBy(spent *ledgerpb.SpentTime, task *ledgerpb.Task) bool {
	return spent.Name == task.Name && spent.DefinitionId == task.DefinitionId
}

// addSpentTime returns a copy of list.SpentTimes that includes the private task of deleted.
func addSpentTime(list *ledgerpb.TaskList, deleted *View) []*ledgerpb.SpentTime {
	task := deleted.Control.Task
	milliseconds := max(GetSpentMilliseconds(list, task), (deleted.GetOpenWindow()-1)*task.Windows.DurationMilliseconds)
	others := slices.DeleteFunc(slices.Clone(list.SpentTimes), func(spent *ledgerpb.SpentTime) bool { return isSpentBy(spent, task) })
	return append(others[max(0, len(others)+1-maxSpentTimeCount):], &ledgerpb.SpentTime{
		Name: task.Name, DefinitionId: task.DefinitionId, Milliseconds: milliseconds,
	})
}
