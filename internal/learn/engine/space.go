package engine

// These count the model-sized vectors that StepSeed computes for a group that buffers its updates, and for one that is released.
// Each includes the model that a trial can release, and the second the former candidate, which a node stores anew.
const (
	bufferedVectorCount = 2
	releasedVectorCount = 6
)

// EpochsPerArchivedCheckpoint is the number of epochs in which a node stores anew at most one checkpoint of a group, of up to two models.
const EpochsPerArchivedCheckpoint = 16

// BoundEpochBytes returns the most bytes of vectors that StepSeed computes, for all seeds together, in an epoch of that duration.
// Nodes reserve disk space by it.
func (s *State) BoundEpochBytes(durationSeconds float64) int {
	layout := s.Layout
	// The short vectors of a group have a value for each row or statistic, and there are no more of them than of the long ones.
	vectorBytes := 4 * (layout.ParameterCount + layout.Geometry.CountRows() + s.countSlotValues())
	releaseCount := min(len(s.Groups), s.CountMaxReleases(durationSeconds))
	vectorCount := releasedVectorCount*releaseCount + bufferedVectorCount*(len(s.Groups)-releaseCount) + 2*(len(s.Groups)/EpochsPerArchivedCheckpoint+1)
	rowSumBytes := 4 * (s.newAggregator().CountSumValues() - layout.Geometry.Length)
	// Each seed has a centroid, and each group can get a region of twice that length.
	return vectorCount*vectorBytes + len(s.Groups)*rowSumBytes + (len(s.Pool.ListSeeds())+2*len(s.Groups))*4*layout.SignatureSize
}
