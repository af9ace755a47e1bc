package replay

import (
	"slices"

	"github.com/acfl/acfl/internal/migration/format4pb"
)

// maxSpentTimeCount bounds TaskList.SpentTimes. The oldest deletions are dropped first.
const maxSpentTimeCount = 256

// getSpentMilliseconds returns the start of the last window of the deleted private tasks that had the name and definition of task, or 0.
func getSpentMilliseconds(list *format4pb.TaskList, task *format4pb.Task) uint64 {
	for _, spent := range list.GetSpentTimes() {
		if isSpentBy(spent, task) {
			return spent.Milliseconds
		}
	}
	return 0
}

func isSpentBy(spent *format4pb.SpentTime, task *format4pb.Task) bool {
	return spent.Name == task.Name && spent.DefinitionId == task.DefinitionId
}

// addSpentTime returns a copy of list.SpentTimes that includes the private task of deleted.
func addSpentTime(list *format4pb.TaskList, deleted *View) []*format4pb.SpentTime {
	task := deleted.Control.Task
	milliseconds := max(getSpentMilliseconds(list, task), (deleted.getOpenWindow()-1)*task.Windows.DurationMilliseconds)
	others := slices.DeleteFunc(slices.Clone(list.SpentTimes), func(spent *format4pb.SpentTime) bool { return isSpentBy(spent, task) })
	return append(others[max(0, len(others)+1-maxSpentTimeCount):], &format4pb.SpentTime{
		Name: task.Name, DefinitionId: task.DefinitionId, Milliseconds: milliseconds,
	})
}
