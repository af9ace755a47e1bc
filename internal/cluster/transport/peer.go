package transport

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
)

const (
	// bulkLaneCount connections share a peer's bulk traffic, because one TCP
	// connection through a tunnel carries only about 60 MB/s.
	bulkLaneCount       = 4
	controlLane         = 0
	firstBulkLane       = 1
	firstBackgroundLane = firstBulkLane + bulkLaneCount
	laneCount           = firstBackgroundLane + bulkLaneCount
	// laneSpillBytes is the load above which calls use the next lane. Filling
	// lanes in order coalesces more frames, and an idle cluster opens one only.
	laneSpillBytes = 512 << 10

	// Silence is counted in ticks, not in elapsed time: a ticker drops ticks while
	// this process is paused or starved, so a local stall does not count against peers.
	ticksPerElectionTimeout = 6
	// The control lane is pinged less often while any lane has replies in each tick.
	idlePingTicks, busyPingTicks = 2, 4
	// After suspectTicks every lane is pinged, so that a retransmission timeout
	// on one connection does not make the peer unreachable.
	suspectTicks     = 3
	unreachableTicks = 10
	keepaliveTicks   = 20
	// A connection that is silent while others answer is replaced. The limit is higher
	// for a bulk connection, which is pinged less often and whose calls are costly to repeat.
	hungControlTicks = unreachableTicks
	hungBulkTicks    = 2 * keepaliveTicks
)

type peerState int

const (
	// peerConnecting is not reachable yet, but calls wait for the dial's outcome.
	peerConnecting peerState = iota
	peerUp
	peerDown
)

// A peer holds the outbound connections to one node and detects its failure.
// Only bytes received on outbound connections count as evidence of liveness,
// since they prove that both directions work.
type peer struct {
	transport *Transport
	id        uint64
	address   string
	ctx       context.Context
	remove    context.CancelFunc

	silentTicks atomic.Int32
	redial      chan struct{}
	// requestsPerSecond is from the peer's latest ping.
	requestsPerSecond atomic.Uint64
	latency           latencyMeter
	// received measures the requests and replies of the peer.
	received RateMeter

	mutex sync.Mutex
	state peerState
	lanes [laneCount]*outbound
	// process is nil until a dial succeeds.
	process *process
	// failure is the latest cause of peerDown. releaseMismatch explains it better: an old release closes a dialer's
	// connection without a hello.
	failure, releaseMismatch error
}

func (t *Transport) newPeer(id uint64, address string) *peer {
	p := &peer{transport: t, id: id, address: address, redial: make(chan struct{}, 1)}
	p.ctx, p.remove = context.WithCancel(t.ctx)
	return p
}

// monitorLiveness keeps the control lane connected and pings it until the peer is removed.
func (p *peer) monitorLiveness() {
	interval := p.transport.tickInterval
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	redial := p.redial
	for tickCount := 0; ; {
		p.mutex.Lock()
		p.openLane(controlLane)
		p.mutex.Unlock()
		select {
		case <-p.ctx.Done():
			return
		case <-redial:
			redial = nil // At most one early dial for each tick.
		case dueTime := <-ticker.C:
			p.transport.wakeUps.recordWakeUp(dueTime)
			// A timer wakes this goroutine ahead of the run queue, in which readers with
			// replies may be waiting. Yielding makes it wait, and miss ticks, as they do.
			runtime.Gosched()
			redial = p.redial
			tickCount++
			// All nodes tick and ping at the same times of the wall clock, so that the messages share their wake-ups.
			// The next tick is at least half an interval away.
			delay := interval/2 + ComputeFlushDelay(interval, -interval/2)
			ticker.Reset(delay)
			p.checkLiveness(tickCount%keepaliveTicks == 0, time.Now().Add(delay+interval/2).UnixNano()/int64(interval))
		}
	}
}

