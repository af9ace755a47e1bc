package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
)

func (h *harness) advanceDays(dayCount int) {
	seal := h.buildSeal()
	seal.GetSeal().ElapsedMilliseconds = uint64(dayCount) * uint64((24 * time.Hour).Milliseconds())
	h.expectApplied(seal)
	h.expectApplied(wrapPublish(h.buildPublish()))
}

// acceptUpdate returns the balance of the client's next update.
func (h *harness) acceptUpdate(client string) float64 {
	return float64(h.expectDecision(h.buildAccept(client, h.GetView().Counters.Accepted+1, "body", 1),
		Accepted).Balance) / grouping.BalanceOne
}

// Each phone is replaced after half a year, and 20% of the phones send 70% of the updates.
func TestBalanceStaysLevelWhileTheFleetIsReplaced(t *testing.T) {
	const phoneCount, lifetimeWeeks, updatesPerWeek = 52, 26, 400
	h, random := newHarness(t), rand.New(rand.NewPCG(1, 1))
	var meanBalances [10]float64
	for week := range len(meanBalances) * lifetimeWeeks {
		for range updatesPerWeek {
			phone := random.IntN(phoneCount)
			if random.Float64() < 0.625 {
				phone -= phone % 5
			}
			meanBalances[week/lifetimeWeeks] += h.acceptUpdate(fmt.Sprint(phone,
				(week+phone)/lifetimeWeeks)) / (lifetimeWeeks * updatesPerWeek)
		}
		h.advanceDays(7)
	}
	if ratio := meanBalances[len(meanBalances)-1] / meanBalances[0]; math.Abs(ratio-1) > 0.15 {
		t.Errorf("the mean balances of each half year are %.4f, expected them to be equal within 15%%", meanBalances)
	}
}

func TestDepartedClientsAreCountedExactly(t *testing.T) {
	h := newHarness(t)
	expectActive := func(expectedCount uint64) {
		t.Helper()
		stored := require.Value(ReadCounters(h.store))
		if stored != h.GetView().Counters || stored.CountActiveClients() != expectedCount {
			t.Fatalf("the stored counters are %+v, expected %+v with %d active clients", stored, h.GetView().Counters, expectedCount)
		}
	}
	for _, client := range []string{"staying", "returning", "erased", "departing"} {
		h.acceptUpdate(client)
	}
	for range 3 {
		h.advanceDays(14)
		expectActive(4)
	}
	for range 3 {
		h.acceptUpdate("staying")
	}
	h.advanceDays(1)
	expectActive(1)
	h.acceptUpdate("returning")
	expectActive(2)
	require.Value(h.eraseClient(h.store, []byte("erased"), require.Value(h.GetView().ReadClient(h.store, []byte("erased")))))
	expectActive(2)
}
