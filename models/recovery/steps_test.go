package recovery

// model generates successors. Each step takes a state by value, and passes
// every possible result to emit.
type model struct {
	variant
	bounds
	emit func(step string, next state)
}

func (m model) expandState(s state) {
	for id := range uint8(nodeCount) {
		m.stepCrash(s, id)
		m.stepCampaign(s, id)
		m.stepLeaderLog(s, id)
		m.stepPoll(s, id)
		for peer := range uint8(nodeCount) {
			if peer != id && s.nodes[peer].isRunningRaft() && s.nodes[peer].term <= s.nodes[id].term {
				m.stepVote(s, id, peer)
				m.stepReplicate(s, id, peer)
			}
		}
	}
	m.stepDeliverDelayed(s)
	m.stepCopyDisk(s)
}

func (m model) stepCrash(s state, id uint8) {
	n := &s.nodes[id]
	if n.role == discarded || (id == subject && s.incarnation.nonce == m.restartCount) {
		return
	}
	n.log = n.log.getPrefix(n.log.getLength() - n.unsyncedCount)
	n.becomeFollower()
	if n.reportedNumber = 0; id != subject {
		m.emit("crash a peer", s)
		return
	}
	n.role = polling
	s.incarnation = incarnation{s.incarnation.number + 1, s.incarnation.nonce + 1}
	s.answeredMask, s.highestTerm, s.bestRank, s.floorRank = 0, 0, 0, 0
	m.emit("restart the subject", s)
	if s.hasImage {
		n.disk, s.incarnation.number, s.isRolledBack = s.image, s.imageIncarnationNumber+1, true
		s.image, s.imageIncarnationNumber, s.hasImage = disk{}, 0, false
		m.emit("restart the subject from its image", s)
	}
}

func (m model) stepCopyDisk(s state) {
	if n := s.nodes[subject]; !s.hasImage && !s.isRolledBack && s.incarnation.nonce < m.restartCount && n.unsyncedCount == 0 {
		s.image, s.imageIncarnationNumber, s.hasImage = n.disk, s.incarnation.number, true
		m.emit("copy the subject's disk", s)
	}
}

func (m model) isBelowFloor(s *state, voter uint8, candidateLog log) bool {
	return voter == subject && !m.skipsFloor && candidateLog.getRank() < s.floorRank
}

func (m model) stepCampaign(s state, id uint8) {
	if n := &s.nodes[id]; n.role <= candidate && n.term < maxTerm && !m.isBelowFloor(&s, id, n.log) {
		n.term, n.vote, n.role = n.term+1, id, candidate
		m.emit("campaign", s)
	}
}

func (m model) stepVote(s state, id, voterID uint8) {
	n, voter := &s.nodes[id], &s.nodes[voterID]
	if n.role != candidate || m.isBelowFloor(&s, voterID, n.log) {
		return
	}
	voter.observeTerm(n.term)
	if (voter.vote != noNode && voter.vote != id) || n.log.getRank() < voter.log.getRank() {
		m.emit("refuse a vote", s)
		return
	}
	voter.vote = id
	m.sendReply(s, "grant a vote", reply{from: voterID, to: id, term: n.term})
}

func (m model) stepReplicate(s state, id, followerID uint8) {
	leaderNode := s.nodes[id]
	if leaderNode.role != leader {
		return
	}
	f := &s.nodes[followerID]
	f.observeTerm(leaderNode.term)
	f.becomeFollower()
	if match := leaderNode.match[followerID]; f.log.getPrefix(match) != leaderNode.log.getPrefix(match) {
		s.violation = staleMatch
	}
	m.emit("heartbeat", s)
	for length := uint8(1); length <= leaderNode.log.getLength(); length++ {
		if prefix := leaderNode.log.getPrefix(length); f.log.getPrefix(length) != prefix {
			f.log = prefix
		}
		m.sendReply(s, "replicate", reply{from: followerID, to: id, term: leaderNode.term, index: length})
	}
}

func (m model) stepLeaderLog(s state, id uint8) {
	n := &s.nodes[id]
	if n.role != leader {
		return
	}
	if length := n.log.getLength(); length < m.logLength {
		appended := s
		appended.nodes[id].log[length] = n.term
		appended.nodes[id].unsyncedCount++
		m.emit("append", appended)
	}
	n.unsyncedCount = 0
	advanceCommit(&s, id)
	m.emit("sync the leader's log", s)
}

