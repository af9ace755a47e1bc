package check

import "slices"

// maxMemberCount bounds State.Members.
const maxMemberCount = 32

// recordMember updates State.Members from the position of the report's client.
func (s *State) recordMember(report Report) {
	if !report.Route.IsForeign {
		s.removeMember(report.Client)
		s.Members = append(s.Members[max(len(s.Members)-maxMemberCount+1, 0):], &Member{Client: report.Client})
	} else if index := slices.IndexFunc(s.Members, func(member *Member) bool { return member.Client == report.Client }); index >= 0 {
		s.Members[index].Drifted = true
	}
}

func (s *State) removeMember(client uint64) {
	s.Members = slices.DeleteFunc(s.Members, func(member *Member) bool { return member.Client == client })
}

// checkVoters reports whether votes may decide a trial. While a group's own clients sleep, a community without a group can cast
// all votes, and would release its model to them. So a foreign majority decides only once they have been absent for a day,
// or once most of them have become foreign themselves.
func (s *State) checkVoters(votes []*Vote, now float64) bool {
	stayedMembers := slices.DeleteFunc(slices.Clone(s.Members), (*Member).GetDrifted)
	hasDrifted := 2*len(stayedMembers) < len(s.Members)
	if 2*len(slices.DeleteFunc(slices.Clone(votes), (*Vote).GetForeign)) >= len(votes) {
		s.RepresentedAt, s.Members = &now, stayedMembers
		return true
	}
	return hasDrifted || s.RepresentedAt == nil || now-*s.RepresentedAt > reporterMemorySeconds
}
