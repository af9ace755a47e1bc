package transport

import (
	"sync"
	"time"
)

// A message or a sync costs about as much CPU time for one request as for many, and most of that is spent on waking
// threads. So a loaded cluster sends in bursts: all nodes flush at the same multiples of the flush interval on the wall
// clock. A skewed clock costs only batching and up to one interval of latency. See journal/flush-interval.md.
const (
	// The flush interval is 0, or minFlushInterval times a power of two. So the flush times of two intervals coincide.
	minFlushInterval = 10 * time.Millisecond
	maxFlushInterval = 40 * time.Millisecond
	// A check-in with an upload waits for about one interval and checkInRoundTripCount round trips between nodes.
	// An interval above minFlushInterval takes only what those leave of checkInLatencyBudget.
	checkInRoundTripCount = 5
	checkInLatencyBudget  = 55 * time.Millisecond
	// The interval is at most flushIntervalPerRequest for each request a second in the cluster,
	// and flushIntervalPerPeer for each peer, since the messages of a flush grow with the peers.
	flushIntervalPerRequest = 62500 * time.Nanosecond
	flushIntervalPerPeer    = 5 * time.Millisecond
	// A burst of messages is collected for 1/burstDivisor of the interval.
	burstDivisor = 16
	// Requests count for overlapTimeout after two were in progress at once. A sequential caller has nothing to batch.
	overlapTimeout = 3 * time.Second
	// An upload counts as one more request for each requestUnitBytes. Few large ones load a cluster too, and their
	// clients spend far longer on the transfer than on a flush interval.
	requestUnitBytes = 64 << 10
)

// requestMeter measures this node's requests that lead to messages between nodes.
type requestMeter struct {
	rate RateMeter

	mutex           sync.Mutex
	activeCount     int
	lastOverlapTime time.Time
}

// BeginRequest counts a read, a proposal or an upload of uploadBytes toward the flush interval. EndRequest must follow.
func (t *Transport) BeginRequest(uploadBytes int) {
	m := &t.requests
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.activeCount++; m.activeCount > 1 {
		m.lastOverlapTime = time.Now()
	}
	if time.Since(m.lastOverlapTime) < overlapTimeout {
		m.rate.AddCount(1 + uploadBytes/requestUnitBytes)
	}
}

// EndRequest ends a request of BeginRequest.
func (t *Transport) EndRequest() {
	t.requests.mutex.Lock()
	defer t.requests.mutex.Unlock()
	t.requests.activeCount--
}

// recordRequestRate updates the flush interval from the ping of the peer peerID.
func (t *Transport) recordRequestRate(peerID, requestsPerSecond uint64) {
	peers, clusterRate := *t.peers.Load(), t.requests.rate.GetRate()
	distances := make([]time.Duration, 0, len(peers))
	for id, p := range peers {
		if id == peerID {
			p.requestsPerSecond.Store(requestsPerSecond)
		}
		if p.hasState(peerUp) {
			clusterRate += float64(p.requestsPerSecond.Load())
			distances = append(distances, p.latency.getDistance())
		}
	}
	t.flushInterval.Store(int64(computeFlushInterval(clusterRate, len(peers), FindMajorityDuration(distances))))
}

func computeFlushInterval(clusterRate float64, peerCount int, roundTrip time.Duration) time.Duration {
	limit := min(clusterRate*float64(flushIntervalPerRequest), float64(peerCount)*float64(flushIntervalPerPeer))
	limit = min(limit, float64(max(checkInLatencyBudget-checkInRoundTripCount*roundTrip, minFlushInterval)))
	for interval := maxFlushInterval; interval >= minFlushInterval; interval /= 2 {
		if float64(interval) <= limit {
			return interval
		}
	}
	return 0
}

// GetFlushInterval returns the time between the cluster's flushes. It is 0 under light load, when nothing waits for one.
func (t *Transport) GetFlushInterval() time.Duration { return time.Duration(t.flushInterval.Load()) }

// GetBurstDuration returns how long the first result of a flush should wait for the others, to share work with them.
func (t *Transport) GetBurstDuration() time.Duration { return t.GetFlushInterval() / burstDivisor }

// ComputeFlushDelay returns the time until the wall clock next exceeds a multiple of interval by offset,
// or 0 if interval is 0.
func ComputeFlushDelay(interval, offset time.Duration) time.Duration {
	if interval == 0 {
		return 0
	}
	return interval - time.Duration(time.Now().Add(-offset).UnixNano())%interval
}
