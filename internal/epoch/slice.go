package epoch

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/acfl/acfl/internal/epoch/epochpb"
)

const (
	// A worker rebuilds about maxRebuildMultiple times the mean over the workers, at most.
	maxRebuildMultiple = 2
	// An ingress keeps the updates of a group that take over minKeptSumMultiple times their sum, even if it must fetch some.
	// It probably still has the newer ones, and one owner would otherwise rebuild most of the epoch.
	minKeptSumMultiple = 2
)

// updateSlice is the part of the sealed updates that one worker sums.
type updateSlice struct {
	updateIndexes []int
	// digest identifies updateIndexes. Attempts can cut an epoch differently, and a step must not mix their sums.
	digest uint64
	// bodyBytes holds the size of the updates by seed. It is 0 for a seed that they only move.
	bodyBytes map[uint64]int
	// isRebuiltByOwner has the groups that the worker owns, and of which it rebuilds an update.
	isRebuiltByOwner map[uint64]bool
}

// selectRebuiltUpdates reports for each update whether its ingress is spared from summing it.
func (e *sealedEpoch) selectRebuiltUpdates(assignment *epochpb.Assignment) []bool {
	type source struct{ ingress, group uint64 }
	isRebuilt, bodyBytes := make([]bool, len(e.updates)), map[source]int{}
	for index, record := range e.view.SealedUpdates {
		bodyBytes[source{record.Ingress, e.updates[index].Group}] += int(record.BodyBytes)
	}
	for index, record := range e.view.SealedUpdates {
		isEvicted := record.Stamp < assignment.FirstCachedStamps[record.Ingress]
		isRebuilt[index] = !slices.Contains(assignment.Workers, record.Ingress) ||
			isEvicted && bodyBytes[source{record.Ingress, e.updates[index].Group}] <= minKeptSumMultiple*e.sumBytes
	}
	return isRebuilt
}

// cutSlices returns the slice of each worker that has one. Every node derives the same slices from assignment.
//
// An update goes to its ingress, which has the payload in memory. If that is no worker or has evicted the payload, it goes to the
// owner of its group: all owners then share the rebuilding, and a rebuilt payload crosses the links only once.
func (e *sealedEpoch) cutSlices(assignment *epochpb.Assignment) map[uint64]*updateSlice {
	workers, ownerOf := assignment.GetWorkers(), map[uint64]uint64{}
	for owner, groups := range assignGroups(e.view, assignment) {
		for _, group := range groups {
			ownerOf[group] = owner
		}
	}
	isRebuilt, totalRebuiltBytes := e.selectRebuiltUpdates(assignment), 0
	for index, record := range e.view.SealedUpdates {
		if isRebuilt[index] {
			totalRebuiltBytes += int(record.BodyBytes)
		}
	}
	cut, rebuiltBytes := map[uint64]*updateSlice{}, map[uint64]int{}
	for index, record := range e.view.SealedUpdates {
		update, worker := &e.updates[index], record.Ingress
		if isRebuilt[index] {
			if worker = ownerOf[update.Group]; rebuiltBytes[worker]*len(workers) >= maxRebuildMultiple*totalRebuiltBytes {
				worker = slices.MinFunc(workers, func(left, right uint64) int { return rebuiltBytes[left] - rebuiltBytes[right] })
			}
			rebuiltBytes[worker] += int(record.BodyBytes)
		}
		if cut[worker] == nil {
			cut[worker] = &updateSlice{bodyBytes: map[uint64]int{}, isRebuiltByOwner: map[uint64]bool{}}
		}
		slice := cut[worker]
		if isRebuilt[index] && worker == ownerOf[update.Group] {
			slice.isRebuiltByOwner[update.Group] = true
		}
		slice.updateIndexes = append(slice.updateIndexes, index)
		slice.digest = xxh3.HashSeed(binary.LittleEndian.AppendUint64(nil, uint64(index)), slice.digest)
		slice.bodyBytes[update.Group] += int(record.BodyBytes)
		slice.bodyBytes[update.Winner] += 0
		slice.bodyBytes[update.Rival] += 0
	}
	return cut
}
