package pacing

import (
	"math/rand/v2"
	"testing"

	"github.com/acfl/acfl/api"
)

func TestIntervalNeedsUpdatesWithoutAGainAndIgnoresIdleTime(t *testing.T) {
	random, progress, pacedCount := rand.New(rand.NewPCG(1, 7)), (*Progress)(nil), 0
	var now float64
	var updateCount, countAtGain uint64
	for range caseCount {
		gain, previous := selectValue(random, 0, 0, 0, 0, 0, worthwhileGain/4, worthwhileGain), progress
		now, updateCount = now+selectValue(random, 10.0, 600, 1e6), updateCount+random.Uint64N(200)
		clientCount := selectValue(random, 0.0, 50, 1e6)
		requiredCount := map[float64]uint64{0: 100, 50: 150, 1e6: 500}[clientCount]
		if progress = progress.RecordTrial(gain, updateCount, clientCount, now); gain == worthwhileGain {
			countAtGain = updateCount
		}
		maxSeconds := min(2*max(previous.GetActiveSeconds(), maxGapSeconds), api.RefreshIntervalSeconds)
		if seconds := progress.IntervalSeconds; seconds > maxSeconds || seconds > 0 && updateCount-countAtGain < requiredCount {
			t.Fatalf("%v became %v, %d updates after a gain", previous, progress, updateCount-countAtGain)
		} else if seconds > 0 {
			pacedCount++
		}
	}
	if pacedCount == 0 {
		t.Error("no trial caused an interval")
	}
}
