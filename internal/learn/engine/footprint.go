package engine

// These count the model-sized vectors that a group stores once its history is complete.
const (
	// Clients download these, so every node stores them whole. One is the group's share of the former entries.
	downloadableVectorCount = 5
	// Only the group's owner reads these: the optimizer's state.
	ownedVectorCount = 4
	// These are snapshots and checkpoints.
	formerVectorCount = 17
)

// Footprint bounds the bytes of a task's vectors for any number of groups. Nodes plan and reserve disk space by it.
type Footprint struct {
	// DownloadableBytes, OwnedBytes and FormerBytes are what one group stores once its history is complete.
	DownloadableBytes, OwnedBytes, FormerBytes int64

	vectorBytes, rowSumBytes, signatureBytes int64
	// closedWindowBytes is what a private group that awaits a release writes again with its open window, beyond the model that no trial releases.
	closedWindowBytes           int64
	maxReleaseCount, spareCount int
}

// GetFootprint depends only on the layout, the settings and the privacy of s.
func (s *State) GetFootprint() Footprint {
	layout := s.Layout
	f := Footprint{
		// The short vectors of a group have a value for each row or statistic, and there are no more of them than of the long ones.
		vectorBytes:     4 * int64(layout.ParameterCount+layout.Geometry.CountRows()+s.countSlotValues()),
		rowSumBytes:     4 * int64(s.newAggregator().CountSumValues()-layout.Geometry.Length),
		signatureBytes:  4 * int64(layout.SignatureSize),
		maxReleaseCount: s.CountMaxReleases(maxBudgetSeconds),
		spareCount:      s.Pool.GetConfig().SpareSeeds,
	}
	f.DownloadableBytes, f.FormerBytes = downloadableVectorCount*f.vectorBytes, formerVectorCount*f.vectorBytes
	f.OwnedBytes = ownedVectorCount*f.vectorBytes + f.rowSumBytes
	if s.Privacy != nil {
		f.closedWindowBytes = f.vectorBytes
	}
	return f
}

// BoundEpochBytes returns the most bytes that StepSeed computes, for all seeds together, in an epoch of updateCount updates.
func (f Footprint) BoundEpochBytes(groupCount, updateCount int) int64 {
	releaseCount := min(groupCount, f.maxReleaseCount)
	// A group that is not released computes one vector, and its row sums, only if it has an update.
	bufferCount := min(updateCount, groupCount-releaseCount)
	vectorCount := releasedVectorCount*releaseCount + (bufferedVectorCount-1)*(groupCount-releaseCount) + bufferCount +
		2*(groupCount/EpochsPerArchivedCheckpoint+1)
	// Each seed has a centroid, and each group can get a region of twice that length.
	return int64(vectorCount)*f.vectorBytes + int64(releaseCount+bufferCount)*f.rowSumBytes + int64(bufferCount)*f.closedWindowBytes +
		int64(3*groupCount+f.spareCount)*f.signatureBytes
}
