package blob

import "errors"

// errAbsentVoter ends a repair for GoalMinority that has done all that it can without some voters.
var errAbsentVoter = errors.New("not every voter has listed its blobs")

// selectMinorityCodes is selectCodes for GoalMinority. It never chooses a code that takes more space than one that the chunk
// has or than that of CountDataShards, since the disks are planned for those.
func (r *repair) selectMinorityCodes(listed inventory, h holders) []int {
	// A voter that does not answer counts as part of the lost minority.
	absentCount := h.voterCount - len(listed.nodes)
	// A node that loses its disk expects a majority to hold each code that counts on it.
	countNeededHolders := func(k int) int { return max(k+(h.voterCount-1)/2, h.voterCount/2+1) - absentCount }
	for _, k := range h.listCodes() {
		if len(h.byCode[k]) >= countNeededHolders(k) {
			return nil
		}
	}
	largestCode, writable := CountDataShards(h.voterCount), r.excludeNodes(listed.writable, &r.refusing)
	for _, k := range append([]int{largestCode}, h.listCodes()...) {
		if len(h.byCode[k])+len(h.selectLacking(k, writable)) >= countNeededHolders(k) {
			return []int{k}
		}
	}
	return []int{largestCode}
}
