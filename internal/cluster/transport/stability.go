package transport

import (
	"sync"
	"time"
)

// A link is unstable while unstableResetCount successive connections have been reset within unstableWindow.
const (
	unstableResetCount = 3
	unstableWindow     = 30 * time.Second
)

// resetHistory records when the network or a peer ended established outbound connections. It is safe for concurrent use.
type resetHistory struct {
	mutex sync.Mutex
	// times has the last unstableResetCount resets of each peer, in ascending order.
	times map[uint64][]time.Time
}

// recordReset ignores a connection whose handshakeTime is not after the previous reset, so a restart of the peer counts once.
func (h *resetHistory) recordReset(peerID uint64, handshakeTime time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if times := h.times[peerID]; len(times) == 0 || handshakeTime.After(times[len(times)-1]) {
		h.times[peerID] = append(times[max(len(times)+1-unstableResetCount, 0):], time.Now())
	}
}

// IsUnstable reports whether the connections to node to were recently reset several times in succession.
// Such a node is mostly reachable and completes short calls, but fails long ones. Timeouts do not count.
func (t *Transport) IsUnstable(to uint64) bool {
	h := t.metrics.resets
	h.mutex.Lock()
	defer h.mutex.Unlock()
	times := h.times[to]
	return len(times) == unstableResetCount && time.Since(times[0]) < unstableWindow
}
