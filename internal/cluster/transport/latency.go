package transport

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/acfl/acfl/internal/base/bufferpool"
)

// LatencyReport is what a node's pings say about its own speed.
type LatencyReport struct {
	// Latency is typical, and Stall is a rarer delay that still recurs.
	Latency, Stall time.Duration
	// IsDegraded asks the peers to give this node no work that another can do.
	IsDegraded bool
	// HasStallingLink is set if the link to one peer that serves clients stalls far more than the others,
	// or did so when this node recently led.
	HasStallingLink bool
}

// pingBody is encoded by encoding/binary. The pong's call ID repeats SendTime.
type pingBody struct {
	// SendTime counts from the sender's start. It is 0 on a bulk connection, whose round trips include its queue.
	SendTime time.Duration
	Report   LatencyReport
}

// RoundTrip describes the pings of one peer. They pass through the schedulers of both processes.
type RoundTrip struct {
	PeerID uint64
	// Mean and Maximum are over the pongs since the previous TakeRoundTrips.
	Mean, Maximum time.Duration
	// Minimum is over all pongs, so it estimates the distance.
	Minimum time.Duration
}

const (
	// recentPongCount pongs take 3 to 13 s, in which even a saturated node answers one promptly.
	recentPongCount = 32
	// probingTicks is how long the pings stay frequent after one was over a tick late.
	probingTicks = 50
	// timerAccuracy covers the timer slack of an idle node.
	timerAccuracy = 2 * time.Millisecond
)

// latencyMeter holds the measurements and the report of one peer.
type latencyMeter struct {
	mutex                 sync.Mutex
	sum, maximum, minimum time.Duration
	pongCount             int
	hasMinimum            bool
	report                LatencyReport
	// recent is a ring buffer of the latest round trips, and nextIndex is its oldest element.
	recent    []time.Duration
	nextIndex int
}

// encodePing returns a ping, whose call ID is this node's requests a second.
func (t *Transport) encodePing(isTimed bool) []byte {
	body := pingBody{Report: *t.report.Load()}
	if isTimed {
		body.SendTime = time.Since(t.startTime)
	}
	encoded, _ := binary.Append(nil, binary.LittleEndian, body) // The type has a fixed size.
	return encodeFrame(kindPing, uint64(t.requests.rate.GetRate()), "", encoded)
}

// recordPing returns the call ID of the pong.
func (t *Transport) recordPing(peerID uint64, ping frame) (uint64, error) {
	defer bufferpool.Put(ping.body)
	var body pingBody
	if _, err := binary.Decode(ping.body, binary.LittleEndian, &body); err != nil {
		return 0, fmt.Errorf("decode a ping of %d bytes: %w", len(ping.body), err)
	}
	t.recordRequestRate(peerID, ping.callID)
	if p := t.getPeer(peerID); p != nil {
		p.latency.mutex.Lock()
		defer p.latency.mutex.Unlock()
		p.latency.report = body.Report
	}
	return uint64(body.SendTime), nil
}

func (p *peer) recordPong(callID uint64) {
	if callID == 0 {
		return
	}
	m, roundTrip := &p.latency, time.Since(p.transport.startTime)-time.Duration(callID)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sum, m.maximum, m.pongCount = m.sum+roundTrip, max(m.maximum, roundTrip), m.pongCount+1
	if len(m.recent) < recentPongCount {
		m.recent = append(m.recent, 0)
	}
	m.recent[m.nextIndex], m.nextIndex = roundTrip, (m.nextIndex+1)%recentPongCount
	if !m.hasMinimum || roundTrip < m.minimum {
		m.minimum, m.hasMinimum = roundTrip, true
	}
	if t := p.transport; roundTrip-slices.Min(m.recent) > t.tickInterval {
		t.probingEnd.Store(int64(time.Since(t.startTime) + probingTicks*t.tickInterval))
	}
}

// isProbing reports whether a recent stall calls for a ping to every peer in each tick, to learn how frequent they are.
func (t *Transport) isProbing() bool {
	return time.Since(t.startTime) < time.Duration(t.probingEnd.Load())
}

// wakeUpMeter measures how long this process waits for a processor after a timer.
type wakeUpMeter struct {
	mutex        sync.Mutex
	sum, maximum time.Duration
	count        int
}

func (m *wakeUpMeter) recordWakeUp(dueTime time.Time) {
	delay := max(time.Since(dueTime)-timerAccuracy, 0)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sum, m.maximum, m.count = m.sum+delay, max(m.maximum, delay), m.count+1
}

// TakeWakeUpDelays returns the mean and the longest wait for a processor since the previous call.
// A round trip omits it, since the process is already running when it sends a ping.
func (t *Transport) TakeWakeUpDelays() (mean, maximum time.Duration) {
	m := &t.wakeUps
	m.mutex.Lock()
	defer m.mutex.Unlock()
	mean, maximum = m.sum/time.Duration(max(m.count, 1)), m.maximum
	m.sum, m.maximum, m.count = 0, 0, 0
	return mean, maximum
}

// getDistance returns the shortest recent round trip, or 0.
func (m *latencyMeter) getDistance() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.recent) == 0 {
		return 0
	}
	return slices.Min(m.recent)
}

// GetMaxDistance returns the shortest recent round trip of the most distant reachable peer, or 0.
func (t *Transport) GetMaxDistance() (distance time.Duration) {
	for _, p := range *t.peers.Load() {
		if p.hasState(peerUp) {
			distance = max(distance, p.latency.getDistance())
		}
	}
	return distance
}

// TakeRoundTrips returns an element for each peer that has answered a ping since the previous call.
func (t *Transport) TakeRoundTrips() []RoundTrip {
	var roundTrips []RoundTrip
	for _, p := range *t.peers.Load() {
		m := &p.latency
		m.mutex.Lock()
		if m.pongCount > 0 {
			roundTrips = append(roundTrips, RoundTrip{p.id, m.sum / time.Duration(m.pongCount), m.maximum, m.minimum})
		}
		m.sum, m.maximum, m.pongCount = 0, 0, 0
		m.mutex.Unlock()
	}
	return roundTrips
}

// SetLatencyReport replaces the report that this node's pings carry.
func (t *Transport) SetLatencyReport(report LatencyReport) { t.report.Store(&report) }

// GetLatencyReport returns the latest report of nodeID, which may be this node.
func (t *Transport) GetLatencyReport(nodeID uint64) LatencyReport {
	if nodeID == t.options.NodeID {
		return *t.report.Load()
	}
	p := t.getPeer(nodeID)
	if p == nil {
		return LatencyReport{}
	}
	p.latency.mutex.Lock()
	defer p.latency.mutex.Unlock()
	return p.latency.report
}

// FindMajorityDuration returns the time in which enough of the peers answer for a majority with this node.
func FindMajorityDuration(durations []time.Duration) time.Duration {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[(len(durations)-1)/2]
}
