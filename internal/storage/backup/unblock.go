package backup

import (
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/cluster/ledger/replicated"
)

// clearLiftedBlocks clears each block in entries for which defaultLedger records an unblock in the same millisecond or later.
// A block without a time stays, since another cluster may have set it after that unblock.
func clearLiftedBlocks(defaultLedger *replicated.Ledger, entries []*ledgerpb.ClientEntry) error {
	for _, entry := range entries {
		restored := entry.Client
		if !restored.GetBlocked() || restored.BlockChangeUnixMilliseconds == 0 {
			continue
		}
		current, err := defaultLedger.GetView().ReadClient(defaultLedger.Replica, entry.Key)
		if err != nil {
			return err
		}
		if !current.Blocked && current.BlockChangeUnixMilliseconds >= restored.BlockChangeUnixMilliseconds {
			restored.Blocked, restored.BlockChangeUnixMilliseconds = false, current.BlockChangeUnixMilliseconds
		}
	}
	return nil
}
