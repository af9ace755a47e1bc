package epoch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/cluster/transport/memnet"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestOwnerRequestsPartialSumsInTurnAtABoundedRate(t *testing.T) {
	slice := sumTestSlice(t, 0, 10_000)
	// Updates 0 and 3 belong to group 1, and updates 1 and 4 to group 2.
	slice.sealed.slices = map[uint64][]int{1: {0, 1}, 2: {2, 5}, 3: {3}, 4: {4}}
	slice.sealed.sums = map[uint64]*sliceSum{2: {payloadBytes: 2 * minFetchBytesPerSecond / 1024}}
	const slowdown = 2
	pacer, start := newFetchPacer(slice.sealed, 2, []uint64{1, 2}, slowdown), time.Unix(1, 0)
	for _, chunk := range []struct {
		seed uint64
		now  time.Time
		// precedingCounts has, for each ingress, the number of payloads that are requested before its own, from now on.
		precedingCounts map[uint64]time.Duration
	}{
		{1, start, map[uint64]time.Duration{3: 0, 4: 1, 1: 1}},
		{2, start, map[uint64]time.Duration{3: 2, 4: 2, 1: 3}},
		{1, start.Add(time.Minute), map[uint64]time.Duration{3: 0, 4: 1, 1: 1}},
	} {
		fetchTimes := pacer.scheduleFetches([]uint64{chunk.seed}, chunk.now)
		for ingress, precedingCount := range chunk.precedingCounts {
			if delay, expected := fetchTimes[ingress].Sub(chunk.now), precedingCount*slowdown*time.Second/1024; (delay - expected).Abs() > time.Microsecond {
				t.Errorf("seed %d is requested from node %d after %v, expected %v", chunk.seed, ingress, delay, expected)
			}
		}
	}
}

func TestSummationIsDelayedOnlyUnderHeavyLoadAndWithinALimit(t *testing.T) {
	for _, test := range []struct {
		isHeavilyLoaded             bool
		workDuration, expectedDelay time.Duration
	}{{false, time.Second, 0}, {true, time.Second, time.Second}, {true, 4 * time.Second, maxSumDelay}} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			pacer := sumPacer{isHeavilyLoaded: func() bool { return test.isHeavilyLoaded }, resumeTime: startTime}
			for range test.workDuration / time.Millisecond {
				time.Sleep(time.Millisecond)
				pacer.pauseIfDue()
			}
			if delay := time.Since(startTime) - test.workDuration; delay != test.expectedDelay {
				t.Errorf("%+v: the delay is %v", test, delay)
			}
		})
	}
}

func TestOwnerWaitsForTheFetchTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := require.Value(transport.New(transport.Options{ClusterID: "test", NodeID: 1, ListenAddress: "host", Network: memnet.New(1).GetHost("host")}))
		defer peers.Close()
		fetchTime := time.Now().Add(time.Second)
		var requestTime time.Time
		peers.Handle(methodGetPartialSums, func(context.Context, uint64, []byte) ([]byte, error) {
			requestTime = time.Now()
			return nil, nil
		})
		runner := &Runner{Options: Options{Transport: peers}, arithmetic: semaphore.NewWeighted(1)}
		require.Value(runner.gatherPartialSums(t.Context(), &sealedEpoch{}, map[uint64]uint64{2: 1}, nil, map[uint64]time.Time{2: fetchTime}))
		if !requestTime.Equal(fetchTime) {
			t.Errorf("the request arrived at %v, expected %v", requestTime, fetchTime)
		}
	})
}
