package optimizer

import "slices"

// snapshotLifetimeSeconds is the age of the oldest base model that the snapshots cover. The oldest snapshot stands in for earlier ones.
const snapshotLifetimeSeconds = 12 * 3600

// Snapshots describe the kept former versions of one model, oldest first.
type Snapshots []*Snapshot

// AddSnapshot returns the snapshots with the model that is being replaced, and without those that have expired.
func (s Snapshots) AddSnapshot(latest *Snapshot) Snapshots {
	snapshots := append(slices.Clone(s), latest)
	for len(snapshots) > 1 && latest.ReplacedAt-snapshots[1].ReplacedAt > snapshotLifetimeSeconds {
		snapshots = snapshots[1:]
	}
	return snapshots
}

// LimitCount returns at most maxCount of the snapshots, which must be at least 2, since the oldest and the latest are kept.
// The gaps between the kept ones grow in proportion to their age. A model that was served for long, such as
// through a community's idle hours, would leave a long gap, and so is kept.
func (s Snapshots) LimitCount(maxCount int) Snapshots {
	for len(s) > maxCount {
		computeRelativeGap := func(index int) float64 {
			return float64(s[index+1].FirstVersion-s[index-1].LastVersion) / float64(s[len(s)-1].LastVersion+1-s[index].LastVersion)
		}
		droppedIndex := 1
		for index := 2; index < len(s)-1; index++ {
			if computeRelativeGap(index) < computeRelativeGap(droppedIndex) {
				droppedIndex = index
			}
		}
		s = slices.Concat(s[:droppedIndex], s[droppedIndex+1:])
	}
	return s
}

// InterpolateModel expresses the model that was served at version by one or two kept models, whose shares sum to 1.
// It names each by its first version, which is servedVersion for the current one.
func (s Snapshots) InterpolateModel(version, servedVersion uint64, visit func(firstVersion uint64, share float64)) {
	index, laterVersion := len(s), servedVersion
	for ; index > 0 && version <= s[index-1].LastVersion; index-- {
		laterVersion = s[index-1].FirstVersion
	}
	if index == 0 || version >= laterVersion {
		visit(laterVersion, 1)
		return
	}
	earlier := s[index-1]
	share := float64(version-earlier.LastVersion) / float64(laterVersion-earlier.LastVersion)
	visit(earlier.FirstVersion, 1-share)
	visit(laterVersion, share)
}
