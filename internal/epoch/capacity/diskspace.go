package capacity

import (
	"context"
	"errors"
	"math"

	"github.com/acfl/acfl/internal/storage/catalog"
)

const unknownDiskBytes = math.MinInt64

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
	return NewPlan(state.State, catalog.BoundDefinitionBytes(state.View.Control.Task), len(m.Ledger.GetView().Control.Voters), m.getDiskBytes())
}

// LoadPlan is GetPlan that first asks the voters, if no majority has reported yet.
func (m *Monitor) LoadPlan(ctx context.Context, state *catalog.State) Plan {
	if m.getDiskBytes() == unknownDiskBytes {
		m.pollVoters(ctx)
	}
	return m.GetPlan(state)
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
