package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
)

// minCallLoadBytes is the load attributed to a small request, whose reply may be large.
const minCallLoadBytes = 64 << 10

// An outbound connection carries this node's requests and their replies.
type outbound struct {
	*connection
	peer *peer
	// loadBytes estimates the bytes of the calls in flight.
	loadBytes atomic.Int64
	// isEstablished is true from the handshake to the failure. Only then does silentTicks count.
	isEstablished atomic.Bool
	silentTicks   atomic.Int32

	mutex      sync.Mutex
	lastCallID uint64
	pending    map[uint64]*pendingCall
}

type pendingCall struct {
	lastFrame chan frame
	// replyParts belongs to the read loop until it has sent to lastFrame.
	replyParts [][]byte
}

// runConnection dials the peer and reads replies until the connection fails.
func (o *outbound) runConnection(kind connectionKind) {
	s, remote, err := o.peer.dialProcess(o.ctx, kind)
	if err != nil {
		if kind == controlConnection && o.ctx.Err() == nil {
			o.peer.markDown(err)
		}
		o.fail(err)
		return
	}
	o.bindToProcess(remote)
	s.onRead = func() {
		o.silentTicks.Store(0)
		o.peer.silentTicks.Store(0)
	}
	o.isEstablished.Store(true)
	defer o.isEstablished.Store(false)
	if kind == controlConnection {
		o.peer.markUp(o)
	}
	handshakeTime := time.Now()
	o.exchangeFrames(s, o.dispatchFrame)
	if errors.As(context.Cause(o.ctx), new(streamError)) {
		o.transport.metrics.resets.recordReset(o.peer.id, handshakeTime)
	}
	syncutil.Notify(o.peer.redial)
}

func (o *outbound) dispatchFrame(received frame) error {
	o.peer.received.AddCount(len(received.body))
	switch received.kind {
	case kindPong:
		o.peer.recordPong(received.callID)
	case kindReply, kindError:
		if call := o.removeCall(received.callID); call != nil {
			call.lastFrame <- received
		}
	case kindReplyPart:
		o.mutex.Lock()
		defer o.mutex.Unlock()
		if call := o.pending[received.callID]; call != nil {
			call.replyParts = append(call.replyParts, received.body)
		}
	default:
		return fmt.Errorf("unexpected frame kind %d on an outbound connection", received.kind)
	}
	return nil
}

func (o *outbound) addCall(call *pendingCall, m Method) uint64 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.lastCallID++
	callID := o.lastCallID
	if m.Background {
		callID |= backgroundCallFlag
	}
	if m.HasLargeReply {
		callID |= largeReplyCallFlag
	}
	o.pending[callID] = call
	return callID
}

func (o *outbound) removeCall(callID uint64) *pendingCall {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	call := o.pending[callID]
	delete(o.pending, callID)
	return call
}

func (o *outbound) callMethod(ctx context.Context, m Method, parts [][]byte) ([]byte, error) {
	load := int64(max(SumLengths(parts), minCallLoadBytes))
	o.loadBytes.Add(load)
	defer o.loadBytes.Add(-load)

	if m.Bulk {
		o.transport.pacer.recordForegroundCall()
		o.transport.load.AddCount(SumLengths(parts))
	}
	call := &pendingCall{lastFrame: make(chan frame, 1)}
	callID := o.addCall(call, m)
	if o.enqueueFrame(ctx, queuedFrame{pooled: encodeFrame(kindRequest, callID, m.Name, parts...)}) {
		select {
		case reply := <-call.lastFrame:
			if reply.kind == kindError {
				return nil, &RemoteError{NodeID: o.peer.id, Method: m.Name, Message: string(reply.body)}
			}
			if len(call.replyParts) > 0 {
				return bytes.Join(append(call.replyParts, reply.body), nil), nil
			}
			return reply.body, nil
		case <-ctx.Done():
			o.tryEnqueueFrame(encodeFrame(kindCancel, callID, ""))
		case <-o.ctx.Done():
		}
	}
	o.removeCall(callID)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	// The cause is not wrapped: it may be a context error that is not the caller's.
	return nil, fmt.Errorf("call %s on node %d: %w: %s", m.Name, o.peer.id, ErrUnreachable, context.Cause(o.ctx).Error())
}
