package consensus

import (
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/consensus/wire"
)

const (
	maxInboxEnvelopes = 1024
	// maxQueuedAppendJobs bounds the work behind a stalled disk. Further
	// MsgApp are dropped, and the leader sends them again.
	maxQueuedAppendJobs = 1024

	// Under load a node flushes once per flushIntervalPerPeer times its peer
	// count, so a leader sends at most 2,500 envelopes a second whatever the
	// load. An idle node has flushBurst flushes without delay.
	flushIntervalPerPeer = 400 * time.Microsecond
	flushBurst           = 16
)

// outbox collects outgoing messages until the next flush, which sends one
// envelope to each node.
type outbox struct {
	messages    map[uint64][]*raftpb.Message // by the destination's Raft ID
	limiter     *rate.Limiter
	timer       *time.Timer
	isScheduled bool
}

func newOutbox() outbox {
	return outbox{
		messages: map[uint64][]*raftpb.Message{},
		limiter:  rate.NewLimiter(rate.Inf, flushBurst),
		timer:    time.NewTimer(math.MaxInt64),
	}
}

func (o *outbox) setPeerCount(peerCount int) {
	o.limiter.SetLimit(rate.Every(time.Duration(peerCount) * flushIntervalPerPeer))
}

// addMessage queues message, and drops the queued ones that it makes redundant.
func (o *outbox) addMessage(message *raftpb.Message) {
	queue := slices.DeleteFunc(o.messages[message.GetTo()], func(older *raftpb.Message) bool {
		return isSuperseded(older, message)
	})
	o.messages[message.GetTo()] = append(queue, message)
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

func (s *session) hasLeader() bool { return s.raft.BasicStatus().Lead != raft.None }

// scheduleFlush flushes now if the rate limit allows it, and else sets the timer.
func (s *session) scheduleFlush() {
	hasRequests := len(s.proposals.unsent) > 0 || len(s.proposals.forwarded) > 0 || s.reads.needsRequest
	if s.outbox.isScheduled || (len(s.outbox.messages) == 0 && (!hasRequests || !s.hasLeader())) {
		return
	}
	if delay := s.outbox.limiter.Reserve().Delay(); delay > 0 {
		s.outbox.isScheduled = true
		s.outbox.timer.Reset(delay)
	} else {
		s.flush()
	}
}

func (s *session) flush() {
	s.outbox.isScheduled = false
	if s.hasLeader() {
		s.flushProposals()
		s.flushReads()
		s.processReady()
	}
	for raftID, messages := range s.outbox.messages {
		data, err := encodeEnvelope(s.incarnation.Number, messages)
		if err != nil || !s.options.Transport.Send(extractNodeID(raftID), raftMethod, data) {
			s.raft.ReportUnreachable(raftID)
			continue
		}
		s.metrics.sentEnvelopes.Inc()
		s.metrics.sentMessages.Add(float64(len(messages)))
	}
	clear(s.outbox.messages)
}

func encodeEnvelope(incarnationNumber uint64, messages []*raftpb.Message) (data []byte, err error) {
	envelope := &wire.Envelope{IncarnationNumber: incarnationNumber, Messages: make([][]byte, len(messages))}
	for index, message := range messages {
		if envelope.Messages[index], err = proto.Marshal(message); err != nil {
			return nil, err
		}
	}
	return proto.Marshal(envelope)
}

type inboundEnvelope struct {
	incarnationNumber uint64
	messages          []*raftpb.Message
}

func decodeEnvelope(fromNodeID uint64, data []byte) (inboundEnvelope, error) {
	envelope := &wire.Envelope{}
	if err := proto.Unmarshal(data, envelope); err != nil {
		return inboundEnvelope{}, err
	}
	decoded := inboundEnvelope{incarnationNumber: envelope.IncarnationNumber}
	for _, encoded := range envelope.Messages {
		message := &raftpb.Message{}
		if err := proto.Unmarshal(encoded, message); err != nil {
			return inboundEnvelope{}, err
		}
		if extractNodeID(message.GetFrom()) != fromNodeID || raft.IsLocalMsg(message.GetType()) || message.GetType() == raftpb.MsgSnap {
			return inboundEnvelope{}, fmt.Errorf("unexpected %v from Raft ID %x", message.GetType(), message.GetFrom())
		}
		decoded.messages = append(decoded.messages, message)
	}
	return decoded, nil
}

// receiveEnvelope runs in the transport's read loop, so it drops the envelope
// if the inbox is full.
func (r *Replica) receiveEnvelope(fromNodeID uint64, data []byte) {
	s := r.view.Load().session
	if s == nil {
		return
	}
	envelope, err := decodeEnvelope(fromNodeID, data)
	if err != nil {
		r.options.Logger.Warn("dropping a malformed Raft envelope", "from", fromNodeID, "error", err)
		return
	}
	select {
	case s.inbox <- envelope:
	default:
	}
}

func (s *session) stepEnvelope(envelope inboundEnvelope) {
	for _, message := range envelope.messages {
		if !s.isAcceptable(message, envelope.incarnationNumber) {
			continue
		}
		switch message.GetType() {
		case raftpb.MsgProp:
			if s.isLeader() {
				s.proposals.forwarded = append(s.proposals.forwarded, message.Entries...)
			}
		case raftpb.MsgReadIndex:
			// A follower would forward it under the sender's ID, past that sender's fence.
			if s.isLeader() {
				s.stepMessage(message)
			}
		case raftpb.MsgApp:
			if len(s.appender.queue) < maxQueuedAppendJobs {
				s.stepMessage(message)
			}
		case raftpb.MsgHeartbeat:
			if err := s.checkHeartbeat(message); err != nil {
				s.stop(err)
				return
			}
			s.lastHeartbeatTick = s.tickCount
			s.stepMessage(message)
		case raftpb.MsgVoteResp:
			if message.GetReject() {
				s.contestedTerm = message.GetTerm()
			}
			s.stepMessage(message)
		default:
			s.stepMessage(message)
		}
	}
}
