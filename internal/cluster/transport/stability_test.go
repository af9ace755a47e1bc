package transport_test

import (
	"testing"
	"time"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/cluster/transport/memnet"
	"github.com/acfl/acfl/internal/testutil/require"
)

// repeatFault calls injectFault count times, each time with a control and a bulk connection from node to node 2.
func repeatFault(t *testing.T, node *transport.Transport, count int, injectFault func()) {
	for range count {
		require.Value(node.Call(t.Context(), 2, echoMethod))
		require.Value(node.Call(t.Context(), 2, bulkEchoMethod))
		injectFault()
		time.Sleep(time.Second)
	}
}

func TestLinkIsUnstableAfterThreeRecentResets(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *memnet.Network, first, _ *transport.Transport) {
		resetConnections := func() { network.ResetConnections(addresses[2]) }
		repeatFault(t, first, 2, resetConnections)
		require.True(t, !first.IsUnstable(2), "the link is unstable after 2 resets of 2 connections")
		repeatFault(t, first, 1, resetConnections)
		require.True(t, first.IsUnstable(2), "the link is stable after 3 resets")
		time.Sleep(30 * time.Second)
		require.True(t, !first.IsUnstable(2), "the link is unstable 30 s after the last reset")
	})
}

func TestTimeoutsAndLocalResetsLeaveLinkStable(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *memnet.Network, first, second *transport.Transport) {
		repeatFault(t, first, 4, first.ResetConnections)
		repeatFault(t, first, 4, func() {
			network.Isolate(addresses[2])
			time.Sleep(1500 * time.Millisecond)
			network.Heal()
		})
		require.True(t, !first.IsUnstable(2) && !second.IsUnstable(1), "the link is unstable without a reset by the network")
	})
}
