package catalog

import (
	"time"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// NewGroupSample returns the record of group for its history, without the metrics and the fields that the ledger sets.
func NewGroupSample(group *grouping.Seed, taskTime float64, now time.Time) *ledgerpb.GroupSample {
	statistics := group.Summarize(taskTime)
	return &ledgerpb.GroupSample{
		Group: group.ID, UnixMilliseconds: now.UnixMilli(), Support: statistics.Support,
		ServedLoss: statistics.ServedLoss, LocalLoss: statistics.LocalLoss, WorseThanLocalShare: statistics.WorseThanLocalShare,
	}
}
