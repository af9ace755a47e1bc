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
	Latency time.Duration
	// IsDegraded asks the peers to give this node no work that another can do.
	IsDegraded bool
}

// pingBody is encoded by encoding/binary. The pong's call ID repeats SendTime.
type pingBody struct {
	// SendTime counts from the sender's start. It is 0 on a bulk connection, whose round trips include its queue.
	SendTime time.Duration
	Report   LatencyReport
}

// RoundTrip describes the pings of one peer. They pass through the schedulers of both processes.
type RoundTrip struct {
	// Mean is over the pongs since the previous TakeRoundTrips.
	Mean time.Duration
	// Minimum is over all pongs, so it estimates the distance.
	Minimum time.Duration
}

// recentPongCount pongs take 6 to 13 s, in which even a saturated node answers one promptly.
const recentPongCount = 32

// latencyMeter holds the measurements and the report of one peer.
type latencyMeter struct {
	mutex        sync.Mutex
	sum, minimum time.Duration
	pongCount    int
	hasMinimum   bool
	report       LatencyReport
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
	m.sum, m.pongCount = m.sum+roundTrip, m.pongCount+1
	if len(m.recent) < recentPongCount {
		m.recent = append(m.recent, 0)
	}
	m.recent[m.nextIndex], m.nextIndex = roundTrip, (m.nextIndex+1)%recentPongCount
	if !m.hasMinimum || roundTrip < m.minimum {
		m.minimum, m.hasMinimum = roundTrip, true
	}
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

// TakeRoundTrips returns an element for each peer that has answered a ping since the previous call.
func (t *Transport) TakeRoundTrips() []RoundTrip {
	var roundTrips []RoundTrip
	for _, p := range *t.peers.Load() {
		m := &p.latency
		m.mutex.Lock()
		if m.pongCount > 0 {
			roundTrips = append(roundTrips, RoundTrip{m.sum / time.Duration(m.pongCount), m.minimum})
		}
		m.sum, m.pongCount = 0, 0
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
