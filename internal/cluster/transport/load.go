package transport

import (
	"math"
	"sync"
	"time"
)

const (
	heavyBytesPerSecond = 20 << 20
	loadTimeConstant    = 500 * time.Millisecond
)

// loadMeter is an exponential moving average of the rate at which a node sends bytes that a client waits for.
type loadMeter struct {
	mutex          sync.Mutex
	updateTime     time.Time
	bytesPerSecond float64
}

// addBytes returns the new rate.
func (m *loadMeter) addBytes(byteCount int) (bytesPerSecond float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	decay := math.Exp(-now.Sub(m.updateTime).Seconds() / loadTimeConstant.Seconds())
	m.updateTime, m.bytesPerSecond = now, m.bytesPerSecond*decay+float64(byteCount)/loadTimeConstant.Seconds()
	return m.bytesPerSecond
}

// RecordClientBytes counts bytes that were sent to a client, which share the node's link with those to its peers.
func (t *Transport) RecordClientBytes(byteCount int) {
	t.load.addBytes(byteCount)
}

// IsHeavilyLoaded reports whether the node's replies to clients and its Bulk requests exceed heavyBytesPerSecond.
// Senders then save bytes and packets at the cost of latency. See journal/payload-coding.md.
func (t *Transport) IsHeavilyLoaded() bool {
	return t.load.addBytes(0) > heavyBytesPerSecond
}
