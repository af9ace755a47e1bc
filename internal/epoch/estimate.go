package epoch

import (
	"math"
	"time"
)

// MaxPayloadLifetime is the time for which a cluster that keeps up stores a payload that no seal holds: two epochs.
const MaxPayloadLifetime = 2 * maxStretchedInterval

// SteadyLoad is a constant load, for which it gives the mean behavior of the scheduler.
type SteadyLoad struct {
	// UpdateRates has the updates a second of each group.
	UpdateRates                 []float64
	ModelBytes, BodyBytes       float64
	Interval                    time.Duration
	RetireAfterSeconds          float64
	PayloadCacheBytes, MaxSteps float64
}

// EstimateSteps returns the steps a second of each group, and the size of the payload caches that their held updates need.
// PayloadCacheBytes and that result are sums over the nodes.
func (l SteadyLoad) EstimateSteps() (stepRates []float64, cacheBytes float64) {
	var updateRate, rootSum float64
	for _, rate := range l.UpdateRates {
		updateRate, rootSum = updateRate+rate, rootSum+math.Sqrt(rate)
	}
	earnedRate := max(updateRate*l.BodyBytes/uploadBytesPerStepByte, minStepBytesPerSecond) / l.ModelBytes
	// A group holds the updates of half the time between its steps, on average.
	cacheLimitedRate := rootSum * rootSum * l.BodyBytes / 2 / (cachedPayloadShare * l.PayloadCacheBytes)
	totalRate := min(max(earnedRate, cacheLimitedRate), l.MaxSteps/l.Interval.Seconds())
	for _, rate := range l.UpdateRates {
		stepRate := max(totalRate*math.Sqrt(rate)/rootSum, 1/computeWaitLimit(l.ModelBytes, l.RetireAfterSeconds))
		stepRate = min(stepRate, rate, 1/l.Interval.Seconds())
		stepRates = append(stepRates, stepRate)
		cacheBytes += rate / stepRate / 2 * l.BodyBytes / cachedPayloadShare
	}
	return stepRates, cacheBytes
}
