package backup

import (
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/cluster/ledger/replicated"
)

// clearLiftedBlocks clears each block in entries for which defaultLedger records an unblock that satisfies ledger.IsBlockLifted.
func clearLiftedBlocks(defaultLedger *replicated.Ledger, entries []*ledgerpb.ClientEntry) error {
	for _, entry := range entries {
		restored := entry.Client
		if !restored.GetBlocked() {
			continue
		}
		current, err := defaultLedger.GetView().ReadClient(defaultLedger.Replica, entry.Key)
		if err != nil {
			return err
		}
		if ledger.IsBlockLifted(restored, current) {
			restored.Blocked, restored.BlockChangeUnixMilliseconds = false, current.BlockChangeUnixMilliseconds
		}
	}
	return nil
}
