package restart

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
)

// ErrContradicted is wrapped by the proof that a disk was rolled back. The node discards it, and rejoins under a new Raft ID.
var ErrContradicted = errors.New("the local disk is contradicted")

// Disk describes what a replica has stored.
type Disk struct {
	Incarnation       *wire.Incarnation
	Term, CommitIndex uint64
	Last              *wire.Position
	// FindTerm returns the term of the entry at index.
	FindTerm func(index uint64) (uint64, error)
}

// CheckAnswer looks for proof that the disk is stale. It never fails for a disk that kept its writes, however old reply is.
func (d Disk) CheckAnswer(reply *wire.PollReply) error {
	if !proto.Equal(reply.Fence, d.Incarnation) {
		return fmt.Errorf("%w: it starts incarnation %d, but incarnation %d has already run",
			ErrContradicted, d.Incarnation.Number, reply.Fence.GetNumber())
	}
	if reply.Match.GetIndex() > 0 && !d.holdsAcknowledged(reply.Term, reply.Match) {
		return fmt.Errorf("%w: it lacks entry %d, which this node acknowledged in term %d", ErrContradicted, reply.Match.Index, reply.Term)
	}
	return nil
}

// holdsAcknowledged reports whether the disk is consistent with having acknowledged match to the leader of leaderTerm.
func (d Disk) holdsAcknowledged(leaderTerm uint64, match *wire.Position) bool {
	switch {
	case d.Term != leaderTerm:
		// A later leader may have overwritten the entry.
		return d.Term > leaderTerm
	case match.Index <= d.CommitIndex:
		return true
	case d.Last.Term == leaderTerm:
		return match.Index <= d.Last.Index
	default:
		term, err := d.FindTerm(match.Index)
		return err == nil && term == match.Term
	}
}
