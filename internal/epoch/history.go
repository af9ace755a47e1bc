package epoch

import (
	"time"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// addHistory adds a sample of each group to the finished Publish command, and the wall-clock time now to its events.
func (e *sealedEpoch) addHistory(publish *ledgerpb.Publish, now time.Time) error {
	for _, event := range publish.Events {
		event.UnixMilliseconds = now.UnixMilli()
	}
	for _, record := range publish.Seeds {
		if record.Spare {
			continue
		}
		seed, err := grouping.UnmarshalSeed(record.Id, record.State, nil)
		if err != nil {
			return err
		}
		statistics := seed.Summarize(catalog.ConvertToSeconds(e.view.GetSealedTaskTime()))
		publish.Samples = append(publish.Samples, &ledgerpb.GroupSample{
			Group: record.Id, UnixMilliseconds: now.UnixMilli(), Support: statistics.Support,
			ServedLoss: statistics.ServedLoss, LocalLoss: statistics.LocalLoss, WorseThanLocalShare: statistics.WorseThanLocalShare,
		})
	}
	return nil
}
