package catalog

import (
	"context"
	"runtime"
	"sync/atomic"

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
		replies: bytecache.New[scopedKey](limitBytes), limitBytes: limitBytes, checkIns: newEncodingQueue(limitBytes, 2),
		downloads: newEncodingQueue(limitBytes, max(2, coreCount/3)), differences: newEncodingQueue(limitBytes, max(1, coreCount/4)),
	}
}

const (
	// An encoding holds a model's values, their blob and the blocks of two bodies.
	encodingBytesPerParameter = 10
	// Besides the cache, the encodings of each queue take 1/queueMemoryDivisor of its limit, unless a single one is larger.
	queueMemoryDivisor = 8
)

// An encodingQueue bounds the number and the memory of concurrent encodings, however many groups clients ask for.
type encodingQueue struct {
	usedBytes          *semaphore.Weighted
	minBytes, maxBytes int64
}

func newEncodingQueue(cacheBytes int64, maxCount int) encodingQueue {
	minBytes := max(1, cacheBytes/queueMemoryDivisor/int64(maxCount))
	return encodingQueue{semaphore.NewWeighted(minBytes * int64(maxCount)), minBytes, minBytes * int64(maxCount)}
}

// runEncoding calls encode in its turn.
func (q encodingQueue) runEncoding(ctx context.Context, parameterCount int, encode func() ([]byte, error)) ([]byte, error) {
	byteCount := min(max(encodingBytesPerParameter*int64(parameterCount), q.minBytes), q.maxBytes)
	if err := q.usedBytes.Acquire(ctx, byteCount); err != nil {
		return nil, err
	}
	defer q.usedBytes.Release(byteCount)
	return encode()
}
