package epoch

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/epoch/epochpb"
	"github.com/acfl/acfl/internal/learn/grouping"
)

const maxTestBodyBytes = 100

var testNodes, testStamps = rapid.Uint64Range(1, 8), rapid.Uint64Range(0, 3)

func drawSealedEpoch(t *rapid.T) *sealedEpoch {
	sealed := &sealedEpoch{view: &ledger.View{Catalog: &ledgerpb.Catalog{}}, sumBytes: maxTestBodyBytes}
	groupCount := rapid.Uint64Range(1, 20).Draw(t, "groupCount")
	for index := range groupCount {
		sealed.view.Catalog.Seeds = append(sealed.view.Catalog.Seeds, &ledgerpb.Seed{Id: index + 1})
	}
	for range rapid.IntRange(0, 200).Draw(t, "updateCount") {
		record := &ledgerpb.Update{
			Ingress: testNodes.Draw(t, "ingress"), BodyBytes: rapid.Uint32Range(1, maxTestBodyBytes).Draw(t, "bodyBytes"),
			Stamp: testStamps.Draw(t, "stamp"),
		}
		outcome := grouping.Outcome{Group: rapid.Uint64Range(1, groupCount).Draw(t, "group")}
		sealed.view.SealedUpdates, sealed.updates = append(sealed.view.SealedUpdates, record), append(sealed.updates, grouping.Update{Outcome: outcome})
	}
	return sealed
}

func drawAssignment(t *rapid.T) *epochpb.Assignment {
	workers := rapid.SliceOfNDistinct(testNodes, 1, 8, rapid.ID).Draw(t, "workers")
	return &epochpb.Assignment{
		Workers: workers, Owners: workers[:rapid.IntRange(1, len(workers)).Draw(t, "ownerCount")],
		FirstCachedStamps: rapid.MapOf(testNodes, testStamps).Draw(t, "firstCachedStamps"),
	}
}

func TestEachUpdateIsInOneSliceAndRebuildingIsSpread(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sealed, assignment := drawSealedEpoch(t), drawAssignment(t)
		sliceCounts, rebuiltBytes, totalBytes := make([]int, len(sealed.updates)), map[uint64]int{0: 0}, 0
		bodyBytes := map[[2]uint64]uint32{}
		for index, record := range sealed.view.SealedUpdates {
			bodyBytes[[2]uint64{record.Ingress, sealed.updates[index].Group}] += record.BodyBytes
		}
		for worker, slice := range sealed.cutSlices(assignment) {
			for _, index := range slice.updateIndexes {
				record := sealed.view.SealedUpdates[index]
				isCached := slices.Contains(assignment.Workers, record.Ingress) && (record.Stamp >= assignment.FirstCachedStamps[record.Ingress] ||
					bodyBytes[[2]uint64{record.Ingress, sealed.updates[index].Group}] > minKeptSumMultiple*maxTestBodyBytes)
				if sliceCounts[index]++; record.Ingress == worker && isCached {
					continue
				}
				if isCached || !slices.Contains(assignment.Workers, worker) {
					t.Fatalf("node %d sums an update of node %d", worker, record.Ingress)
				}
				rebuiltBytes[worker], totalBytes = rebuiltBytes[worker]+int(record.BodyBytes), totalBytes+int(record.BodyBytes)
			}
		}
		if slices.ContainsFunc(sliceCounts, func(count int) bool { return count != 1 }) {
			t.Fatalf("the updates are in %v slices, expected 1 each", sliceCounts)
		}
		limit := maxRebuildMultiple*totalBytes/len(assignment.Workers) + maxTestBodyBytes
		if slices.Max(slices.Collect(maps.Values(rebuiltBytes))) > limit {
			t.Fatalf("the workers rebuild %v bytes, expected at most %d each", rebuiltBytes, limit)
		}
	})
}

func TestSumOfAnEarlierAttemptIsUsedOnlyForTheSameUpdates(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sealed := drawSealedEpoch(t)
		earlier, later := sealed.cutSlices(drawAssignment(t)), sealed.cutSlices(drawAssignment(t))
		for worker, slice := range later {
			if earlier[worker] == nil {
				continue
			}
			sealed.setSliceSum(&sliceSum{digest: earlier[worker].digest})
			isReused := sealed.findSliceSum(slice.digest) != nil
			if isReused != slices.Equal(slice.updateIndexes, earlier[worker].updateIndexes) {
				t.Fatalf("isReused is %v for the updates %v after %v", isReused, slice.updateIndexes, earlier[worker].updateIndexes)
			}
		}
	})
}
