package capacity

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/acfl/acfl/internal/epoch/capacity/capacitypb"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// CheckRemoval returns an error that wraps ErrDiskTooSmall if the other voters would need more space without nodeID, and lack it.
func (d *Disk) CheckRemoval(ctx context.Context, nodeID uint64) error {
	// The free bytes of each task already exclude the plans of the others.
	addedBytes, freeBytes := int64(0), int64(math.MaxInt64)
	for _, task := range d.listTasks() {
		if monitor := task.monitor.Load(); monitor != nil {
			taskAddedBytes, taskFreeBytes := monitor.planRemoval(ctx, nodeID)
			addedBytes, freeBytes = addedBytes+taskAddedBytes, min(freeBytes, taskFreeBytes)
		}
	}
	if addedBytes > max(0, freeBytes) {
		return fmt.Errorf("%w: without node %d each node needs %d MiB more, and has %d MiB beyond its plan; "+
			"add disk space, or replace the node instead", ErrDiskTooSmall, nodeID, (addedBytes-1)>>20+1, max(0, freeBytes>>20))
	}
	return nil
}

// planRemoval returns what the task's plan grows by without nodeID, and what a majority of the other voters have beyond that plan now.
func (m *Monitor) planRemoval(ctx context.Context, nodeID uint64) (addedBytes, freeBytes int64) {
	state, voters := m.Catalog.GetLoaded(), m.Ledger.GetView().Control.Voters
	remaining := slices.DeleteFunc(slices.Clone(voters), func(voter uint64) bool { return voter == nodeID })
	if state == nil || len(remaining) == 0 {
		return 0, math.MaxInt64
	}
	countNodeBytes := func(voterCount int) int64 {
		definitionBytes := catalog.BoundDefinitionBytes(state.View.Control.Task)
		return NewPlan(state.State, definitionBytes, voterCount, 0).CountNodeBytes(len(state.Groups))
	}
	m.pollVoters(ctx)
	m.mutex.Lock()
	diskBytes := selectMajorityValue(remaining, m.reports, (*capacitypb.Report).GetDiskBytes, math.MaxInt64)
	m.mutex.Unlock()
	plannedBytes := countNodeBytes(len(voters))
	return countNodeBytes(len(remaining)) - plannedBytes, diskBytes - plannedBytes
}
