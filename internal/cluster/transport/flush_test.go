package transport_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/cluster/transport/memnet"
)

func TestFlushIntervalFollowsThePeersConcurrentRequests(t *testing.T) {
	for _, test := range []struct {
		period       time.Duration
		uploadBytes  int
		isConcurrent bool
		expected     time.Duration
	}{
		{time.Millisecond, 0, false, 0},
		{time.Millisecond, 0, true, 10 * time.Millisecond}, // The limit for two peers.
		{20 * time.Millisecond, 0, true, 0},
		{20 * time.Millisecond, 256 << 10, true, 10 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := memnet.New(1)
			nodes := []*transport.Transport{startNode(t, network, 1), startNode(t, network, 2)}
			for _, node := range nodes {
				node.SetPeers(map[uint64]string{1: addresses[1], 2: addresses[2], 3: "absent:1"})
			}
			if test.isConcurrent {
				nodes[0].BeginRequest(0)
			}
			for range 2 * time.Second / test.period {
				nodes[0].BeginRequest(test.uploadBytes)
				time.Sleep(test.period)
				nodes[0].EndRequest()
			}
			for index, node := range nodes {
				if interval := node.GetFlushInterval(); interval != test.expected {
					t.Errorf("%+v: node %d has the interval %v", test, index+1, interval)
				}
			}
			if time.Sleep(2 * time.Second); nodes[1].GetFlushInterval() != 0 {
				t.Errorf("%+v: the interval is %v after the load, expected 0", test, nodes[1].GetFlushInterval())
			}
		})
	}
}

func TestFlushIntervalLeavesTimeForTheRoundTrips(t *testing.T) {
	for roundTripMilliseconds, expectedMilliseconds := range map[time.Duration]time.Duration{1: 40, 5: 20, 10: 10, 70: 10} {
		synctest.Test(t, func(t *testing.T) {
			network, delay := memnet.New(1), roundTripMilliseconds*time.Millisecond/2
			nodes := []*transport.Transport{startNode(t, network, 1), startNode(t, network, 2)}
			peers := map[uint64]string{1: addresses[1], 2: addresses[2]}
			for nodeID := uint64(3); nodeID <= 12; nodeID++ {
				peers[nodeID] = fmt.Sprint("absent:", nodeID)
			}
			for _, node := range nodes {
				node.SetPeers(peers)
			}
			time.Sleep(time.Second)
			network.SetDelay(delay, delay)
			for range 10000 {
				nodes[0].BeginRequest(0)
				time.Sleep(time.Millisecond)
			}
			if interval := nodes[1].GetFlushInterval(); interval != expectedMilliseconds*time.Millisecond {
				t.Errorf("a round trip of %d ms gives the interval %v, expected %d ms",
					roundTripMilliseconds, interval, expectedMilliseconds)
			}
		})
	}
}
