package consensus

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
)

const (
	// A paced node flushes once per flushIntervalPerPeer times its peer count, up to maxFlushInterval.
	// An idle one has flushBurst flushes without delay.
	flushIntervalPerPeer = 350 * time.Microsecond
	maxFlushInterval     = 7 * time.Millisecond
	flushBurst           = 16
	// Each of the leader's flushes costs every node an fsync. Under heavy
	// load that delays requests more than a longer interval does.
	heavyLoadIntervalFactor = 2

	// A node is lightly loaded below lightRequestRate proposals and read batches a second, averaged over about
	// requestMeterBurst requests. The leader answers each of those separately, so all its peers share lightClusterRequestRate.
	lightRequestRate        = 300
	lightClusterRequestRate = 3300
	requestMeterBurst       = 64

	// maxAwaitedIndexes bounds expressPeer.awaitedIndexes.
	maxAwaitedIndexes = 64
)

// outbox collects outgoing messages until a flush sends one envelope to each node.
//
// The leader's flushes are paced, because each one costs a packet to and from
// every peer. A request would wait for a flush at each of its four hops, so a
// lightly loaded follower is exempt: it sends at once, and the leader answers
// it at once. Under heavy load every hop is paced. See journal/raft-loop.md.
type outbox struct {
	*core
	fences       *fenceTable
	queues       map[uint64][]*raftpb.Message // by the destination's Raft ID
	limiter      *rate.Limiter
	timer        *time.Timer
	isScheduled  bool
	requestMeter *rate.Limiter // each request takes a token, unless a lightly loaded follower sent it

	expressPeers map[uint64]*expressPeer // on the leader, by Raft ID
	// urgent lists the express peers whose queue holds an answer.
	urgent []uint64
}

// expressPeer is a follower that was lightly loaded at its latest request.
type expressPeer struct {
	hasUnappendedEntries bool
	// awaitedIndexes are the ascending log indexes whose commit it waits for.
	awaitedIndexes []uint64
}

func newOutbox(c *core, fences *fenceTable) *outbox {
	return &outbox{
		core:         c,
		fences:       fences,
		queues:       map[uint64][]*raftpb.Message{},
		limiter:      rate.NewLimiter(rate.Inf, flushBurst),
		timer:        time.NewTimer(math.MaxInt64),
		requestMeter: rate.NewLimiter(lightRequestRate, requestMeterBurst),
		expressPeers: map[uint64]*expressPeer{},
	}
}

func (o *outbox) setPeerCount(peerCount int) {
	o.limiter.SetLimit(rate.Every(min(time.Duration(peerCount)*flushIntervalPerPeer, maxFlushInterval)))
	o.requestMeter.SetLimit(rate.Limit(min(lightRequestRate, lightClusterRequestRate/max(peerCount, 1))))
}

func (o *outbox) isLightlyLoaded() bool { return o.requestMeter.Tokens() >= requestMeterBurst/2 }

// reserveFlush returns the time until the next flush.
func (o *outbox) reserveFlush() time.Duration {
	switch {
	case !o.isLightlyLoaded():
		return o.limiter.ReserveN(time.Now(), heavyLoadIntervalFactor).Delay()
	case o.isLeader():
		return o.limiter.Reserve().Delay()
	default:
		return 0
	}
}

// noteRequest records a follower's MsgProp or MsgReadIndex on the leader.
func (o *outbox) noteRequest(message *raftpb.Message, isLightlyLoaded bool) {
	if !isLightlyLoaded {
		o.requestMeter.Allow() // Clients avoid the leader, so its own requests understate its load.
		delete(o.expressPeers, message.GetFrom())
		return
	}
	peer := o.expressPeers[message.GetFrom()]
	if peer == nil {
		peer = &expressPeer{}
		o.expressPeers[message.GetFrom()] = peer
	}
	peer.hasUnappendedEntries = peer.hasUnappendedEntries || message.GetType() == raftpb.MsgProp
}

// noteAppend records that the forwarded entries so far are in the log, through lastIndex.
func (o *outbox) noteAppend(lastIndex uint64) {
	for _, peer := range o.expressPeers {
		if peer.hasUnappendedEntries && len(peer.awaitedIndexes) < maxAwaitedIndexes {
			peer.hasUnappendedEntries, peer.awaitedIndexes = false, append(peer.awaitedIndexes, lastIndex)
		}
	}
}

// addMessage queues message, and drops the queued ones that it makes redundant.
func (o *outbox) addMessage(message *raftpb.Message) {
	raftID := message.GetTo()
	queue := slices.DeleteFunc(o.queues[raftID], func(older *raftpb.Message) bool { return isSuperseded(older, message) })
	o.queues[raftID] = append(queue, message)
	if peer := o.expressPeers[raftID]; peer != nil {
		committedCount, _ := slices.BinarySearch(peer.awaitedIndexes, message.GetCommit()+1)
		peer.awaitedIndexes = peer.awaitedIndexes[committedCount:]
		if committedCount > 0 || message.GetType() == raftpb.MsgReadIndexResp {
			o.urgent = append(o.urgent, raftID)
		}
	}
}

func isSuperseded(older, newer *raftpb.Message) bool {
	if older.GetType() != newer.GetType() {
		return false
	}
	switch older.GetType() {
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		// The read acknowledgment in Context is cumulative.
		return true
	case raftpb.MsgApp:
		return len(older.Entries) == 0
	case raftpb.MsgAppResp:
		return !older.GetReject() && !newer.GetReject() && older.GetIndex() <= newer.GetIndex()
	default:
		return false
	}
}

// sendUrgent sends the answers that may not wait for a flush.
func (o *outbox) sendUrgent() {
	for _, raftID := range o.urgent {
		o.sendQueue(raftID)
	}
	o.urgent = o.urgent[:0]
}

func (o *outbox) sendAll() {
	for raftID := range o.queues {
		o.sendQueue(raftID)
	}
}

func (o *outbox) sendQueue(raftID uint64) {
	messages := o.queues[raftID]
	if len(messages) == 0 {
		return
	}
	delete(o.queues, raftID)
	envelope := &wire.Envelope{IncarnationNumber: o.incarnation.Number, IsLightlyLoaded: o.isLightlyLoaded(), AppliedIndex: o.applied.Position.GetIndex()}
	if slices.ContainsFunc(messages, isCountedInQuorum) {
		envelope.Fences = o.fences.listFences()
	}
	data, err := encodeEnvelope(envelope, messages)
	if err != nil || !o.options.Transport.Send(extractNodeID(raftID), raftMethod, data) {
		o.raft.ReportUnreachable(raftID)
		return
	}
	o.metrics.sentEnvelopes.Inc()
	o.metrics.sentMessages.Add(float64(len(messages)))
}

func isCountedInQuorum(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp || message.GetType() == raftpb.MsgVoteResp
}

func encodeEnvelope(envelope *wire.Envelope, messages []*raftpb.Message) (data []byte, err error) {
	envelope.Messages = make([][]byte, len(messages))
	for index, message := range messages {
		if envelope.Messages[index], err = proto.Marshal(message); err != nil {
			return nil, err
		}
	}
	return proto.Marshal(envelope)
}
