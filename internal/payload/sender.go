package payload

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/acfl/acfl/internal/holder"
)

const (
	// A request is closed at requestBytes, so that a burst spreads over several connections.
	requestBytes = 512 << 10
	// The limits for each holder. Queued shards refer to their callers' buffers.
	maxRequestsInFlight = 16
	maxQueuedBytes      = 256 << 20
	storeTimeout        = 10 * time.Second

	// After a flush the sender pauses for pausePerPayload for each payload in
	// progress. A busy node then puts several fragments in each packet and disk
	// write, while an idle one adds almost no latency.
	pausePerPayload = time.Millisecond
	maxPause        = 10 * time.Millisecond
)

// A delivery is one shard on its way to one holder.
type delivery struct {
	round      *round
	node       uint64
	shardIndex int
}

type holderQueue struct {
	deliveries   []delivery
	queuedBytes  int
	requestCount int
}

// A sender batches the fragments of concurrent payloads into one request for
// each holder. It flushes all holders together, so a payload waits only once.
type sender struct {
	selector *holder.Selector
	// payloadCount is the number of calls of Replicate in progress.
	payloadCount atomic.Int64
	hasWork      chan struct{}

	mutex  sync.Mutex
	queues map[uint64]*holderQueue
}

func newSender(selector *holder.Selector) *sender {
	return &sender{selector: selector, hasWork: make(chan struct{}, 1), queues: map[uint64]*holderQueue{}}
}

// enqueueDeliveries leads to one call of round.finishDelivery for each delivery, unless run has returned.
func (s *sender) enqueueDeliveries(deliveries []delivery) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range deliveries {
		queue := s.queues[d.node]
		if queue == nil {
			queue = &holderQueue{}
			s.queues[d.node] = queue
		}
		if queue.queuedBytes >= maxQueuedBytes {
			d.round.finishDelivery(d.node, fmt.Errorf("send queue of node %d exceeds %d bytes", d.node, maxQueuedBytes))
			continue
		}
		queue.deliveries = append(queue.deliveries, d)
		queue.queuedBytes += d.round.fragmentBytes
	}
	s.requestFlush()
}

func (s *sender) requestFlush() {
	select {
	case s.hasWork <- struct{}{}:
	default:
	}
}

func (s *sender) run(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.hasWork:
		}
		s.mutex.Lock()
		for node, queue := range s.queues {
			for queue.requestCount < maxRequestsInFlight {
				batch := queue.takeBatch()
				if len(batch) == 0 {
					break
				}
				queue.requestCount++
				requests.Go(func() { s.sendBatch(ctx, node, queue, batch) })
			}
		}
		s.mutex.Unlock()
		time.Sleep(min(time.Duration(s.payloadCount.Load()-1)*pausePerPayload, maxPause))
	}
}

// takeBatch skips the deliveries whose Replicate has returned.
func (q *holderQueue) takeBatch() (batch []delivery) {
	takenCount := 0
	for size := 0; size < requestBytes && takenCount < len(q.deliveries); takenCount++ {
		d := q.deliveries[takenCount]
		q.queuedBytes -= d.round.fragmentBytes
		if d.round.isAbandoned.Load() {
			d.round.finishDelivery(d.node, context.Canceled)
			continue
		}
		batch = append(batch, d)
		size += d.round.fragmentBytes
	}
	clear(q.deliveries[:takenCount])
	if takenCount == len(q.deliveries) {
		q.deliveries = q.deliveries[:0]
	} else {
		q.deliveries = q.deliveries[takenCount:]
	}
	return batch
}

func (s *sender) sendBatch(ctx context.Context, node uint64, queue *holderQueue, batch []delivery) {
	headers := make([]byte, 0, len(batch)*fragmentHeaderBytes)
	parts := make([][]byte, 0, 2*len(batch))
	for _, d := range batch {
		headers = d.round.appendHeader(headers, d.shardIndex)
		parts = append(parts, headers[len(headers)-fragmentHeaderBytes:], d.round.shards[d.shardIndex])
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	reply, err := s.selector.Call(ctx, node, parts...)
	if err == nil && len(reply) != 8 {
		err = errors.New("payload store reply is malformed")
	}
	for _, d := range batch {
		if stamp := d.round.key.Stamp; err == nil && stamp < binary.LittleEndian.Uint64(reply) {
			d.round.finishDelivery(node, fmt.Errorf("node %d has already collected stamp %d", node, stamp))
		} else {
			d.round.finishDelivery(node, err)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if queue.requestCount--; queue.requestCount == maxRequestsInFlight-1 {
		s.requestFlush()
	}
}
