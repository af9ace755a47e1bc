package ledger

import (
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestPublicationNeedsContributionsAfterTheLastOne(t *testing.T) {
	buildRecord := func(group, version, contributionVersion uint64) *ledgerpb.Command {
		publication := &ledgerpb.Publication{Group: group, Version: version, ContributionVersion: contributionVersion}
		return &ledgerpb.Command{Kind: &ledgerpb.Command_RecordPublication{RecordPublication: publication}}
	}
	empty := newEmptyHarness(t)
	empty.expectApplied(buildAddTask(1, "other"))
	empty.expectRejected(buildRecord(1, 2, 1))
	h := newHarness(t)
	for range 4 {
		h.runEpoch()
	}
	h.expectRejected(buildRecord(1, 100, 100))
	h.expectApplied(buildRecord(1, 2, 1))
	h.expectApplied(buildRecord(1, 2, 1))
	h.expectRejected(buildRecord(1, 4, 2))
	h.expectApplied(buildRecord(1, 4, 3))
	// A leader change can repeat an earlier command.
	h.expectRejected(buildRecord(1, 2, 1))
	for group := range uint64(maxEndedPublicationCount + 1) {
		h.expectApplied(buildRecord(100+group, 1, 1))
	}
	all := h.GetView().Control.Task.Publications
	require.True(t, len(all) == 1+maxEndedPublicationCount && all[0].Version == 4 && all[1].Group == 101,
		"%d publications remain, from %v", len(all), all[:2])
}
