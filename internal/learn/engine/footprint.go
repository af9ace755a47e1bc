package engine

const (
	// groupEntryCount counts a group's head, its share of the former entries, and its hourly and daily checkpoints.
	groupEntryCount = 2 + 2*checkpointsPerKind
	// groupModelCount adds the snapshots, and the candidate, frozen, passed, trailing and prior models.
	groupModelCount = groupEntryCount + maxSnapshotCount + 5
	// A release computes the candidate, the trailing and prior models, and the best point of a trial.
	releasedModelCount = 4
)

// Footprint bounds the bytes of a task's vectors for any number of groups. Nodes plan and reserve disk space by it.
// It does not cover the exact models of an earlier format, or of a group that has diverged beyond 2^120.
type Footprint struct {
	// GroupBytes is what one group stores once its history is complete.
	// TaskBytes is what the task now stores besides: the trunk, the spare seeds, and the checkpoints of folds.
	// A fold ends a group, so it never raises the total.
	GroupBytes, TaskBytes int64

	// learnerBytes is the size of the exact vectors that a release computes.
	modelBytes, bufferBytes, learnerBytes, slotBytes, signatureBytes int64
	maxIdleReleaseCount, maxDecisionCount, spareCount                int
	// minStepCount keeps every node at work.
	minStepCount int
	isPrivate    bool
}

// GetFootprint depends only on the layout, the settings, the privacy, the audit and the folds of s.
func (s *State) GetFootprint() Footprint {
	layout, exactBytes := s.Layout, 4*int64(s.Layout.ParameterCount)
	f := Footprint{
		modelBytes:          int64(layout.Geometry.CountModelBytes()),
		bufferBytes:         4 * int64(s.newAggregator().CountSumValues()+s.countSlotValues()),
		learnerBytes:        4 * int64(layout.Geometry.CountRows()+2*layout.countStatistics()),
		signatureBytes:      4 * int64(layout.SignatureSize),
		maxIdleReleaseCount: s.countMaxIdleReleases(),
		maxDecisionCount:    s.CountMaxSteps(),
		minStepCount:        max(s.NodeCount, s.countNodeSteps()),
		slotBytes:           4 * int64(s.countSlotValues()),
		isPrivate:           s.Privacy != nil,
		spareCount:          s.Pool.GetConfig().SpareSeeds,
	}
	if s.HasAudit() {
		f.learnerBytes += exactBytes
	}
	if s.Privacy != nil {
		// It has exact models, an open and a closed window, and two velocities.
		f.modelBytes, f.bufferBytes, f.learnerBytes = exactBytes, 2*f.bufferBytes, f.learnerBytes+2*exactBytes
	}
	f.GroupBytes = groupModelCount*f.modelBytes + f.bufferBytes + f.learnerBytes + f.CountGroupSignatureBytes()
	f.TaskBytes = f.modelBytes + int64(f.spareCount)*f.signatureBytes
	for _, group := range s.Groups {
		for _, checkpoint := range group.Checkpoints {
			if checkpoint.Fold != nil {
				f.TaskBytes += 2 * (f.modelBytes + 3*f.signatureBytes)
				if checkpoint.Fold.Checkpoint != nil {
					f.TaskBytes += f.modelBytes + 2*f.signatureBytes
				}
			}
		}
	}
	return f
}

// CountMaxSteps returns the number of groups whose updates a driver gives to an ordinary epoch. A step's reserve is about
// twice what an aged group stores, so a third of the groups keeps a node under three models for each.
func (f Footprint) CountMaxSteps(groupCount int) int {
	if f.isPrivate {
		return f.maxDecisionCount
	}
	return min(f.maxDecisionCount, max(f.minStepCount, (groupCount+2)/3))
}

// BoundEpochBytes returns the most bytes that StepSeed computes, for all seeds together, in an epoch of updateCount updates.
func (f Footprint) BoundEpochBytes(groupCount, updateCount int) int64 {
	releaseCount := f.countReleases(groupCount, updateCount)
	// A group that is not released can compute the best point of a trial, and its buffer if it has an update. One also computes the trunk.
	modelCount := releasedModelCount*releaseCount + min(groupCount-releaseCount, f.maxDecisionCount) + 1
	bufferBytes := f.bufferBytes
	if !f.isPrivate {
		// A release empties the buffer. A step that keeps it computes no trailing model.
		bufferBytes = max(0, bufferBytes-f.modelBytes)
	}
	return int64(modelCount)*f.modelBytes + int64(releaseCount)*f.learnerBytes + int64(min(updateCount, groupCount))*bufferBytes +
		f.BoundEpochSignatureBytes(groupCount) + int64(groupCount)*f.slotBytes
}

// CountReleaseBytes returns the bytes that a step computes if it releases its updates.
func (f Footprint) CountReleaseBytes() int64 { return releasedModelCount*f.modelBytes + f.learnerBytes }

func (f Footprint) countReleases(groupCount, updateCount int) int {
	releaseCount := min(groupCount, f.maxIdleReleaseCount)
	if !f.isPrivate {
		releaseCount += min(updateCount, groupCount-releaseCount)
	}
	return releaseCount
}

// CountModelWriters returns the most groups for which Epoch.MayWriteModel is true in an epoch of updateCount updates.
func (f Footprint) CountModelWriters(groupCount, updateCount int) int {
	return min(groupCount, f.countReleases(groupCount, updateCount)+f.maxDecisionCount)
}

// CountGroupSignatureBytes is the part of GroupBytes that every node reads: a centroid, and each entry's region of twice that length.
func (f Footprint) CountGroupSignatureBytes() int64 {
	return (1 + 2*groupEntryCount) * f.signatureBytes
}

// BoundEpochSignatureBytes is that part of BoundEpochBytes.
func (f Footprint) BoundEpochSignatureBytes(groupCount int) int64 {
	return int64(3*groupCount+f.spareCount) * f.signatureBytes
}
