package capacity

import (
	"cmp"
	"context"
	"errors"
	"math"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/epoch/capacity/capacitypb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/storage/segment"
)

const (
	unknownDiskBytes = math.MinInt64
	// A task fits while its reserve leaves 1/minPayloadDivisor of the free space.
	minPayloadDivisor = 4
)

// ReadDiskBytes asks the voters for their space, and returns Plan.DiskBytes.
func (m *Monitor) ReadDiskBytes(ctx context.Context) (int64, error) {
	m.pollVoters(ctx)
	if diskBytes := m.getDiskBytes(); diskBytes != unknownDiskBytes {
		return diskBytes, nil
	}
	return 0, errors.New("no majority of the voters has reported its disk space")
}

// GetPlan returns the plan of the running task by the last reports. Until there are any, it has room for no group.
func (m *Monitor) GetPlan(state *catalog.State) Plan {
	return m.GetPlanOfNewTask(state.State, catalog.BoundDefinitionBytes(state.View.Control.Task))
}

// GetPlanOfNewTask is GetPlan for a task that has no catalog yet.
func (m *Monitor) GetPlanOfNewTask(state *engine.State, definitionBytes int64) Plan {
	return NewPlan(state, definitionBytes, len(m.Ledger.GetView().Control.Voters), m.getDiskBytes())
}

// LoadPlan is GetPlan that first asks the voters, if no majority has reported yet.
func (m *Monitor) LoadPlan(ctx context.Context, state *catalog.State) Plan {
	if m.getDiskBytes() == unknownDiskBytes {
		m.pollVoters(ctx)
	}
	return m.GetPlan(state)
}

// GetGroupLimits returns the number of groups up to which the task may add one, and the number that it may keep.
//
// The second is a limit only while the task lacks its reserve on most disks, and follows from their whole size.
// So neither another program's files nor the plan's estimate alone removes a group.
func (m *Monitor) GetGroupLimits(ctx context.Context, state *catalog.State) (maxAddedCount, maxKeptCount int) {
	plan, voters := m.LoadPlan(ctx, state), m.Ledger.GetView().Control.Voters
	maxAddedCount = plan.CountMaxGroups()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// Negation selects the size that a majority has at most.
	exclusiveBytes := -selectMajorityValue(voters, m.reports, func(report *capacitypb.Report) int64 {
		return -cmp.Or(report.GetExclusiveDiskBytes(), math.MaxInt64)
	}, -math.MaxInt64)
	return maxAddedCount, countMaxKeptGroups(state.State, catalog.BoundDefinitionBytes(state.View.Control.Task), len(voters), exclusiveBytes)
}

// countMaxKeptGroups never falls with an added voter. An odd count plans more space for an outage than the even one before it,
// but a cluster must pass through it to grow.
func countMaxKeptGroups(state *engine.State, definitionBytes int64, voterCount int, diskBytes int64) int {
	count := 1
	// One voter cannot grow.
	for plannedCount := min(2, voterCount); plannedCount <= voterCount; plannedCount++ {
		count = max(count, NewPlan(state, definitionBytes, plannedCount, diskBytes).CountMaxGroups())
	}
	return count
}

// measureExclusiveBytes returns Report.ExclusiveDiskBytes.
func (m *Monitor) measureExclusiveBytes() int64 {
	state, space, ledgerBytes := m.Catalog.GetLoaded(), m.getPayloadSpace(), m.Reserve.disk.sumLedgerBytes()
	if state == nil || space.TotalBytes == 0 {
		return 0
	}
	freeBytes := space.AvailableBytes + space.FileBytes + m.Blobs.GetSpace().GarbageBytes - ledgerBytes
	if freeBytes-freeBytes/minPayloadDivisor >= reservedEpochCount*BoundEpochBytes(state.State, len(state.Groups)) {
		return 0
	}
	return max(1, space.TotalBytes-ledgerBytes)
}

// getPayloadSpace counts the partial uploads of all tasks as available space, since they yield to all other data.
func (m *Monitor) getPayloadSpace() segment.Space {
	space := m.Payloads.GetSpace()
	for _, task := range m.Reserve.disk.listTasks() {
		if monitor := task.monitor.Load(); monitor != nil {
			space.AvailableBytes += monitor.GetSpoolBytes()
		}
	}
	return space
}

func (m *Monitor) getDiskBytes() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.diskBytes
}

func (m *Monitor) countPlannedBytes() int64 {
	state := m.Catalog.GetLoaded()
	if state == nil {
		return 0
	}
	return m.GetPlan(state).CountNodeBytes(len(state.Groups))
}

func (m *Monitor) countFileBytes() int64 {
	return m.Payloads.GetSpace().FileBytes + m.Blobs.GetSpace().FileBytes
}

// CountMaxHeldUpdates returns how many updates a seal may hold. The rest of the disks' capacity is for those of two epochs.
func (m *Monitor) CountMaxHeldUpdates() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return int(heldShare * min(m.limiter.updateCapacity, ledger.MaxEpochUpdates))
}
