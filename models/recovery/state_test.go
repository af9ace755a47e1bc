// Package recovery model-checks the start-up protocol of internal/cluster/consensus by
// exhaustive search.
//
// Three nodes run Raft. Any of them may crash at any time. One, the subject,
// also restarts through the poll protocol, once from an arbitrary earlier image
// of its disk; a wipe that kept the Raft ID is the earliest such image. As in
// the implementation, a leader may commit before its own log is synced.
//
// Abstractions: a request and its reply are one step, except that any reply may
// be lost and one reply of the subject may be delayed indefinitely. A discarded
// disk never returns, so its successor is an ordinary Raft membership change,
// which is not modelled. The other nodes restart without polling, which only
// adds behaviours. quorum_test.go has a second model, for more voters.
package recovery

import "cmp"

const (
	nodeCount    = 3
	quorumSize   = 2
	subject      = 0
	noNode       = nodeCount
	allPeersMask = 0b110

	maxTerm      = 2
	maxLogLength = 2
)

// bounds limits one search.
type bounds struct{ logLength, restartCount uint8 }

var (
	longLog     = bounds{logLength: 2, restartCount: 1}
	twoRestarts = bounds{logLength: 1, restartCount: 2}
)

// variant removes one safeguard. The zero value is the implemented protocol.
type variant struct {
	skipsFence            bool
	skipsIncarnationCheck bool
	skipsMatchCheck       bool
	skipsAbstention       bool
	skipsFloor            bool
	skipsAttachedFences   bool
	// trustsMajority admits a disk on one peer's answer, so that the subject counts its own disk.
	trustsMajority bool
}

// log holds the term of each entry, and 0 beyond the end.
type log [maxLogLength]uint8

func (l log) getLength() (length uint8) {
	for length < maxLogLength && l[length] != 0 {
		length++
	}
	return length
}

func (l log) getPrefix(length uint8) (prefix log) {
	copy(prefix[:length], l[:])
	return prefix
}

// getRank orders logs by Raft's up-to-date rule.
func (l log) getRank() uint8 {
	if length := l.getLength(); length > 0 {
		return l[length-1]*(maxLogLength+1) + length
	}
	return 0
}

type role uint8

const (
	follower role = iota
	candidate
	leader
	polling
	discarded
)

type disk struct {
	term, vote uint8
	log        log
}

type node struct {
	disk
	role role
	// unsyncedCount is the number of a leader's last entries that a crash loses.
	unsyncedCount uint8
	match         [nodeCount]uint8
	// fence is the subject's latest incarnation that this node has stored.
	fence incarnation
	// reportedNumber is the latest incarnation number that a reply has named. commitIndex is a leader's.
	reportedNumber, commitIndex uint8
}

func (n *node) isRunningRaft() bool { return n.role <= leader }

func (n *node) becomeFollower() {
	n.role, n.unsyncedCount, n.match, n.commitIndex = follower, 0, [nodeCount]uint8{}, 0
}

func (n *node) noteIncarnation(number uint8) {
	if number <= max(n.fence.number, n.reportedNumber) {
		return
	}
	if n.reportedNumber = number; n.role == candidate || n.match[subject] > n.commitIndex {
		n.becomeFollower()
	}
}

func (n *node) observeTerm(term uint8) {
	if term > n.term {
		n.term, n.vote = term, noNode
		n.becomeFollower()
	}
}

type incarnation struct{ number, nonce uint8 }

// reply is a granted vote if index is 0, and else an acknowledgment.
type reply struct {
	isPresent             bool
	from, to, term, index uint8
	// subjectIncarnationNumber is the subject's own, or a peer's fence.
	subjectIncarnationNumber uint8
}

type state struct {
	nodes   [nodeCount]node
	delayed reply

	// The subject's recovery. The nonce counts its restarts.
	incarnation            incarnation
	image                  disk
	imageIncarnationNumber uint8
	hasImage, isRolledBack bool
	answeredMask           uint8
	highestTerm, bestRank  uint8 // of the current round
	floorRank              uint8

	// History variables for the invariants.
	electedTermMask uint8
	committed       log
	commitTerms     [maxLogLength]uint8
	violation       violation
}

type violation uint8

const (
	noViolation violation = iota
	twoLeadersInTerm
	committedEntryLost
	// staleMatch: a heartbeat would commit an entry that the follower lacks.
	staleMatch
	intactDiskDiscarded
)

func (v violation) String() string {
	return [...]string{"none", "two leaders in one term", "committed entry lost", "stale match", "intact disk discarded"}[v]
}

func newInitialState() (s state) {
	for index := range s.nodes {
		s.nodes[index].vote = noNode
	}
	return s
}

// normalizeState maps states with the same future to one, by clearing what can
// no longer matter and ordering the two interchangeable peers.
func normalizeState(s state, limits bounds) state {
	if r := s.delayed; r.isPresent {
		if receiver := s.nodes[r.to]; receiver.term != r.term || receiver.role == follower || (r.index == 0 && receiver.role == leader) {
			s.delayed = reply{}
		}
	}
	if s.incarnation.nonce == limits.restartCount || s.nodes[subject].role == discarded {
		s.image, s.imageIncarnationNumber, s.hasImage = disk{}, 0, false
	}
	if s.nodes[subject].role == discarded {
		s.answeredMask, s.highestTerm, s.bestRank, s.floorRank = 0, 0, 0, 0
	}
	for index := range s.nodes {
		if n := &s.nodes[index]; n.reportedNumber <= n.fence.number {
			n.reportedNumber = 0
		}
	}
	first, second := s.nodes[1], s.nodes[2]
	order := cmp.Or(cmp.Compare(first.term, second.term), cmp.Compare(first.role, second.role),
		cmp.Compare(first.log.getRank(), second.log.getRank()), cmp.Compare(first.fence.nonce, second.fence.nonce))
	if order < 0 {
		swapPeers(&s)
	}
	return s
}

func swapPeers(s *state) {
	swapped := [...]uint8{subject, 2, 1, noNode}
	s.nodes[1], s.nodes[2] = s.nodes[2], s.nodes[1]
	for index := range s.nodes {
		n := &s.nodes[index]
		n.vote, n.match[1], n.match[2] = swapped[n.vote], n.match[2], n.match[1]
	}
	s.image.vote, s.delayed.to = swapped[s.image.vote], swapped[s.delayed.to]
	s.answeredMask = s.answeredMask&0b010<<1 | s.answeredMask&0b100>>1
}
