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
	worstPeer := h.findWorstPeer()
	return h.selectDelay(windowCount, func(peer uint64) bool { return peer != worstPeer })
}

// computeLinkStall is computeStall for the link to peerID alone.
func (h *stallHistory) computeLinkStall(windowCount int, peerID uint64) time.Duration {
	return h.selectDelay(windowCount, func(peer uint64) bool { return peer == peerID })
}

// findWorstPeer returns the peer with the largest sum of delays, or 0.
func (h *stallHistory) findWorstPeer() (worstPeer uint64) {
	sums := map[uint64]time.Duration{}
	for _, window := range h.windows {
		for peer, delay := range window {
			if sums[peer] += delay; sums[peer] > sums[worstPeer] {
				worstPeer = peer
			}
		}
	}
	return worstPeer
}

func (h *stallHistory) selectDelay(windowCount int, isIncluded func(peer uint64) bool) time.Duration {
	var maxDelays [stallWindowCount]time.Duration
	for index, window := range h.windows {
		for peer, delay := range window {
			if isIncluded(peer) {
				maxDelays[index] = max(maxDelays[index], delay)
			}
		}
	}
	slices.Sort(maxDelays[:])
	return maxDelays[stallWindowCount-windowCount]
}
