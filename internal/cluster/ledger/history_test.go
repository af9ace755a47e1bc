package ledger

import (
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

// runSampledEpoch publishes an epoch of elapsedSeconds that releases group 1. Each group's served loss is the version.
func (h *harness) runSampledEpoch(elapsedSeconds uint64, events ...*ledgerpb.Event) {
	seal := h.buildSeal()
	seal.GetSeal().ElapsedMilliseconds = 1000 * elapsedSeconds
	h.expectApplied(seal)
	publish := h.buildPublish(events...)
	publish.Seeds[0].ReleasedVersion = publish.Epoch
	for _, seed := range publish.Seeds {
		if !seed.Spare {
			publish.Samples = append(publish.Samples, &ledgerpb.GroupSample{Group: seed.Id, ServedLoss: new(float64(publish.Epoch))})
		}
	}
	h.expectApplied(wrapPublish(publish))
}

func (h *harness) readHistory(group uint64) (samples, releases []*ledgerpb.GroupSample) {
	samples, releases, err := h.GetView().ReadHistory(h.store, group)
	require.NoError(h, err)
	return samples, releases
}

func TestHistoryIsBoundedAndSpansMonths(t *testing.T) {
	const epochCount, epochSeconds = 2000, 6 * 3600
	h := newHarness(t)
	for range epochCount {
		h.runSampledEpoch(epochSeconds)
	}
	// Four rings hold the last 64 epochs. The fifth holds every 20th epoch, and shares 4 with them.
	samples, releases := h.readHistory(2)
	if len(samples) != 124 || samples[0].Version != epochCount-63*20 || samples[123].Version != epochCount || len(releases) != 0 {
		t.Fatalf("group 2 has the samples %v and the releases %v", samples, releases)
	}
	_, releases = h.readHistory(1)
	if len(releases) != historyRingLength {
		t.Fatalf("group 1 has %d releases, expected %d", len(releases), historyRingLength)
	}
	for index, release := range releases {
		expected := uint64(epochCount - historyRingLength + 1 + index)
		if release.ReleaseCount != expected || release.GetServedLoss() != float64(expected) ||
			release.TaskTimeMilliseconds != 1000*epochSeconds*expected {
			t.Errorf("release %d is %v, expected that of version %d", index, release, expected)
		}
	}
}

func TestOnlyTheLastEndedGroupsKeepTheirHistory(t *testing.T) {
	const firstChild = 5
	h := newHarness(t)
	for child := uint64(firstChild); child <= firstChild+maxEndedHistories; child++ {
		h.runSampledEpoch(10, &ledgerpb.Event{Type: "split", Group: 1, Child: child})
		require.NoError(t, h.Load(h.store))
		h.runSampledEpoch(10, buildMerge(child, 1))
	}
	expired, _ := h.readHistory(firstChild)
	if kept, _ := h.readHistory(firstChild + 1); len(expired) != 0 || len(kept) != 1 {
		t.Errorf("the two oldest ended groups have %d and %d samples, expected 0 and 1", len(expired), len(kept))
	}
}
