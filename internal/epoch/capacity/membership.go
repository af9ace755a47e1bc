package capacity

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/acfl/acfl/internal/epoch/capacity/capacitypb"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// spaceChange is what a change of the voters does to one task on each node.
type spaceChange struct{ presentBytes, addedBytes int64 }

// CheckRemoval returns an error that wraps ErrDiskTooSmall if the other voters would need more space without nodeID, and lack it.
func (d *Disk) CheckRemoval(ctx context.Context, nodeID uint64) error {
	return d.checkChange(ctx, nodeID, fmt.Sprintf("without node %d", nodeID), "replace the node instead",
		func(groupCount, voterCount, remainingCount int, getPlan func(voterCount int) Plan) spaceChange {
			plannedBytes := getPlan(voterCount).CountNodeBytes(groupCount)
			return spaceChange{plannedBytes, getPlan(remainingCount).CountNodeBytes(groupCount) - plannedBytes}
		})
}

// CheckMarginRepair is CheckRemoval for the larger code in which runningCount voters store every chunk for blob.GoalMargin.
// That code is temporary, so it may take the space for an outage and for the groups' later history.
func (d *Disk) CheckMarginRepair(ctx context.Context, runningCount, voterCount int) error {
	largestCode, marginCode := blob.CountDataShards(voterCount), max(1, runningCount-voterCount/2)
	if marginCode >= largestCode {
		return nil
	}
	return d.checkChange(ctx, 0, fmt.Sprintf("while only %d of %d voters run", runningCount, voterCount),
		"first replace the stopped nodes or remove them with --lost",
		func(groupCount, _, _ int, getPlan func(voterCount int) Plan) spaceChange {
			plan := getPlan(voterCount)
			usedBytes := plan.EstimateUsedBytes(groupCount, 0) - plan.EstimateUsedBytes(0, 0)
			plan.epoch.groupCount = groupCount
			presentBytes := plan.taskBytes + usedBytes + plannedEpochCount*plan.epoch.boundEpochBytes(math.MaxInt)
			return spaceChange{presentBytes, usedBytes * int64(largestCode) / int64(marginCode)}
		})
}

// checkChange sums the results of computeChange over the tasks, and compares them with the disks of the voters other than removedID.
func (d *Disk) checkChange(
	ctx context.Context, removedID uint64, condition, remedy string,
	computeChange func(groupCount, voterCount, remainingCount int, getPlan func(voterCount int) Plan) spaceChange,
) error {
	// The disk bytes of each task already exclude the plans of the others.
	addedBytes, freeBytes := int64(0), int64(math.MaxInt64)
	for _, task := range d.listTasks() {
		monitor := task.monitor.Load()
		if monitor == nil {
			continue
		}
		state, voters := monitor.Catalog.GetLoaded(), monitor.Ledger.GetView().Control.Voters
		remaining := slices.DeleteFunc(slices.Clone(voters), func(voter uint64) bool { return voter == removedID })
		if state == nil || len(remaining) == 0 {
			continue
		}
		change := computeChange(len(state.Groups), len(voters), len(remaining), func(voterCount int) Plan {
			return NewPlan(state.State, catalog.BoundDefinitionBytes(state.View.Control.Task), voterCount, 0)
		})
		addedBytes, freeBytes = addedBytes+change.addedBytes, min(freeBytes, monitor.readDiskBytesOf(ctx, remaining)-change.presentBytes)
	}
	if addedBytes > max(0, freeBytes) {
		return fmt.Errorf("%w: %s each node needs %d MiB more, and has %d MiB to spare; add disk space, or %s",
			ErrDiskTooSmall, condition, (addedBytes-1)>>20+1, max(0, freeBytes>>20), remedy)
	}
	return nil
}

// readDiskBytesOf returns the Plan.DiskBytes of a majority of voters, which is unlimited if too few answer.
func (m *Monitor) readDiskBytesOf(ctx context.Context, voters []uint64) int64 {
	m.pollVoters(ctx)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return selectMajorityValue(voters, m.reports, (*capacitypb.Report).GetDiskBytes, math.MaxInt64)
}