func (m model) sendReply(s state, step string, r reply) {
	r.isPresent, r.subjectIncarnationNumber = true, s.incarnation.number
	if r.from != subject {
		r.subjectIncarnationNumber = s.nodes[r.from].fence.number
	}
	m.emit(step+", reply lost", s)
	if r.from == subject && !s.delayed.isPresent && s.incarnation.nonce < m.restartCount {
		delayed := s
		delayed.delayed = r
		m.emit(step+", reply delayed", delayed)
	}
	m.receiveReply(&s, r)
	m.emit(step, s)
}

func (m model) stepDeliverDelayed(s state) {
	if r := s.delayed; r.isPresent {
		s.delayed = reply{}
		m.receiveReply(&s, r)
		m.emit("deliver the delayed reply", s)
	}
}

func (m model) receiveReply(s *state, r reply) {
	n := &s.nodes[r.to]
	if r.to != subject && (r.from == subject || !m.skipsAttachedFences) {
		n.noteIncarnation(r.subjectIncarnationNumber)
	}
	isFenced := r.from == subject && !m.skipsFence && r.subjectIncarnationNumber < max(n.fence.number, n.reportedNumber)
	switch {
	case isFenced || r.term != n.term:
	case r.index == 0 && n.role == candidate:
		// With its own vote, the candidate has a quorum.
		n.role = leader
		if s.electedTermMask&(1<<n.term) != 0 {
			s.violation = twoLeadersInTerm
		}
		s.electedTermMask |= 1 << n.term
	case r.index > 0 && n.role == leader:
		n.match[r.from] = max(n.match[r.from], r.index)
		advanceCommit(s, r.to)
	}
}

func advanceCommit(s *state, id uint8) {
	n := s.nodes[id]
	n.match[id] = n.log.getLength() - n.unsyncedCount
	for length := uint8(1); length <= n.log.getLength(); length++ {
		replicaCount := 0
		for _, match := range n.match {
			if match >= length {
				replicaCount++
			}
		}
		if replicaCount < quorumSize || n.log[length-1] != n.term {
			continue
		}
		s.nodes[id].commitIndex = length
		for index := range length {
			if s.committed[index] == 0 {
				s.committed[index], s.commitTerms[index] = n.log[index], n.term
			} else if s.committed[index] != n.log[index] {
				s.violation = committedEntryLost
			}
		}
	}
}

// stepPoll is one peer's answer. After admission, further rounds lower the floor.
func (m model) stepPoll(s state, peerID uint8) {
	self, peer := &s.nodes[subject], &s.nodes[peerID]
	isBehindFloor := self.isRunningRaft() && self.log.getRank() < s.floorRank
	if peerID == subject || s.answeredMask&(1<<peerID) != 0 || (self.role != polling && !isBehindFloor) {
		return
	}
	peer.unsyncedCount = 0
	if s.incarnation.number > peer.fence.number {
		peer.noteIncarnation(s.incarnation.number)
		peer.fence = s.incarnation
	}
	if m.isContradicted(&s, peer) {
		*self = node{role: discarded}
		if !s.isRolledBack {
			s.violation = intactDiskDiscarded
		}
		m.emit("poll, and discard the disk", s)
		return
	}
	s.answeredMask |= 1 << peerID
	s.highestTerm, s.bestRank = max(s.highestTerm, peer.term), max(s.bestRank, peer.log.getRank())
	if s.answeredMask == allPeersMask || m.trustsMajority {
		m.finishRound(&s)
	}
	m.emit("poll", s)
}

func (m model) isContradicted(s *state, peer *node) bool {
	if peer.fence != s.incarnation && !m.skipsIncarnationCheck {
		return true
	}
	self, match := s.nodes[subject], peer.match[subject]
	lacksMatch := self.term < peer.term || (self.term == peer.term && self.log.getPrefix(match) != peer.log.getPrefix(match))
	return match > 0 && lacksMatch && !m.skipsMatchCheck
}

func (m model) finishRound(s *state) {
	switch self := &s.nodes[subject]; {
	case self.isRunningRaft():
		s.floorRank = min(s.floorRank, s.bestRank)
	default:
		self.role, s.floorRank = follower, s.bestRank
		if !m.skipsAbstention && (s.highestTerm > self.term || self.vote == noNode) {
			self.term, self.vote = max(self.term, s.highestTerm), subject
		}
	}
	s.answeredMask, s.highestTerm, s.bestRank = 0, 0, 0
}
