package verify

import (
	"cmp"
	"slices"

	"github.com/acfl/acfl/api"
)

// isApplied reports whether list, which has the live group, shows that an update of it with a receipt of epoch is applied.
// After a merge it can also be false for an applied update, if the other group has earlier ones that are held.
func isApplied(list api.GroupList, group, epoch uint64) bool {
	index, isLive := slices.BinarySearchFunc(list.Groups, group, func(listed api.Group, id uint64) int {
		return cmp.Compare(listed.ID, id)
	})
	return epoch <= list.Version && (!isLive || list.Groups[index].FirstHeldEpoch == 0 || epoch < list.Groups[index].FirstHeldEpoch)
}

// findGroupList returns the list of version, or one without groups if that was not read.
func (h *History) findGroupList(version uint64) api.GroupList {
	if index := slices.IndexFunc(h.GroupLists, func(list api.GroupList) bool { return list.Version == version }); index >= 0 {
		return h.GroupLists[index]
	}
	return api.GroupList{Version: version}
}

// countMaxHeldEpochs returns the most epochs that have held one update.
func (h *History) countMaxHeldEpochs() (count uint64) {
	for _, list := range h.GroupLists {
		for _, group := range list.Groups {
			if group.FirstHeldEpoch != 0 {
				count = max(count, list.Version+1-group.FirstHeldEpoch)
			}
		}
	}
	return count
}
