package consensus

import (
	"slices"
	"time"
)

const (
	stallWindowCount = 16
	// A node compares its delay in ownStallCount windows with its peers' in reportedStallCount. So when all nodes
	// begin to stall, none is an outlier for having seen one more stall, or for lacking the latest reports.
	ownStallCount, reportedStallCount = 5, 2
)

// stallHistory finds the delays that are too rare for a mean, but frequent enough for the p99 of a node's requests,
// such as retransmission timeouts. It has the longest delay of each peer's pings in each window, by node ID.
type stallHistory struct {
	windows []map[uint64]time.Duration
}

func (h *stallHistory) addWindow(delays map[uint64]time.Duration) {
	h.windows = append(h.windows[max(len(h.windows)+1-stallWindowCount, 0):], delays)
}

// computeStall returns the longest delay that windowCount windows reach. It omits the worst peer, which can be the cause.
func (h *stallHistory) computeStall(windowCount int) time.Duration {
	sums, worstPeer := map[uint64]time.Duration{}, uint64(0)
	for _, window := range h.windows {
		for peer, delay := range window {
			if sums[peer] += delay; sums[peer] > sums[worstPeer] {
				worstPeer = peer
			}
		}
	}
	var maxDelays [stallWindowCount]time.Duration
	for index, window := range h.windows {
		for peer, delay := range window {
			if peer != worstPeer {
				maxDelays[index] = max(maxDelays[index], delay)
			}
		}
	}
	slices.Sort(maxDelays[:])
	return maxDelays[stallWindowCount-windowCount]
}
