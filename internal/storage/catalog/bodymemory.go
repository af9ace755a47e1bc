package catalog

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/acfl/acfl/internal/base/bytecache"
)

// BodyMemory holds the encoded models of one node. The stores of all tasks share its capacity, and each reads only its own entries.
type BodyMemory struct {
	// replies has the bodies that clients download, and the bases of the differences that this node encodes.
	replies *bytecache.Cache[scopedKey]
	// No check-in's body waits for a download, and no download for a returning client's difference, which has a fallback.
	checkIns, downloads, differences encodingQueue
	limitBytes                       int64
	scopeCount                       atomic.Uint64
}

type scopedKey struct {
	scopeNumber uint64
	bodyKey
}

// NewBodyMemory returns a cache that holds at most limitBytes.
func NewBodyMemory(limitBytes int64) *BodyMemory {
	coreCount := runtime.GOMAXPROCS(0)
	return &BodyMemory{
		replies: bytecache.New[scopedKey](limitBytes), limitBytes: limitBytes,
		checkIns:    newEncodingQueue(limitBytes, 2, requiredQueueTimeout),
		downloads:   newEncodingQueue(limitBytes, max(2, coreCount/3), requiredQueueTimeout),
		differences: newEncodingQueue(limitBytes, max(1, coreCount/4), optionalQueueTimeout),
	}
}

const (
	// An encoding holds a model's values, their blob and the blocks of two bodies.
	encodingBytesPerParameter = 10
	// Besides the cache, the encodings of each queue take 1/queueMemoryDivisor of its limit, unless a single one is larger.
	queueMemoryDivisor = 8
	// An encoding outlives its request, and keeps that version of the catalog in memory. So it waits only this long for its turn.
	requiredQueueTimeout, optionalQueueTimeout = 10 * time.Second, 2 * time.Second
)

// An encodingQueue bounds the number and the memory of concurrent encodings, however many groups clients ask for.
type encodingQueue struct {
	usedBytes          *semaphore.Weighted
	minBytes, maxBytes int64
	timeout            time.Duration
}

func newEncodingQueue(cacheBytes int64, maxCount int, timeout time.Duration) encodingQueue {
	minBytes := max(1, cacheBytes/queueMemoryDivisor/int64(maxCount))
	return encodingQueue{semaphore.NewWeighted(minBytes * int64(maxCount)), minBytes, minBytes * int64(maxCount), timeout}
}

// runEncoding calls encode in its turn, or fails after the timeout.
func (q encodingQueue) runEncoding(ctx context.Context, parameterCount int, encode func() ([]byte, error)) ([]byte, error) {
	byteCount := min(max(encodingBytesPerParameter*int64(parameterCount), q.minBytes), q.maxBytes)
	ctx, cancel := context.WithTimeout(ctx, q.timeout)
	defer cancel()
	if err := q.usedBytes.Acquire(ctx, byteCount); err != nil {
		return nil, fmt.Errorf("wait for the encoding of other models: %w", err)
	}
	defer q.usedBytes.Release(byteCount)
	return encode()
}
