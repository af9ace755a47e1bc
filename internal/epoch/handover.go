package epoch

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
)

// handoverTimeout is how long a node continues the work of a call that its leader has cancelled.
const handoverTimeout = 2 * time.Second

// callHandover lets a new leader take over a running call of the previous one, so that a transfer of the leadership discards no work.
// Any other request cancels the running call. That includes a repetition by the same leader, since that call may be stuck.
// The zero value is valid, and is safe for concurrent use.
type callHandover[Request, Reply proto.Message] struct {
	mutex   sync.Mutex
	running *sharedCall[Request, Reply]
}

type sharedCall[Request, Reply proto.Message] struct {
	request Request
	cancel  context.CancelFunc
	// leader is the last one that has sent request. callHandover.mutex guards it.
	leader uint64
	// reply and err are valid once done is closed.
	done  chan struct{}
	reply Reply
	err   error
}

// wrapHandler returns a handler that calls handle at most until lifetime ends.
func (h *callHandover[Request, Reply]) wrapHandler(
	lifetime context.Context, handle func(context.Context, uint64, Request) (Reply, error),
) func(context.Context, uint64, Request) (Reply, error) {
	return func(ctx context.Context, leader uint64, request Request) (Reply, error) {
		workContext, cancel := context.WithCancel(lifetime)
		defer cancel()
		call, isNew := h.joinCall(leader, request, cancel)
		defer context.AfterFunc(ctx, func() { h.abandonCall(call, leader) })()
		if isNew {
			call.reply, call.err = handle(workContext, leader, request)
			h.finishCall(call)
		}
		<-call.done
		return call.reply, call.err
	}
}

func (h *callHandover[Request, Reply]) joinCall(
	leader uint64, request Request, cancel context.CancelFunc,
) (_ *sharedCall[Request, Reply], isNew bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if call := h.running; call != nil {
		if call.leader != leader && proto.Equal(call.request, request) {
			call.leader = leader
			return call, false
		}
		call.cancel()
	}
	h.running = &sharedCall[Request, Reply]{request: request, cancel: cancel, leader: leader, done: make(chan struct{})}
	return h.running, true
}

// abandonCall cancels call after handoverTimeout, unless a leader other than that one has taken it over.
func (h *callHandover[Request, Reply]) abandonCall(call *sharedCall[Request, Reply], leader uint64) {
	select {
	case <-call.done:
	case <-time.After(handoverTimeout):
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if call.leader == leader && h.running == call {
			h.running = nil
			call.cancel()
		}
	}
}

func (h *callHandover[Request, Reply]) finishCall(call *sharedCall[Request, Reply]) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if close(call.done); h.running == call {
		h.running = nil
	}
}
