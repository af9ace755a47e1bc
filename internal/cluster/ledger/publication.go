package ledger

import (
	"slices"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// maxEndedPublicationCount bounds the Task.Publications of groups that are gone. A restore can return such a group.
const maxEndedPublicationCount = 256

// recordPublication accepts the last public model of a group again, or one whose contributions all follow that.
func (l *Ledger) recordPublication(store kv.Store, added *ledgerpb.Publication) error {
	if !l.view.HasTask() {
		return newRejection("the task has no model")
	}
	hasGroup := func(other *ledgerpb.Publication) bool { return other.Group == added.Group }
	var lastVersion uint64
	if index := slices.IndexFunc(l.view.Control.Task.Publications, hasGroup); index >= 0 {
		lastVersion = l.view.Control.Task.Publications[index].Version
	}
	switch {
	case added.Version == lastVersion:
		return nil
	case added.Version > l.view.Catalog.Version:
		return newRejection("version is %d, but the task is at %d", added.Version, l.view.Catalog.Version)
	case min(added.ContributionVersion, added.Version) <= lastVersion:
		return newRejection("the model has its clients from version %d on, and that of version %d is public",
			added.ContributionVersion, lastVersion)
	}
	l.updateControl(store, func(control *ledgerpb.Control) {
		all := append(slices.DeleteFunc(control.Task.Publications, hasGroup), &ledgerpb.Publication{Group: added.Group, Version: added.Version})
		endedCount := 0
		for index, publication := range slices.Backward(all) {
			if l.view.FindSeed(publication.Group) == nil {
				if endedCount++; endedCount > maxEndedPublicationCount {
					all = slices.Delete(all, index, index+1)
				}
			}
		}
		control.Task.Publications = all
	})
	return nil
}
