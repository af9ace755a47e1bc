package transport

import (
	"cmp"
	"math"
	"sync"
	"time"
)

const (
	// HeavyBytesPerSecond is half of a link of 1 Gbit/s. The epochs' transfers take much of the rest.
	HeavyBytesPerSecond = 64 << 20
	loadTimeConstant    = 500 * time.Millisecond
)

// RateMeter is an exponential moving average of a rate. It is safe for concurrent use, and its zero value is ready.
type RateMeter struct {
	// timeConstant defaults to loadTimeConstant.
	timeConstant time.Duration

	mutex      sync.Mutex
	updateTime time.Time
	rate       float64
}

// AddCount records count units, and returns the new rate in units a second.
func (m *RateMeter) AddCount(count int) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now, seconds := time.Now(), cmp.Or(m.timeConstant, loadTimeConstant).Seconds()
	decay := math.Exp(-now.Sub(m.updateTime).Seconds() / seconds)
	m.updateTime, m.rate = now, m.rate*decay+float64(count)/seconds
	return m.rate
}

// GetRate returns the units a second.
func (m *RateMeter) GetRate() float64 { return m.AddCount(0) }

// GetReceiveRate returns the bytes a second that have recently arrived from the node from.
func (t *Transport) GetReceiveRate(from uint64) float64 {
	if p := t.getPeer(from); p != nil {
		return p.received.GetRate()
	}
	return 0
}

// RecordClientBytes counts bytes that were sent to a client, which share the node's link with those to its peers.
func (t *Transport) RecordClientBytes(byteCount int) {
	t.load.AddCount(byteCount)
}

// IsHeavilyLoaded reports whether the node's replies to clients and its Bulk requests exceed HeavyBytesPerSecond.
// Senders then save bytes at the cost of CPU time and of spare storage nodes. See journal/flush-interval.md.
func (t *Transport) IsHeavilyLoaded() bool {
	return t.load.GetRate() > HeavyBytesPerSecond
}
