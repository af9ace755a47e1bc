package engine

// These count the model-sized vectors that StepSeed computes for a group that buffers its updates, and for one that is released.
// Each includes the model that a trial can release, and the second the former candidate, which a node stores anew.
const (
	bufferedVectorCount = 2
	releasedVectorCount = 6
)

// EpochsPerArchivedCheckpoint is the number of epochs in which a node stores anew at most one checkpoint of a group, of up to two models.
const EpochsPerArchivedCheckpoint = 16
