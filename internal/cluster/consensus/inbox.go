package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
)

const (
	maxInboxEnvelopes = 1024
	// maxQueuedAppendJobs bounds the work behind a stalled disk. Further
	// MsgApp are dropped, and the leader sends them again.
	maxQueuedAppendJobs = 1024
)

// inbox passes to Raft those of the peers' messages that are acceptable, and tells the other components of them.
type inbox struct {
	*core
	log        *logWriter
	outbox     *outbox
	proposals  *proposalTable
	reads      *readQueue
	leadership *leadership
	lag        *lagMeter
	recovery   *recovery
	history    *historyChecker

	envelopes chan inboundEnvelope
	// nextProbeTicks has, for each Raft ID, the earliest tickCount at which a heartbeat response may repeat a probe.
	nextProbeTicks map[uint64]uint64
}

type inboundEnvelope struct {
	incarnationNumber uint64
	appliedIndex      uint64
	fences            map[uint64]uint64
	messages          []*raftpb.Message
}

func decodeEnvelope(fromNodeID uint64, data []byte) (inboundEnvelope, error) {
	envelope := &wire.Envelope{}
	if err := proto.Unmarshal(data, envelope); err != nil {
		return inboundEnvelope{}, err
	}
	decoded := inboundEnvelope{
		incarnationNumber: envelope.IncarnationNumber, appliedIndex: envelope.AppliedIndex, fences: envelope.Fences,
	}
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
	case s.inbox.envelopes <- envelope:
	default:
	}
}

func (in *inbox) stepEnvelope(envelope inboundEnvelope) {
	for raftID, number := range envelope.fences {
		in.recovery.fences.noteIncarnation(raftID, number)
	}
	for _, message := range envelope.messages {
		in.recovery.fences.noteIncarnation(message.GetFrom(), envelope.incarnationNumber)
		if !in.recovery.isAcceptable(message, envelope.incarnationNumber) || !in.history.verifyMessage(message) {
			continue
		}
		in.leadership.contactTicks[message.GetFrom()] = in.tickCount
		if message.GetFrom() == in.raft.BasicStatus().Lead {
			in.leadership.leaderContacts |= 1
		}
		switch message.GetType() {
		case raftpb.MsgProp:
			if in.isLeader() {
				in.proposals.forwarded = append(in.proposals.forwarded, message.Entries...)
				in.outbox.noteProposal(message.GetFrom())
			}
		case raftpb.MsgReadIndex:
			in.reads.forwarded[message.GetFrom()] = message
		case raftpb.MsgReadIndexResp:
			in.reads.answerTerm = message.GetTerm()
			in.stepMessage(message)
		case raftpb.MsgApp:
			in.lag.leaderCommit = message.GetCommit()
			if len(in.log.queue) < maxQueuedAppendJobs {
				in.stepMessage(message)
			}
		case raftpb.MsgHeartbeat:
			if err := in.recovery.checkHeartbeat(message); err != nil {
				in.stop(err)
				return
			}
			in.leadership.lastHeartbeatTick = in.tickCount
			in.lag.leaderCommit = max(in.lag.leaderCommit, envelope.appliedIndex)
			in.stepMessage(message)
		case raftpb.MsgHeartbeatResp:
			if in.allowHeartbeatResponse(message.GetFrom()) {
				in.stepMessage(message)
			}
		case raftpb.MsgVoteResp:
			if message.GetReject() {
				in.leadership.contestedTerm = message.GetTerm()
			}
			in.stepMessage(message)
		default:
			in.stepMessage(message)
		}
	}
}

// allowHeartbeatResponse limits a follower that is being probed to one response in heartbeatTicks. Raft answers each one with
// the same maxAppendBytes of entries. Every read batch sends a heartbeat, so a follower that resumes answers hundreds at once.
func (in *inbox) allowHeartbeatResponse(raftID uint64) bool {
	isProbed := false
	in.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isProbed = isProbed || id == raftID && progress.State == tracker.StateProbe
	})
	if !isProbed {
		return true
	}
	if in.tickCount < in.nextProbeTicks[raftID] {
		return false
	}
	in.nextProbeTicks[raftID] = in.tickCount + heartbeatTicks
	return true
}
