package epoch

import (
	"maps"
	"slices"
	"time"
)

// An owner receives its partial sums over fetchDuration, or sooner at minFetchBytesPerSecond.
const (
	fetchDuration          = 3500 * time.Millisecond
	minFetchBytesPerSecond = 20 << 20
)

// fetchPacer spreads an owner's requests for partial sums over time. The transport limits only what each node sends, so
// simultaneous replies of all workers would saturate the owner's link, and every upload waits for that link.
// A limit on the concurrent requests would make the epoch's duration depend on the round trip time. See journal/epoch-bursts.md.
type fetchPacer struct {
	// replyBytes estimates the partial sum of each seed, by ingress.
	replyBytes map[uint64]map[uint64]int
	// ingresses starts after the owner, so that the owners ask different workers at a time.
	ingresses      []uint64
	bytesPerSecond float64
	nextTime       time.Time
}

// newFetchPacer takes the size of a payload from the owner's slice. slowdown, at least 1, divides the rate.
func newFetchPacer(sealed *sealedEpoch, owner uint64, seeds []uint64, slowdown float64) *fetchPacer {
	payloadBytes, sumBytes := 0, sealed.plan.CountDeltaSumBytes()
	if slice := sealed.getSliceSum(owner); slice != nil {
		payloadBytes = slice.payloadBytes / len(sealed.slices[owner])
	}
	p, totalBytes := &fetchPacer{replyBytes: map[uint64]map[uint64]int{}}, 0
	for _, seed := range seeds {
		p.replyBytes[seed] = map[uint64]int{}
	}
	for ingress, updateIndexes := range sealed.slices {
		for _, updateIndex := range updateIndexes {
			if replyBytes, isOwned := p.replyBytes[sealed.updates[updateIndex].Group]; isOwned && ingress != owner {
				addedBytes := min(payloadBytes, sumBytes-replyBytes[ingress])
				replyBytes[ingress] += addedBytes
				totalBytes += addedBytes
			}
		}
	}
	ingresses := slices.Sorted(maps.Keys(sealed.slices))
	firstIndex, _ := slices.BinarySearch(ingresses, owner)
	p.ingresses = slices.Concat(ingresses[firstIndex:], ingresses[:firstIndex])
	p.bytesPerSecond = max(minFetchBytesPerSecond, float64(totalBytes)/fetchDuration.Seconds()) / slowdown
	return p
}

// scheduleFetches returns, by ingress, the time at which to request the partial sums of seeds.
func (p *fetchPacer) scheduleFetches(seeds []uint64, now time.Time) map[uint64]time.Time {
	if p.nextTime.Before(now) {
		p.nextTime = now
	}
	fetchTimes := map[uint64]time.Time{}
	for _, ingress := range p.ingresses {
		fetchTimes[ingress] = p.nextTime
		for _, seed := range seeds {
			p.nextTime = p.nextTime.Add(time.Duration(float64(p.replyBytes[seed][ingress]) / p.bytesPerSecond * float64(time.Second)))
		}
	}
	return fetchTimes
}

// Under heavy load a worker pauses for sumPause after each sumPause of summation, until it has paused for maxSumDelay.
const (
	sumPause    = 2 * time.Millisecond
	maxSumDelay = 1500 * time.Millisecond
)

// sumPacer keeps the summation of a slice, which all nodes start together, from taking a whole core of a busy node.
type sumPacer struct {
	isHeavilyLoaded func() bool
	resumeTime      time.Time
	delay           time.Duration
}

func (p *sumPacer) pauseIfDue() {
	if pauseTime := time.Now(); pauseTime.Sub(p.resumeTime) >= sumPause && p.delay < maxSumDelay && p.isHeavilyLoaded() {
		time.Sleep(sumPause)
		p.resumeTime = time.Now()
		p.delay += p.resumeTime.Sub(pauseTime)
	}
}
