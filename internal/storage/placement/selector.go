// Package placement decides which nodes to ask for storing or fetching a record,
// and when a slow one is hedged. The payload and blob stores share it.
package placement

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/acfl/acfl/internal/cluster/transport"
)

const (
	// The hedge delay is a multiple of the median latency, so a minority of slow
	// nodes is hedged early, while a slowdown of all nodes adds no further load.
	hedgeMultiplier = 4
	minHedgeDelay   = 20 * time.Millisecond
	maxHedgeDelay   = 2 * time.Second
	// medianStep is the relative change of the median estimate for each sample.
	medianStep = 1.0 / 16
	// penaltyDuration is how long a slow or failing node is ranked after the others.
	penaltyDuration = 2 * time.Second
	// A successful call ends an unhealthy node's penalty within recoveryMultiplier
	// times its latency: soon after a brief stall, but not while a disk stays slow.
	recoveryMultiplier = 4
)

// Selector tracks the responsiveness of nodes for one method. It is safe for concurrent use.
type Selector struct {
	// GetBusyNode, if set before the first call, returns a node to ask only after the other healthy ones, or 0.
	GetBusyNode func() uint64

	transport *transport.Transport
	nodeID    uint64
	method    transport.Method

	mutex         sync.Mutex
	rotation      int
	medianLatency time.Duration
	penalties     map[uint64]penalty
}

// A penalty holds the times until which a node counts as slow and as unhealthy.
type penalty struct {
	slowEnd, unhealthyEnd time.Time
	// latency is the evidence for unhealthyEnd, and counts only while it exceeds the
	// hedge delay. Avoiding a node adds load to the others; if that or an overload
	// makes them about as slow, the node is used again.
	latency   time.Duration
	isLagging bool
}

// Ranking orders nodes by preference: this node, the other responsive ones in a
// rotation that spreads load evenly, then the slow, busy, unhealthy and unreachable ones.
type Ranking struct {
	Nodes []uint64
	// The first HealthyCount nodes are responsive, slow or busy, and the first ReachableCount are reachable.
	HealthyCount, ReachableCount int
	// LaggingCount of the slow nodes have answered no call in time since they were marked.
	LaggingCount int
}

// NewSelector returns a Selector for the calls of method from the node nodeID.
func NewSelector(t *transport.Transport, nodeID uint64, method transport.Method) *Selector {
	return &Selector{
		transport: t, nodeID: nodeID, method: method, medianLatency: minHedgeDelay / hedgeMultiplier, penalties: map[uint64]penalty{},
	}
}

// RankNodes returns the order in which to ask nodes.
func (s *Selector) RankNodes(nodes []uint64) Ranking {
	responsive := make([]uint64, 0, len(nodes))
	var local, slow, busy, unhealthy, unreachable []uint64
	var busyNode uint64
	laggingCount := 0
	if s.GetBusyNode != nil {
		busyNode = s.GetBusyNode()
	}
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, node := range nodes {
		switch {
		case !s.transport.IsReachable(node):
			unreachable = append(unreachable, node)
		case now.Before(s.penalties[node].unhealthyEnd) && s.penalties[node].latency > s.medianLatency*hedgeMultiplier:
			unhealthy = append(unhealthy, node)
		case node == busyNode && node != s.nodeID:
			busy = append(busy, node)
		case now.Before(s.penalties[node].slowEnd):
			slow = append(slow, node)
			if s.penalties[node].isLagging {
				laggingCount++
			}
		case node == s.nodeID:
			local = append(local, node)
		default:
			responsive = append(responsive, node)
		}
	}
	slices.SortStableFunc(slow, func(a, b uint64) int { return s.penalties[a].slowEnd.Compare(s.penalties[b].slowEnd) })
	s.rotation++
	start := s.rotation % max(len(responsive), 1)
	return Ranking{
		Nodes:          slices.Concat(local, responsive[start:], responsive[:start], slow, busy, unhealthy, unreachable),
		HealthyCount:   len(nodes) - len(unreachable) - len(unhealthy),
		ReachableCount: len(nodes) - len(unreachable),
		LaggingCount:   laggingCount,
	}
}

