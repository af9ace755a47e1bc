package payload

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/storage/erasure"
	"github.com/acfl/acfl/internal/storage/placement"
)

const (
	// A request is closed at requestBytes, so that a burst spreads over several connections.
	requestBytes = 512 << 10
	// The limits for each storage node. Queued shards refer to their callers' buffers.
	maxRequestsInFlight = 16
	maxQueuedBytes      = 256 << 20
	storeTimeout        = 10 * time.Second

	// A request costs its packets, system calls and a sync, however few fragments
	// it carries. So after a flush the sender pauses, in proportion to the number
	// of storage nodes and, under light load, of concurrent payloads. An idle node adds no latency.
	pausePerFragment = 350 * time.Microsecond
	maxPausePerNode  = 2 * time.Millisecond
	maxPause         = 60 * time.Millisecond
	// The pause ends once each storage node has flushBytes to receive. A larger request saves little more.
	flushBytes = 112 << 10
)

type nodeQueue struct {
	transfers    []*transfer
	queuedBytes  int
	requestCount int
}

// A sender batches the fragments of concurrent payloads into one request for
// each storage node. It flushes all storage nodes together, so a payload waits only once.
type sender struct {
	selector        *placement.Selector
	isHeavilyLoaded func() bool
	storeTimeout    time.Duration
	// payloadCount is the number of calls of Replicate in progress.
	payloadCount atomic.Int64
	// pause is the latest pause, in nanoseconds.
	pause           atomic.Int64
	hasWork, isFull chan struct{}

	mutex  sync.Mutex
	queues map[uint64]*nodeQueue
	// unflushedBytes counts one fragment for each call of enqueueTransfer since the last flush.
	unflushedBytes int
}

func newSender(selector *placement.Selector, peers *transport.Transport) *sender {
	return &sender{
		selector: selector, isHeavilyLoaded: peers.IsHeavilyLoaded, storeTimeout: peers.ScaleTimeout(storeTimeout),
		hasWork: make(chan struct{}, 1), isFull: make(chan struct{}, 1), queues: map[uint64]*nodeQueue{},
	}
}

// enqueueTransfer leads to one call of t.finishDelivery for each of nodes, unless runFlushes has returned.
func (s *sender) enqueueTransfer(t *transfer, nodes []uint64) {
	fragmentBytes := t.encoding.ComputeFragmentBytes()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, node := range nodes {
		queue := s.queues[node]
		if queue == nil {
			queue = &nodeQueue{}
			s.queues[node] = queue
		}
		if queue.queuedBytes >= maxQueuedBytes {
			t.finishDelivery(node, fmt.Errorf("send queue of node %d exceeds %d bytes", node, maxQueuedBytes))
			continue
		}
		queue.transfers = append(queue.transfers, t)
		queue.queuedBytes += fragmentBytes
	}
	if s.unflushedBytes += fragmentBytes; s.unflushedBytes >= flushBytes {
		syncutil.Notify(s.isFull)
	}
	syncutil.Notify(s.hasWork)
}

func (s *sender) runFlushes(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.hasWork:
		}
		s.flushQueues(ctx, &requests)
		// Expired timers that fire concurrently under testing/synctest crash the race detector of Go 1.26.
		if pause := s.getPause(); pause > 0 {
			select {
			case <-time.After(pause):
			case <-s.isFull:
			}
		}
	}
}

// getPause returns how long a delivery that was just queued can wait for its flush.
func (s *sender) getPause() time.Duration {
	return time.Duration(s.pause.Load())
}

func (s *sender) getHedgeDelay() time.Duration {
	return s.selector.GetHedgeDelay() + s.getPause()
}

func (s *sender) flushQueues(ctx context.Context, requests *sync.WaitGroup) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unflushedBytes = 0
	storageNodeCount := 0
	for node, queue := range s.queues {
		if len(queue.transfers) > 0 {
			storageNodeCount++
		}
		for queue.requestCount < maxRequestsInFlight {
			batch := queue.takeBatch(node)
			if len(batch) == 0 {
				break
			}
			queue.requestCount++
			requests.Go(func() { s.sendBatch(ctx, node, queue, batch) })
		}
	}
	// One storage node is this node, and one payload has just been sent.
	perNode := maxPausePerNode
	if !s.isHeavilyLoaded() {
		perNode = min(time.Duration(max(s.payloadCount.Load()-1, 0))*pausePerFragment, perNode)
	}
	s.pause.Store(int64(min(time.Duration(max(storageNodeCount-1, 0))*perNode, maxPause)))
}

// takeBatch skips the transfers whose Replicate has returned.
func (q *nodeQueue) takeBatch(node uint64) (batch []*transfer) {
	takenCount := 0
	for size := 0; size < requestBytes && takenCount < len(q.transfers); takenCount++ {
		t := q.transfers[takenCount]
		q.queuedBytes -= t.encoding.ComputeFragmentBytes()
		if t.isClosed.Load() {
			t.finishDelivery(node, context.Canceled)
			continue
		}
		batch = append(batch, t)
		size += t.encoding.ComputeFragmentBytes()
	}
	clear(q.transfers[:takenCount])
	if takenCount == len(q.transfers) {
		q.transfers = q.transfers[:0]
	} else {
		q.transfers = q.transfers[takenCount:]
	}
	return batch
}

func (s *sender) sendBatch(ctx context.Context, node uint64, queue *nodeQueue, batch []*transfer) {
	headers := make([]byte, 0, len(batch)*erasure.HeaderBytes)
	parts := make([][]byte, 0, 2*len(batch))
	for _, t := range batch {
		shardIndex := t.GetShardIndex(node)
		headers = t.encoding.AppendHeader(headers, shardIndex)
		parts = append(parts, headers[len(headers)-erasure.HeaderBytes:], t.shards[shardIndex])
	}
	ctx, cancel := context.WithTimeout(ctx, s.storeTimeout)
	defer cancel()
	reply, err := s.selector.Call(ctx, node, parts...)
	if err == nil && len(reply) != 8 {
		err = errors.New("payload store reply is malformed")
	}
	for _, t := range batch {
		if stamp := t.key.Stamp; err == nil && stamp < binary.LittleEndian.Uint64(reply) {
			t.finishDelivery(node, fmt.Errorf("node %d has already collected stamp %d", node, stamp))
		} else {
			t.finishDelivery(node, err)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if queue.requestCount--; queue.requestCount == maxRequestsInFlight-1 {
		syncutil.Notify(s.hasWork)
	}
}