// checkLiveness takes the number of the tick on the wall clock.
func (p *peer) checkLiveness(keepalive bool, tickNumber int64) {
	silentTicks := p.silentTicks.Add(1)
	if silentTicks == unreachableTicks && !p.hasState(peerDown) {
		p.markDown(fmt.Errorf("no reply for %v", unreachableTicks*p.transport.tickInterval))
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isControlPingDue := tickNumber%busyPingTicks == 0 || tickNumber%idlePingTicks == 0 && silentTicks > 1 || p.transport.isProbing()
	for index, lane := range p.lanes {
		if lane != nil && lane.isEstablished.Load() {
			isControl := index == controlLane
			p.checkLane(lane, isControl, keepalive || silentTicks >= suspectTicks || isControl && isControlPingDue)
		}
	}
}

// checkLane closes lane if it is hung, so that its next use dials again, and else pings it when that is due.
func (p *peer) checkLane(lane *outbound, isControl, isPingDue bool) {
	switch silentTicks := lane.silentTicks.Add(1); {
	case silentTicks >= hungBulkTicks || isControl && silentTicks >= hungControlTicks:
		err := fmt.Errorf("no reply on the connection for %v", time.Duration(silentTicks)*p.transport.tickInterval)
		p.transport.logRateLimited("replacing a hung peer connection", "peer", p.id, "is_control", isControl, "error", err)
		lane.fail(err)
	case isPingDue || isControl && silentTicks > busyPingTicks:
		lane.tryEnqueueFrame(p.transport.encodePing(isControl))
	}
}

// openLane returns the lane's connection, and dials if it has none. It returns
// nil once the peer is removed. The caller holds mutex.
func (p *peer) openLane(index int) *outbound {
	if lane := p.lanes[index]; lane != nil && lane.ctx.Err() == nil {
		return lane
	}
	lane := &outbound{connection: newConnection(p.ctx, p.transport), peer: p, pending: map[uint64]*pendingCall{}}
	kind := bulkConnection
	if index == controlLane {
		kind = controlConnection
	}
	if p.ctx.Err() != nil || !p.transport.startGoroutine(func() { lane.runConnection(kind) }) {
		return nil
	}
	p.lanes[index] = lane
	return lane
}

// selectLane returns the connection for a frame, or nil if the peer is down.
// Frames that are ordered always use the same lane.
func (p *peer) selectLane(m Method, ordered bool) *outbound {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.state == peerDown:
		return nil
	case m.Background:
		// A small call must not wait behind a paced one.
		return p.selectLaneByLoad(firstBackgroundLane, minCallLoadBytes)
	case !m.Bulk:
		return p.openLane(controlLane)
	case ordered:
		return p.openLane(firstBulkLane)
	}
	return p.selectLaneByLoad(firstBulkLane, laneSpillBytes)
}

// selectLaneByLoad returns the first of bulkLaneCount lanes whose load is below
// spillBytes, or else the least loaded one. The caller holds mutex.
func (p *peer) selectLaneByLoad(firstLane int, spillBytes int64) *outbound {
	var leastLoaded *outbound
	for index := firstLane; index < firstLane+bulkLaneCount; index++ {
		lane := p.openLane(index)
		if lane == nil || lane.loadBytes.Load() < spillBytes {
			return lane
		}
		if leastLoaded == nil || lane.loadBytes.Load() < leastLoaded.loadBytes.Load() {
			leastLoaded = lane
		}
	}
	return leastLoaded
}

func (p *peer) hasState(state peerState) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.state == state
}

// markUp records the completed handshake of the control lane.
func (p *peer) markUp(lane *outbound) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if lane.ctx.Err() != nil {
		return
	}
	p.silentTicks.Store(0)
	if p.state != peerUp {
		p.state = peerUp
		p.transport.options.Logger.Info("peer is reachable", "peer", p.id)
	}
}

// markDown fails the pending calls and closes the connections, whose
// retransmission backoff would otherwise outlast a partition.
func (p *peer) markDown(cause error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.failure = cause; p.state == peerDown {
		return
	}
	if p.state == peerUp {
		p.transport.metrics.peerFailures.Inc()
	}
	p.state = peerDown
	p.transport.options.Logger.Warn("peer is unreachable", "peer", p.id, "address", p.address, "error", cause)
	p.closeLanes(cause)
}

// recordReleaseMismatch does nothing if p is nil.
func (p *peer) recordReleaseMismatch(cause error) {
	if p != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.releaseMismatch = cause
	}
}

// CheckReachable returns nil if IsReachable(to), and otherwise an error that wraps ErrUnreachable and names the latest cause.
func (t *Transport) CheckReachable(to uint64) error {
	if t.IsReachable(to) {
		return nil
	}
	return t.describeFailure(to)
}

func (t *Transport) describeFailure(to uint64) error {
	if p := t.getPeer(to); p != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		// The cause is not wrapped: it may be a context error that is not the caller's.
		if cause := cmp.Or(p.releaseMismatch, p.failure); cause != nil {
			return fmt.Errorf("%w: %s", ErrUnreachable, cause.Error())
		}
	}
	return ErrUnreachable
}

// closeLanes requires mutex.
func (p *peer) closeLanes(cause error) {
	for _, lane := range p.lanes {
		if lane != nil {
			lane.fail(cause)
		}
	}
}

// retryNow handles a connection from a peer that is considered down. Replies to
// a restarted node's first messages are then queued instead of dropped.
func (p *peer) retryNow() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.state == peerDown {
		p.state = peerConnecting
		p.silentTicks.Store(0)
		syncutil.Notify(p.redial)
	}
}
