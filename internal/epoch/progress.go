package epoch

// workKind is a kind of the work that counts as the progress of an epoch (capacity/progress.go).
type workKind int

const (
	workSummedUpdate workKind = iota
	workGatheredSums
	workSteppedSeed
	workReplicatedSeed
)

// workUnit identifies work that a node completes once in an epoch without faults. id is an update's index or a seed.
type workUnit struct {
	kind       workKind
	id, worker uint64
}

// recordWork reports unit as progress, unless this node has already completed it in the epoch.
func (r *Runner) recordWork(sealed *sealedEpoch, unit workUnit) {
	sealed.mutex.Lock()
	defer sealed.mutex.Unlock()
	sealed.isCompleted[unit] = true
	r.Capacity.RecordProgress(sealed.number, len(sealed.isCompleted))
}
