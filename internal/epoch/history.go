package epoch

import (
	"encoding/json"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// addHistory adds a sample of each group to the finished Publish command, and the wall-clock time now to its events.
func (e *sealedEpoch) addHistory(publish *ledgerpb.Publish, now time.Time) (err error) {
	defer syncutil.RecoverPanic(&err)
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
		sample := catalog.NewGroupSample(seed, catalog.ConvertToSeconds(e.view.GetSealedTaskTime()), now)
		if sample.Metrics, err = encodeMetrics(record, e.view.Catalog.SettingsVersion); err != nil {
			return err
		}
		publish.Samples = append(publish.Samples, sample)
	}
	return nil
}

// encodeMetrics returns GroupSample.Metrics for the group of record.
func encodeMetrics(record *ledgerpb.Seed, settingsVersion uint64) ([]byte, error) {
	state, err := check.UnmarshalState(record.Check)
	summaries, failureShares := state.GetMetrics().Summarize(settingsVersion)
	if len(summaries)+len(failureShares) == 0 {
		return nil, err
	}
	sample := api.MetricSample{Metrics: map[string]float64{}, FailureShares: failureShares}
	for name, summary := range summaries {
		sample.Metrics[name] = summary.Mean
	}
	return json.Marshal(sample)
}
