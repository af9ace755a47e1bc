package check

import "slices"

// maxMemberCount bounds State.Members.
const maxMemberCount = 32

// recordMember updates State.Members from a client's position at task time now.
func (s *State) recordMember(client uint64, isForeign bool, now float64) {
	if !isForeign {
		s.removeMember(client)
		s.Members = append(s.Members[max(len(s.Members)-maxMemberCount+1, 0):], &Member{Client: client})
	} else if index := slices.IndexFunc(s.Members, func(member *Member) bool { return member.Client == client }); index >= 0 {
		s.Members[index].Drifted = true
		if stayed := slices.DeleteFunc(slices.Clone(s.Members), (*Member).GetDrifted); len(s.Members)-len(stayed) >= max(len(stayed)+1, minClientCount) {
			s.Members, s.DriftedAt = stayed, &now
		}
	}
}

func (s *State) removeMember(client uint64) {
	s.Members = slices.DeleteFunc(s.Members, func(member *Member) bool { return member.Client == client })
}

// hasDrifted reports whether most of the group's own clients became foreign within the day before now. The centroid follows them only slowly.
func (s *State) hasDrifted(now float64) bool {
	return s.DriftedAt != nil && now-*s.DriftedAt <= reporterMemorySeconds
}

// checkVoters reports whether votes may decide a trial. While a group's own clients sleep, a community without a group can cast
// all votes, and would release its model to them. So a foreign majority decides only once they have been absent for a day, or have drifted.
func (s *State) checkVoters(votes []*Vote, now float64) bool {
	if 2*len(slices.DeleteFunc(slices.Clone(votes), (*Vote).GetForeign)) >= len(votes) {
		s.RepresentedAt = &now
		return true
	}
	return s.hasDrifted(now) || s.RepresentedAt == nil || now-*s.RepresentedAt > reporterMemorySeconds
}
