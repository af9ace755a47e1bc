package backup

import (
	"crypto/rand"
	"time"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/grouping"
)

func skipLostWindows(state *ledgerpb.CreateTask, taskName string, now time.Time) (uint64, error) {
	if isPlanted("restore drops the unreleased sums") {
		for _, record := range state.Catalog.Seeds {
			seed, _ := grouping.UnmarshalSeed(record.Id, record.State, nil)
			seed.GetState().Aggregator.OpenBackups = nil
			record.State = seed.MarshalState()
		}
		// The event reports no removal, so only the model shows it.
		_, err := original_skipLostWindows(state, taskName, now)
		return 0, err
	}
	removedUpdateCount, err := original_skipLostWindows(state, taskName, now)
	for _, record := range state.Catalog.Seeds {
		seed, _ := grouping.UnmarshalSeed(record.Id, record.State, nil)
		if backups := seed.GetState().Aggregator.GetOpenBackups(); backups != nil {
			if isPlanted("restore releases the sums with ordinary noise") {
				backups.Noises = nil
			} else if isPlanted("restore draws the backup's noise again") {
				rand.Read(backups.Noises[0].Key)
			}
			record.State = seed.MarshalState()
		}
	}
	return removedUpdateCount, err
}