// MarkSlow ranks node after the responsive nodes for penaltyDuration.
func (s *Selector) MarkSlow(node uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	updated := s.penalties[node]
	updated.slowEnd, updated.isLagging = time.Now().Add(penaltyDuration), true
	s.penalties[node] = updated
}

// MarkUnhealthy ranks node, which has not answered within latency, after the
// slow nodes for at most penaltyDuration.
func (s *Selector) MarkUnhealthy(node uint64, latency time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.penalties[node] = penalty{unhealthyEnd: time.Now().Add(penaltyDuration), latency: latency}
}

// GetHedgeDelay returns the time after which a call counts as slow.
func (s *Selector) GetHedgeDelay() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.medianLatency * hedgeMultiplier
}

func (s *Selector) observeSuccess(node uint64, latency time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	updated := s.penalties[node]
	updated.latency = latency
	if updated.isLagging = updated.isLagging && latency > s.medianLatency*hedgeMultiplier; updated.isLagging {
		updated.slowEnd = time.Now().Add(penaltyDuration)
	}
	if end := time.Now().Add(recoveryMultiplier * latency); end.Before(updated.unhealthyEnd) {
		updated.unhealthyEnd = end
	}
	s.penalties[node] = updated
	if node == s.nodeID {
		return
	}
	step := time.Duration(float64(s.medianLatency) * medianStep)
	if latency < s.medianLatency {
		step = -step
	}
	s.medianLatency = min(max(s.medianLatency+step, minHedgeDelay/hedgeMultiplier), maxHedgeDelay/hedgeMultiplier)
}

// Call calls the selector's method on node, and learns from the outcome.
func (s *Selector) Call(ctx context.Context, node uint64, parts ...[]byte) ([]byte, error) {
	start := time.Now()
	reply, err := s.transport.Call(ctx, node, s.method, parts...)
	if err != nil && ctx.Err() == nil {
		s.MarkUnhealthy(node, math.MaxInt64)
	} else if err == nil {
		s.observeSuccess(node, time.Since(start))
	}
	return reply, err
}

// ErrExhausted is wrapped by the error of GatherReplies when too few nodes gave a useful reply.
var ErrExhausted = errors.New("no further node to ask")

// GatherReplies calls the first of the ranked nodes with the request parts, and passes
// the replies to consume, one at a time. It keeps one call in flight,
// then as many as consume last returned, and succeeds when that is zero. A call
// that is slow stays in flight, but the next node is asked as well.
func (s *Selector) GatherReplies(
	ctx context.Context, ranked []uint64, consume func(reply []byte) (neededCount int), parts ...[]byte,
) error {
	type outcome struct {
		node  uint64
		reply []byte
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, len(ranked))
	hedgeDelay := s.GetHedgeDelay()
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	var pending []uint64 // The calls in flight that were not hedged yet.
	failure := ErrExhausted
	for neededCount, pendingCount := 1, 0; neededCount > 0; {
		for ; len(pending) < neededCount && len(ranked) > 0; ranked = ranked[1:] {
			node := ranked[0]
			pending = append(pending, node)
			pendingCount++
			timer.Reset(hedgeDelay)
			go func() {
				reply, err := s.Call(ctx, node, parts...)
				outcomes <- outcome{node, reply, err}
			}()
		}
		if pendingCount == 0 {
			return failure
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-timer.C:
			for _, node := range pending {
				s.MarkSlow(node)
			}
			pending = pending[:0]
			hedgeDelay = min(2*hedgeDelay, maxHedgeDelay)
		case result := <-outcomes:
			pendingCount--
			pending = slices.DeleteFunc(pending, func(node uint64) bool { return node == result.node })
			if result.err == nil {
				neededCount = consume(result.reply)
			} else if err := ctx.Err(); err != nil {
				return err
			} else {
				failure = fmt.Errorf("%w; last error: %w", ErrExhausted, result.err)
			}
		}
	}
	return nil
}
