package consensus

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/consensus/wire"
)

const (
	// maxSentReadBatches bounds the batches that wait for the leader or for the
	// applier. Later readers share the one open batch.
	maxSentReadBatches = 256

	// A ReadIndex context carries the incarnation's nonce, so that a late reply
	// to an earlier incarnation cannot satisfy this one.
	//
	//	+-----------+--------------+
	//	| nonce (8) | sequence (8) |
	//	+-----------+--------------+
	readContextBytes = 16
)

// readBatch is a set of readers that share one ReadIndex request.
type readBatch struct {
	sequence uint64 // of the first request that was sent after its last reader joined
	index    uint64 // 0 until the leader answers
	term     uint64 // of the leader that answered, and so of the entry at index
	done     chan struct{}
}

// readQueue batches linearizable reads.
type readQueue struct {
	*core
	leadership *leadership
	wake       chan struct{} // notifies the loop of a new open batch

	openMutex sync.Mutex
	// open is the only batch that readers may join: a request that is already
	// sent may predate a write that the reader must see.
	open *readBatch

	// The remaining fields belong to the loop.
	sent         []*readBatch
	answerTerm   uint64 // of the latest MsgReadIndexResp
	needsRequest bool
	// forwarded has each follower's latest MsgReadIndex since the last flush, by Raft ID. Its answer covers the earlier ones.
	forwarded    map[uint64]*raftpb.Message
	lastSequence uint64
	lastSentAt   time.Time
}

// WaitForRead returns once the local state includes every command that was
// committed before the call.
func (r *Replica) WaitForRead(ctx context.Context) error {
	s, err := r.getSession()
	if err != nil {
		return err
	}
	r.options.Transport.BeginRequest(0)
	defer r.options.Transport.EndRequest()
	return s.waitForSignal(ctx, s.reads.joinBatch().done)
}

func (q *readQueue) joinBatch() *readBatch {
	q.openMutex.Lock()
	defer q.openMutex.Unlock()
	if q.open == nil {
		q.open = &readBatch{done: make(chan struct{})}
		syncutil.Notify(q.wake)
	}
	return q.open
}

// flushReads passes the forwarded requests to Raft, and sends one of its own, which covers every batch so far.
func (q *readQueue) flushReads() {
	// A follower would forward a request under its sender's ID, past that sender's fence.
	if q.isLeader() && !q.leadership.mustPostponeReads() {
		for _, message := range q.forwarded {
			q.stepMessage(message)
		}
	}
	clear(q.forwarded)
	if !q.needsRequest || q.leadership.mustPostponeReads() {
		return
	}
	q.needsRequest, q.lastSentAt = false, time.Now()
	q.lastSequence++
	q.openMutex.Lock()
	if q.open != nil && len(q.sent) < maxSentReadBatches {
		q.open.sequence = q.lastSequence
		q.sent, q.open = append(q.sent, q.open), nil
	}
	q.openMutex.Unlock()
	q.raft.ReadIndex(formatReadContext(q.incarnation.Nonce, q.lastSequence))
}

func formatReadContext(nonce, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, readContextBytes), nonce), sequence)
}

// resolveReads gives the leader's answer to its request's batch and to all earlier ones.
func (q *readQueue) resolveReads(state raft.ReadState) {
	if len(state.RequestCtx) != readContextBytes || binary.BigEndian.Uint64(state.RequestCtx) != q.incarnation.Nonce {
		return
	}
	sequence := binary.BigEndian.Uint64(state.RequestCtx[8:])
	for _, batch := range q.sent {
		if batch.index == 0 && batch.sequence <= sequence {
			batch.index, batch.term = state.Index, q.answerTerm
		}
	}
}

// retryIfSentBefore asks for a new request if readers may lack one: the last
// was sent at or before deadline, or the open batch was held back.
func (q *readQueue) retryIfSentBefore(deadline time.Time) {
	isUnanswered := slices.ContainsFunc(q.sent, func(batch *readBatch) bool { return batch.index == 0 })
	q.openMutex.Lock()
	defer q.openMutex.Unlock()
	q.needsRequest = q.needsRequest || q.open != nil || (isUnanswered && !q.lastSentAt.After(deadline))
}

// releaseThrough also compares terms: a replica with a conflicting history has another entry at the read index.
func (q *readQueue) releaseThrough(applied *wire.Position) {
	for len(q.sent) > 0 && q.sent[0].index != 0 && q.sent[0].index <= applied.GetIndex() && q.sent[0].term <= applied.GetTerm() {
		close(q.sent[0].done)
		q.sent = q.sent[1:]
	}
}
