package payload

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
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
	// minReplicationBytesPerSecond of a payload need a link of 250 Mbit/s, since its fragments take up to three times its size.
	minReplicationBytesPerSecond = 10 << 20
)

// EstimateReplicationDuration returns the time that Replicate needs for payloadBytes on a slow link.
func EstimateReplicationDuration(payloadBytes int) time.Duration {
	return time.Duration(1000*payloadBytes/minReplicationBytesPerSecond) * time.Millisecond
}

type nodeQueue struct {
	transfers    []*transfer
	queuedBytes  int
	requestCount int
}

// A sender batches the fragments of concurrent payloads into one request for each storage node,
// which it sends at the transport's next flush time.
type sender struct {
	selector     *placement.Selector
	transport    *transport.Transport
	storeTimeout time.Duration
	// isUrgent ends the wait for the flush time.
	hasWork, isUrgent chan struct{}

	mutex  sync.Mutex
	queues map[uint64]*nodeQueue
	// unflushedBytes counts one fragment for each call of enqueueTransfer since the last flush.
	unflushedBytes int
}

func newSender(selector *placement.Selector, peers *transport.Transport) *sender {
	return &sender{
		selector: selector, transport: peers, storeTimeout: peers.ScaleTimeout(storeTimeout),
		hasWork: make(chan struct{}, 1), isUrgent: make(chan struct{}, 1), queues: map[uint64]*nodeQueue{},
	}
}

// enqueueTransfer leads to one call of t.finishDelivery for each of nodes, unless runFlushes has returned.
// A hedge, which has already waited for a flush, and a full request are sent at once.
func (s *sender) enqueueTransfer(t *transfer, nodes []uint64, isHedge bool) {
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
	if s.unflushedBytes += fragmentBytes; isHedge || s.unflushedBytes >= requestBytes {
		syncutil.Notify(s.isUrgent)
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
		// Expired timers that fire concurrently under testing/synctest crash the race detector of Go 1.26.
		if delay := s.getFlushDelay(); delay > 0 {
			select {
			case <-time.After(delay):
			case <-s.isUrgent:
			}
		}
		s.flushQueues(ctx, &requests)
	}
}

func (s *sender) getFlushDelay() time.Duration {
	return transport.ComputeFlushDelay(s.transport.GetFlushInterval(), 0)
}

func (s *sender) getHedgeDelay() time.Duration {
	return s.selector.GetHedgeDelay() + s.getFlushDelay()
}

func (s *sender) flushQueues(ctx context.Context, requests *sync.WaitGroup) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unflushedBytes = 0
	syncutil.Drain(s.hasWork)
	syncutil.Drain(s.isUrgent)
	for node, queue := range s.queues {
		for queue.requestCount < maxRequestsInFlight {
			batch := queue.takeBatch(node)
			if len(batch) == 0 {
				break
			}
			queue.requestCount++
			requests.Go(func() { s.sendBatch(ctx, node, queue, batch) })
		}
	}
}

// takeBatch skips the transfers whose Replicate has returned.
func (q *nodeQueue) takeBatch(node uint64) (batch []*transfer) {
	takenCount, maxBytes := 0, requestBytes
	// A slow disk needs two syncs for the requests in flight, whatever their size. So a whole batch of repairs must fit in them.
	if len(q.transfers) > 0 && q.transfers[0].isRepair {
		maxBytes = maxRepairBatchBytes / maxRequestsInFlight
	}
	for size := 0; size < maxBytes && takenCount < len(q.transfers); takenCount++ {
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
	payloadBytes := 0
	for _, t := range batch {
		payloadBytes += t.encoding.DataBytes
		shardIndex := t.GetShardIndex(node)
		headers = t.encoding.AppendHeader(headers, shardIndex)
		parts = append(parts, headers[len(headers)-erasure.HeaderBytes:], t.shards[shardIndex])
	}
	ctx, cancel := context.WithTimeout(ctx, s.storeTimeout+EstimateReplicationDuration(payloadBytes))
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
		syncutil.Notify(s.isUrgent)
		syncutil.Notify(s.hasWork)
	}
}
