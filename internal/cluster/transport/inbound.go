package transport

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/acfl/acfl/internal/base/bufferpool"
)

const (
	// maxHandlerBytes limits the requests that are being handled, separately for
	// control and bulk methods. Excess requests are refused rather than delayed,
	// because a blocked read loop would also delay pings and cancellations.
	maxHandlerBytes = 2 * MaxBodyBytes
	// minHandlerBytes accounts for a handler's goroutine.
	minHandlerBytes = 16 << 10
	// maxInboundConnections includes connections that are not yet authenticated.
	maxInboundConnections = 4096
	acceptRetryInterval   = 50 * time.Millisecond
)

// An inbound connection carries another node's requests and their replies.
type inbound struct {
	*connection
	remote hello
	// lastPongTime belongs to the read loop.
	lastPongTime time.Time

	mutex   sync.Mutex
	running map[uint64]context.CancelFunc
}

func (t *Transport) acceptConnections(listener net.Listener) {
	slots := make(chan struct{}, maxInboundConnections)
	for {
		raw, err := listener.Accept()
		if err != nil {
			if t.ctx.Err() != nil {
				return
			}
			t.logRateLimited("accept of a peer connection failed", "error", err)
			time.Sleep(acceptRetryInterval)
			continue
		}
		select {
		case slots <- struct{}{}:
			t.goroutines.Go(func() {
				t.serveConnection(raw)
				<-slots
			})
		default:
			t.logRateLimited("too many peer connections", "limit", maxInboundConnections)
			_ = raw.Close()
		}
	}
}

func (t *Transport) serveConnection(raw net.Conn) {
	in := &inbound{connection: newConnection(t.ctx, t), running: map[uint64]context.CancelFunc{}}
	s := newSocket(in.ctx, raw, time.Now().Add(handshakeTicks*t.tickInterval))
	if err := in.acceptPeer(s); err != nil {
		if t.ctx.Err() == nil {
			t.logRateLimited("peer handshake failed", "remote_address", raw.RemoteAddr().String(), "error", err)
		}
		in.fail(err)
		return
	}
	if !in.remote.kind.carriesCalls() {
		if in.remote.kind == discoveryConnection {
			ctx, cancel := context.WithTimeout(in.ctx, handshakeTicks*t.tickInterval)
			defer cancel()
			reply, err := t.invokeHandler(ctx, in.remote.nodeID, discoveryMethod.Name, nil)
			_, _ = s.stream.Write(encodeReply(0, reply, err)) // The dialer reports a failure.
		}
		in.fail(nil)
		return
	}
	if p := t.getPeer(in.remote.nodeID); p != nil && in.remote.kind == controlConnection {
		p.retryNow()
	}
	s.onRead = in.reportProgress
	in.exchangeFrames(s, in.dispatchFrame)
}

// reportProgress sends an unrequested pong. Pings queue behind a large frame, so on a slow link
// the dialer would otherwise time out, close the connection and send the same frame again.
func (in *inbound) reportProgress() {
	if time.Since(in.lastPongTime) >= suspectTicks*in.transport.tickInterval {
		in.sendPong(0)
	}
}

func (in *inbound) sendPong(callID uint64) {
	in.lastPongTime = time.Now()
	in.tryEnqueueFrame(encodeFrame(kindPong, callID, ""))
}

func (in *inbound) dispatchFrame(received frame) error {
	switch received.kind {
	case kindPing:
		callID, err := in.transport.recordPing(in.remote.nodeID, received)
		in.sendPong(callID)
		return err
	case kindMessage:
		in.transport.deliverMessage(in.remote.nodeID, received.method, received.body)
	case kindCancel:
		in.cancelHandler(received.callID)
	case kindRequest:
		if p := in.transport.getPeer(in.remote.nodeID); p != nil {
			p.received.AddCount(len(received.body))
		}
		return in.startHandler(received)
	default:
		return fmt.Errorf("unexpected frame kind %d on an inbound connection", received.kind)
	}
	return nil
}

func (in *inbound) startHandler(request frame) error {
	budget := in.transport.controlHandlerBytes
	if in.remote.kind == bulkConnection {
		budget = in.transport.bulkHandlerBytes
	}
	weight := int64(max(len(request.body), minHandlerBytes))
	if !budget.TryAcquire(weight) {
		err := fmt.Errorf("requests in progress exceed the limit of %d bytes", maxHandlerBytes)
		bufferpool.Put(request.body)
		if !in.tryEnqueueFrame(encodeReply(request.callID, nil, err)) {
			return err // Closing the connection is the only remaining way to fail the call.
		}
		return nil
	}
	ctx, cancel := context.WithCancel(in.ctx)
	in.mutex.Lock()
	in.running[request.callID] = cancel
	in.mutex.Unlock()
	in.transport.goroutines.Go(func() {
		defer budget.Release(weight)
		defer in.cancelHandler(request.callID)
		reply, err := in.transport.invokeHandler(ctx, in.remote.nodeID, request.method, request.body)
		for ; err == nil && request.callID&largeReplyCallFlag != 0 && len(reply) > replyPartBytes; reply = reply[replyPartBytes:] {
			if ctx.Err() != nil || !in.enqueueFrame(ctx, shareBody(kindReplyPart, request.callID, reply[:replyPartBytes])) {
				return
			}
		}
		if err == nil && len(reply) >= minSharedBytes && len(reply) <= MaxBodyBytes {
			in.enqueueFrame(ctx, shareBody(kindReply, request.callID, reply))
		} else {
			in.enqueueFrame(ctx, queuedFrame{pooled: encodeReply(request.callID, reply, err)})
		}
	})
	return nil
}

func (in *inbound) cancelHandler(callID uint64) {
	in.mutex.Lock()
	cancel := in.running[callID]
	delete(in.running, callID)
	in.mutex.Unlock()
	if cancel != nil {
		cancel()
	}
}

func encodeReply(callID uint64, reply []byte, err error) []byte {
	if err == nil {
		err = checkBodySize(len(reply))
	}
	if err != nil {
		return encodeFrame(kindError, callID, "", []byte(err.Error()))
	}
	return encodeFrame(kindReply, callID, "", reply)
}
