package capacity

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/epoch/capacity/capacitypb"
)

// loadModel is a cluster whose epochs follow each other without a pause.
type loadModel struct {
	offeredPerSecond int
	updateCapacity   float64
	// computeEpochSeconds returns the duration of an epoch.
	computeEpochSeconds func(epoch uint64, updateCount int) float64
}

// loadResult covers the time after the limiter has settled.
type loadResult struct {
	minRate, maxRate, maxUnpublishedCount int
	maxEpochSeconds                       float64
}

func (m loadModel) simulateLoad() (result loadResult) {
	const secondCount, settlingSeconds = 1500, 900
	now := time.Unix(0, 0)
	l, publishTime := newLimiter(now), now
	l.updateCapacity = m.updateCapacity
	var version, acceptedCount uint64
	var sealedCount, openCount int
	rates := make([]int, secondCount)
	for second := range rates {
		if second == settlingSeconds {
			result = loadResult{}
		}
		for range m.offeredPerSecond {
			if now = now.Add(time.Second / time.Duration(m.offeredPerSecond)); now.After(publishTime) {
				version, sealedCount, openCount = version+1, openCount, 0
				seconds := m.computeEpochSeconds(version, sealedCount)
				publishTime, result.maxEpochSeconds = now.Add(time.Duration(seconds*float64(time.Second))), max(result.maxEpochSeconds, seconds)
				l.observeEpochs(now, version, version+2, sealedCount)
			}
			if l.computeLimit(now, acceptedCount).Pressure <= 1 && now.Sub(l.sealTime) <= StallTimeout {
				acceptedCount, openCount, rates[second] = acceptedCount+1, openCount+1, rates[second]+1
			}
			result.maxUnpublishedCount = max(result.maxUnpublishedCount, sealedCount+openCount)
		}
	}
	result.minRate, result.maxRate = slices.Min(rates[settlingSeconds:]), slices.Max(rates[settlingSeconds:])
	return result
}

func TestSmallDisksGetASteadyRateThatFits(t *testing.T) {
	const updateCapacity = 8000
	result := loadModel{1000, updateCapacity, func(uint64, int) float64 { return 8 }}.simulateLoad()
	if result.minRate < 390 || result.maxRate > 410 || result.maxUnpublishedCount > updateCapacity {
		t.Errorf("got %+v, expected 400 updates in every second", result)
	}
}

func TestSlowPublicationGetsASteadyRateAndNoStall(t *testing.T) {
	// The target duration allows 8,000 updates.
	for _, offeredPerSecond := range []int{600, 1000, 3000} {
		result := loadModel{
			offeredPerSecond, math.Inf(1), func(_ uint64, updateCount int) float64 { return 4 + 0.002*float64(updateCount) },
		}.simulateLoad()
		if result.minRate < 340 || result.maxRate > 460 || result.maxEpochSeconds > StallTimeout.Seconds() {
			t.Errorf("got %+v for %d offered, expected about 400 updates in every second", result, offeredPerSecond)
		}
	}
}

func TestTwoSlowEpochsRefuseNothing(t *testing.T) {
	result := loadModel{1000, 80_000, func(epoch uint64, _ int) float64 {
		if epoch%20 < 2 {
			return 28
		}
		return 8
	}}.simulateLoad()
	if result.minRate != 1000 {
		t.Errorf("got %+v, expected all 1000 updates in every second", result)
	}
}

func TestEpochsThatHoldMostUpdatesLimitTheRateOnlyIfTheyStall(t *testing.T) {
	for _, test := range []struct {
		heldCount int
		duration  time.Duration
		isLimited bool
	}{{30_000, 25 * time.Second, false}, {30_000, 35 * time.Second, true}, {5000, 25 * time.Second, true}} {
		now := time.Unix(0, 0)
		l := newLimiter(now)
		for version := range uint64(6) {
			now, l.heldCount = now.Add(test.duration), test.heldCount
			l.observeEpochs(now, version, version+2, 10_000)
		}
		if rate := l.computeLimit(now, 0).UpdatesPerSecond; math.IsInf(rate, 1) == test.isLimited {
			t.Errorf("%+v: the limit is %v updates a second", test, rate)
		}
	}
}

func TestCapacityIsThatOfAMajority(t *testing.T) {
	reports := map[uint64]*capacitypb.Report{}
	for index, step := range []struct{ reported, expected float64 }{{50, math.Inf(1)}, {0, math.Inf(1)}, {70, 0}, {60, 50}, {90, 60}} {
		reports[uint64(index+1)] = &capacitypb.Report{UpdateCapacity: step.reported}
		if actual := selectMajorityValue([]uint64{1, 2, 3, 4, 5}, reports,
			(*capacitypb.Report).GetUpdateCapacity, math.Inf(1)); actual != step.expected {
			t.Errorf("the capacity is %v after %d reports, expected %v", actual, index+1, step.expected)
		}
	}
}

func TestUpdatesWithoutQuotaAreNoDebt(t *testing.T) {
	var quota quotaBucket
	now := time.Now()
	quota.computeQuotaPressure(now, 0, 1, 2)
	quota.computeQuotaPressure(now.Add(5*time.Second), 1000, 3, 2)
	if pressure := quota.computeQuotaPressure(now.Add(10*time.Second), 1000, 3, 2); pressure != 0 {
		t.Errorf("the pressure is %v five seconds after the quota was set again, expected 0", pressure)
	}
}
