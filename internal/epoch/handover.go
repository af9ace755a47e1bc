package epoch

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
)

// handoverTimeout is how long a node continues the work of a call that its leader has cancelled.
const handoverTimeout = 2 * time.Second

// callHandover lets a new leader take over a running call of the previous one, so that a transfer of the leadership discards no work.
// Any other request cancels the running call. That includes a repetition by the same leader, since that call may be stuck.
// It is safe for concurrent use.
type callHandover[Request, Reply proto.Message] struct {
	handle func(context.Context, Request) (Reply, error)

	// mutex guards the remaining fields, and those of last that are not immutable.
	mutex      sync.Mutex
	last       *sharedCall[Request, Reply]
	isClosed   bool
	goroutines sync.WaitGroup
}

type sharedCall[Request, Reply proto.Message] struct {
	request Request
	// ctx also ends when the work has returned.
	ctx    context.Context
	cancel context.CancelFunc
	// leader is the last one that has sent request. expiry is not nil while that leader does not wait.
	leader uint64
	expiry *time.Timer
	// reply and err are valid once done is closed.
	done  chan struct{}
	reply Reply
	err   error
}

// serveCall is the peer handler.
func (h *callHandover[Request, Reply]) serveCall(ctx context.Context, leader uint64, request Request) (reply Reply, _ error) {
	call := h.joinCall(leader, request)
	if call == nil {
		return reply, errors.New("the task is closed")
	}
	select {
	case <-call.done:
		return call.reply, call.err
	case <-ctx.Done():
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if call.leader == leader && call.expiry == nil {
			call.expiry = time.AfterFunc(handoverTimeout, call.cancel)
		}
		return reply, ctx.Err()
	}
}

// joinCall returns nil after close.
func (h *callHandover[Request, Reply]) joinCall(leader uint64, request Request) *sharedCall[Request, Reply] {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isClosed {
		return nil
	}
	if call := h.last; call != nil {
		isRunning := call.ctx.Err() == nil && (call.expiry == nil || call.expiry.Stop())
		if isRunning && call.leader != leader && proto.Equal(call.request, request) {
			call.leader, call.expiry = leader, nil
			return call
		}
		call.cancel()
	}
	call := &sharedCall[Request, Reply]{request: request, leader: leader, done: make(chan struct{})}
	call.ctx, call.cancel = context.WithCancel(context.Background())
	h.last = call
	h.goroutines.Go(func() {
		defer close(call.done)
		defer call.cancel()
		call.reply, call.err = h.handle(call.ctx, request)
	})
	return call
}

// close cancels the running calls, and waits for them.
func (h *callHandover[Request, Reply]) close() {
	h.mutex.Lock()
	if h.isClosed = true; h.last != nil {
		h.last.cancel()
	}
	h.mutex.Unlock()
	h.goroutines.Wait()
}
