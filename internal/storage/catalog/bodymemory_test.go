package catalog

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestConcurrentEncodingsFollowTheMemoryAndNotTheRequests(t *testing.T) {
	const cacheBytes, maxCount = 2 << 30, 4
	for parameterCount, expectedCount := range map[int]int32{1000: maxCount, 10_000_000: 2, 1 << 25: 1} {
		synctest.Test(t, func(t *testing.T) {
			queue, done := newEncodingQueue(cacheBytes, maxCount, time.Second), make(chan struct{})
			var startedCount atomic.Int32
			var requests sync.WaitGroup
			for range 20 {
				requests.Go(func() {
					require.Value(queue.runEncoding(t.Context(), parameterCount, func() ([]byte, error) {
						startedCount.Add(1)
						<-done
						return nil, nil
					}))
				})
			}
			synctest.Wait()
			if count := startedCount.Load(); count != expectedCount {
				t.Errorf("%d encodings of %d parameters run at once, expected %d", count, parameterCount, expectedCount)
			}
			close(done)
			requests.Wait()
		})
	}
}

func TestOutdatedDifferenceIsEvictedBeforeOlderBodies(t *testing.T) {
	current, former := "current"+packedNameSuffix, "former"+packedNameSuffix
	cache, keys := newBodyCache(NewBodyMemory(30)), []bodyKey{{name: former}, {current, former}, {former, "older"}}
	for _, key := range keys {
		cache.addBody(key, make([]byte, 10))
	}
	cache.dropOutdated(&State{State: &engine.State{}, releasedModels: map[string]releasedModel{getNameStem(current): {isCurrent: true}}})
	cache.addBody(bodyKey{name: current}, make([]byte, 10))
	for index, key := range keys {
		_, isCached := cache.findBody(key)
		require.True(t, isCached == (index < 2), "isCached is %t for %v", isCached, key)
	}
}

// Each waiting encoding keeps a version of the catalog in memory.
func TestOverloadedQueueHasNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, startTime := newEncodingQueue(1<<30, 1, time.Second), time.Now()
		var requests sync.WaitGroup
		for range 100 {
			requests.Go(func() {
				_, _ = queue.runEncoding(t.Context(), 1, func() ([]byte, error) {
					time.Sleep(300 * time.Millisecond)
					return nil, nil
				})
			})
		}
		requests.Wait()
		require.True(t, time.Since(startTime) <= 1300*time.Millisecond, "the last encoding ended after %v", time.Since(startTime))
	})
}
