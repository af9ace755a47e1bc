package transport

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/acfl/acfl/internal/base/bufferpool"
	"github.com/acfl/acfl/internal/base/syncutil"
)

// maxQueuedBytes limits the unsent frames of one connection. A larger frame is
// admitted when the queue is empty.
const maxQueuedBytes = 32 << 20

// A connection is the part common to both ends: a bounded queue of encoded
// frames, a goroutine that writes them in batches, and a read loop. Frames can
// be queued before the socket exists.
type connection struct {
	transport *Transport
	// ctx ends when the connection fails; its cause is the failure.
	ctx  context.Context
	fail context.CancelCauseFunc

	queueSpace *semaphore.Weighted
	hasFrames  chan struct{}
	queueMutex sync.Mutex
	queue      []queuedFrame
}

// queuedFrame is the concatenation of pooled, which the connection owns, and shared, which it only reads.
type queuedFrame struct{ pooled, shared []byte }

func (f queuedFrame) countBytes() int { return len(f.pooled) + len(f.shared) }

func newConnection(ctx context.Context, t *Transport) *connection {
	c := &connection{transport: t, queueSpace: semaphore.NewWeighted(maxQueuedBytes), hasFrames: make(chan struct{}, 1)}
	c.ctx, c.fail = context.WithCancelCause(ctx)
	return c
}

// bindToProcess fails the connection once remote is no longer the member.
func (c *connection) bindToProcess(remote *process) {
	stop := context.AfterFunc(remote.ctx, func() {
		c.fail(errors.New("another process answers at the peer's address, or the peer was removed"))
	})
	context.AfterFunc(c.ctx, func() { stop() })
}

func (f queuedFrame) computeWeight() int64 { return int64(min(f.countBytes(), maxQueuedBytes)) }

// tryEnqueueFrame queues encoded unless the queue is full or the connection failed.
func (c *connection) tryEnqueueFrame(encoded []byte) bool {
	return c.tryAppendToQueue(queuedFrame{pooled: encoded})
}

func (c *connection) tryAppendToQueue(queued queuedFrame) bool {
	if c.ctx.Err() != nil || !c.queueSpace.TryAcquire(queued.computeWeight()) {
		return false
	}
	c.appendToQueue(queued)
	return true
}

// enqueueFrame waits for queue space until ctx ends or the connection fails.
func (c *connection) enqueueFrame(ctx context.Context, queued queuedFrame) bool {
	if c.tryAppendToQueue(queued) {
		return true
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	if c.queueSpace.Acquire(ctx, queued.computeWeight()) != nil {
		return false
	}
	c.appendToQueue(queued)
	return true
}

func (c *connection) appendToQueue(queued queuedFrame) {
	c.queueMutex.Lock()
	c.queue = append(c.queue, queued)
	c.queueMutex.Unlock()
	syncutil.Notify(c.hasFrames)
}

// streamError is the failure of a connection that this node did not close itself.
type streamError struct{ error }

func (e streamError) Unwrap() error { return e.error }

// exchangeFrames passes each received frame to dispatch until the connection fails.
func (c *connection) exchangeFrames(s *socket, dispatch func(frame) error) {
	var writer sync.WaitGroup
	writer.Go(func() { c.fail(streamError{c.writeFrames(s)}) })
	reader := frameReader{source: s.stream}
	for c.ctx.Err() == nil {
		received, err := reader.readFrame()
		if err == nil {
			c.transport.metrics.receivedBytes.Add(float64(frameHeaderBytes + len(received.method) + len(received.body)))
			err = dispatch(received)
		}
		if err != nil {
			c.fail(streamError{err})
		}
	}
	writer.Wait()
}

// writeFrames flushes once for all the frames that were queued during the
// previous write, so batches grow with load and an idle connection adds no delay.
func (c *connection) writeFrames(s *socket) error {
	var batch []queuedFrame
	for {
		select {
		case <-c.hasFrames:
		case <-c.ctx.Done():
			return c.ctx.Err()
		}
		c.queueMutex.Lock()
		batch, c.queue = c.queue, batch[:0]
		c.queueMutex.Unlock()
		for index, queued := range batch {
			if err := c.writeFrame(s, queued); err != nil {
				return err
			}
			c.transport.metrics.sentBytes.Add(float64(queued.countBytes()))
			c.queueSpace.Release(queued.computeWeight())
			bufferpool.Put(queued.pooled)
			batch[index] = queuedFrame{}
		}
		if err := s.flushWrites(); err != nil {
			return err
		}
	}
}
