package capacity

import (
	"context"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
)

const (
	confirmationInterval = quotaBurstDuration / 2
	// A count that is stale for maxConfirmationAge adds at most one burst, which causes no pressure.
	maxConfirmationAge = quotaBurstDuration
)

// ConfirmQuotaCounts reads the count of accepted updates linearizably while the task has an update quota. It returns when ctx ends.
func (m *Monitor) ConfirmQuotaCounts(ctx context.Context) {
	for syncutil.Sleep(ctx, confirmationInterval) {
		if state := m.Catalog.GetLoaded(); state != nil && state.Settings.Quota.MaxUpdatesPerSecond > 0 {
			m.confirmQuotaCount(ctx)
		}
	}
}

func (m *Monitor) confirmQuotaCount(ctx context.Context) {
	deadline := time.Now().Add(maxConfirmationAge)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if _, err := m.Ledger.ReadView(ctx); err != nil {
		return
	}
	m.GetQuotaPressure() // This advances the bucket to the view that was read.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// The process can have been paused since the read.
	if time.Now().Before(deadline) {
		m.quota.confirmed = m.quota.bucket
	}
}
