package main

import (
	"context"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"testing"
	"time"
)

// findFreePortPairs returns loopback addresses whose port and next port were both free. The ports are below
// the ephemeral range, so that no outgoing connection takes one before its server listens.
func findFreePortPairs(t *testing.T, count int) (addresses []address) {
	const minPort, maxPort, maxAttemptCount = 2_000, 10_000, 100
	for attempt := 0; len(addresses) < count; attempt++ {
		if attempt == maxAttemptCount {
			t.Fatalf("found %d free port pairs in %d attempts, expected %d", len(addresses), attempt, count)
		}
		port := minPort + rand.IntN(maxPort-minPort)
		first, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(port))
		if err != nil {
			continue
		}
		defer first.Close()
		if second, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(port+1)); err == nil {
			defer second.Close()
			addresses = append(addresses, address{"127.0.0.1", port})
		}
	}
	return addresses
}

func TestLoadIsStoredOnceOnLoopbackCluster(t *testing.T) {
	layout := &topology{servers: findFreePortPairs(t, 4), streamCount: 4, replicaCount: 3}
	ctx, cancel := context.WithCancel(t.Context())
	var servers sync.WaitGroup
	defer servers.Wait()
	defer cancel()
	for index := range layout.servers {
		options := serverOptions{index: index, storeDirectory: t.TempDir()}
		servers.Go(func() {
			if err := runServer(ctx, layout, options); err != nil {
				t.Error(err)
			}
		})
	}
	if err := createStreams(ctx, layout); err != nil {
		t.Fatal(err)
	}
	report, err := runLoad(ctx, layout, loadOptions{rate: 50, duration: time.Second, payloadBytes: 200_000, shardCount: 1})
	if err != nil || report.StoredCount == 0 {
		t.Errorf("report = %+v, error = %v", report, err)
	}
}

func TestPlacementIsEven(t *testing.T) {
	layout := &topology{servers: make([]address, 12), streamCount: 24, replicaCount: 5}
	for index := range layout.servers {
		memberCount, leaderCount := 0, 0
		for stream := range layout.streamCount {
			if layout.isMember(index, stream) {
				memberCount++
				if layout.getLeaderIndex(stream) == index {
					leaderCount++
				}
			}
		}
		if memberCount != 10 || leaderCount != 2 {
			t.Errorf("server %d holds %d streams and leads %d, expected 10 and 2", index, memberCount, leaderCount)
		}
	}
}

func TestReportCountsLateAndMissingMessages(t *testing.T) {
	const millisecond = time.Millisecond
	p := &publisher{
		loadOptions:          loadOptions{warmUp: time.Second, duration: time.Second},
		measuredArrivalCount: 4,
		acknowledgments: []acknowledgment{
			{0, 900 * millisecond}, {1000 * millisecond, 1010 * millisecond}, {1900 * millisecond, 2400 * millisecond},
		},
	}
	expected := loadReport{MessagesPerSecond: 1, AckP50: 10, AckP99: 500, AckMax: 500, OnTimeShare: 0.25, AcknowledgedCount: 3}
	if actual := *p.buildReport(); actual != expected {
		t.Errorf("report = %+v, expected %+v", actual, expected)
	}
}
