package epoch

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// These divide the limit of a Memory. Attempts can overlap on a worker, a partial sum in transit exists
// in two copies, and a step takes about ten times its model.
const (
	sliceMemoryDivisor = 4
	fetchMemoryDivisor = 8
	stepMemoryDivisor  = 24
)

// Memory bounds the sums and the steps of all tasks of a node, apart from a few single models that are larger than their share of it.
// It is safe for concurrent use.
type Memory struct {
	limitBytes int64
	// fetching and stepping count the owners' bytes: of the partial sums in transit, and of the models that they step.
	fetching, stepping byteLimit

	mutex sync.Mutex
	// sliceBytes has the size of the sums that each task's worker holds.
	sliceBytes map[*Runner]int
}

// NewMemory returns the Memory of one node.
func NewMemory(limitBytes int64) *Memory {
	return &Memory{
		limitBytes: limitBytes, sliceBytes: map[*Runner]int{},
		fetching: newByteLimit(limitBytes / fetchMemoryDivisor), stepping: newByteLimit(limitBytes / stepMemoryDivisor),
	}
}

// reserveSums replaces the reservation of worker, and returns for how many of sumCount sums of sumBytes each it has room.
func (m *Memory) reserveSums(worker *Runner, sumCount, sumBytes int) (reservedCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.sliceBytes, worker)
	freeBytes := int(m.limitBytes / sliceMemoryDivisor)
	for _, byteCount := range m.sliceBytes {
		freeBytes -= byteCount
	}
	reservedCount = min(sumCount, freeBytes/sumBytes)
	m.sliceBytes[worker] = reservedCount * sumBytes
	return reservedCount
}

func (m *Memory) releaseSums(worker *Runner) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.sliceBytes, worker)
}

// byteLimit is a semaphore that admits a holder of more than maxBytes alone.
type byteLimit struct {
	available *semaphore.Weighted
	maxBytes  int64
}

func newByteLimit(maxBytes int64) byteLimit {
	return byteLimit{semaphore.NewWeighted(maxBytes), maxBytes}
}

func (l byteLimit) acquireBytes(ctx context.Context, byteCount int64) (release func(), _ error) {
	byteCount = min(byteCount, l.maxBytes)
	return func() { l.available.Release(byteCount) }, l.available.Acquire(ctx, byteCount)
}
