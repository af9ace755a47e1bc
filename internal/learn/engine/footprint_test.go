package engine

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// vectorSizes has the stored size of each distinct vector, by its address.
type vectorSizes map[any]int64

func (c *testTask) listStoredVectors() vectorSizes {
	sizes := vectorSizes{}
	for _, group := range c.Groups {
		for _, vector := range group.ListStoredVectors() {
			if rounded, isRounded := vector.(*Rounded); isRounded {
				sizes[rounded] = int64(len(rounded.Data))
			} else if values := vector.(Values); len(values) > 0 {
				sizes[&values[0]] = 4 * int64(len(values))
			}
		}
	}
	delete(sizes, &c.InitialModel.(Values)[0])
	return sizes
}

// sumBytes leaves out the vectors of excluded.
func (s vectorSizes) sumBytes(excluded vectorSizes) (byteCount int64) {
	for address, size := range s {
		byteCount += size - excluded[address]
	}
	return byteCount
}

// runMeasuredEpoch compares the bytes that an epoch writes, and that the task then stores, with the footprint.
func (c *testTask) runMeasuredEpoch(updateCount int, runEpoch func()) (writtenBytes, storedBytes int64) {
	c.t.Helper()
	before := c.listStoredVectors()
	runEpoch()
	after, footprint, groupCount := c.listStoredVectors(), c.GetFootprint(), len(c.Groups)
	writtenBytes, storedBytes = after.sumBytes(before), after.sumBytes(nil)
	writeBound, storeBound := footprint.BoundEpochBytes(groupCount, updateCount), footprint.TaskBytes+int64(groupCount)*footprint.GroupBytes
	require.True(c.t, writtenBytes <= writeBound, "version %d wrote %d bytes, and the bound is %d", c.Version, writtenBytes, writeBound)
	require.True(c.t, storedBytes <= storeBound, "version %d stores %d bytes, and the bound is %d", c.Version, storedBytes, storeBound)
	return writtenBytes, storedBytes
}

// Nodes plan and reserve disk space by the footprint, so a new vector must raise it.
func TestCheckedGroupWithPausesAndMergesStaysWithinItsFootprint(t *testing.T) {
	c, maxModelCount := newCheckedTraining(t, testCentroids...), 0
	c.clientRate, c.evaluatorShare = 0.05, 0.5
	for epoch := range 400 {
		ids := slices.Sorted(maps.Keys(c.Groups))
		c.TaskTime += 1200
		c.optima[1] = tensor.DrawNormal(c.random, trainingParameterCount, 0.02)
		tensor.Axpy(1, c.readVector(1, CandidateModel), c.optima[1])
		tensor.Axpy(0.5, c.optima[2], c.optima[1])
		updates := c.runRounds([]int{2, 30}[epoch%2], 1)
		c.runMeasuredEpoch(len(updates), func() { c.runEpoch(updates, c.reports[c.Version]...) })
		switch {
		case epoch == 300 || epoch == 350:
			c.applyOperation(api.Operation{Type: map[int]api.EventType{300: api.EventPause, 350: api.EventResume}[epoch]})
		case epoch < 100 && epoch%10 == 0 && len(ids) == 1:
			c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, testCentroids...)
		case epoch%10 == 5 && len(ids) > 1:
			c.applyOperation(api.Operation{Type: api.EventMerge, Group: ids[1], Successor: 1})
		}
		// The references are counted, since the sharing of vectors is not guaranteed.
		group, modelCount := c.Groups[1], 0
		for name := range group.Vectors {
			if getUnit(name) != UnitBuffer && name != ReleasedSum && name != secondMoments {
				modelCount++
			}
		}
		periodic := slices.DeleteFunc(slices.Clone(group.Checkpoints), func(checkpoint *Checkpoint) bool { return checkpoint.Fold != nil })
		maxModelCount = max(maxModelCount, modelCount+len(periodic)+2)
	}
	require.True(t, maxModelCount == groupModelCount, "the group had up to %d models, expected %d", maxModelCount, groupModelCount)
}

func TestAgedGroupOfALargeModelStoresAtMostEightTimesItsSize(t *testing.T) {
	const rowCount, columnCount, modelBytes = 64, 128, 4 * 64 * 128
	random := rand.New(rand.NewPCG(1, 1))
	c := newTestTask(t, tensor.DrawNormal(random, rowCount*columnCount, 1), []float32{1})
	c.Layout.Geometry = &tensor.Geometry{Length: rowCount * columnCount}
	c.Layout.Geometry.AddTensor(0, []int{rowCount, columnCount}, c.InitialModel.(Values))
	delete(c.Groups[1].Vectors, ReleasedSum)
	var maxWrittenBytes, maxStoredBytes int64
	for epoch := range 200 {
		c.TaskTime += 2400
		updates := c.newUpdates([]int{1, 10}[epoch%2], 1, c.GetBase(1), Values(tensor.DrawNormal(random, rowCount*columnCount, 0.011)))
		writtenBytes, storedBytes := c.runMeasuredEpoch(len(updates), func() { c.runEpoch(updates) })
		maxWrittenBytes, maxStoredBytes = max(maxWrittenBytes, writtenBytes), max(maxStoredBytes, storedBytes)
	}
	require.True(t, maxWrittenBytes <= 2*modelBytes, "an epoch wrote %.2f times the model", float64(maxWrittenBytes)/modelBytes)
	require.True(t, maxStoredBytes <= 8*modelBytes, "the group stored %.2f times the model", float64(maxStoredBytes)/modelBytes)
	t.Logf("written %.2f M, stored %.2f M, bound %.2f M",
		float64(maxWrittenBytes)/modelBytes, float64(maxStoredBytes)/modelBytes, float64(c.GetFootprint().GroupBytes)/modelBytes)
}

func TestSnapshotsGoToTheHistoryThatClientsTrainFrom(t *testing.T) {
	// Every client of a small task is sampled, and so trains from the candidate. Few of a large and busy one are.
	for clientCount, expectedCount := range map[uint64]int{100: maxSnapshotCount - minSnapshotCount, 1e6: minSnapshotCount} {
		c := newCheckedTraining(t, []float32{1})
		c.clientRate, c.ClientCount = 0.001, clientCount
		for range 60 {
			c.TaskTime++
			c.runEpoch(c.runRounds(200, 1), c.reports[c.Version]...)
		}
		count, laggingCount := len(c.Pool.GetSeed(1).GetState().Optimizer.Snapshots), len(c.Groups[1].Check.LaggingSnapshots)
		require.True(t, count == expectedCount && count+laggingCount == maxSnapshotCount,
			"with %d clients, the candidate has %d snapshots and the head %d, expected %d of %d", clientCount, count, laggingCount, expectedCount, maxSnapshotCount)
	}
}

func TestBoundCountsTheCoverageOfALargeSignature(t *testing.T) {
	c := newTrainedGroups(t, append([]float32{10}, make([]float32, 16*trainingParameterCount)...))
	byteCount, bound := 4*int64(c.Layout.SignatureSize+len(c.readVector(1, "entry vector 1"))), c.GetFootprint().BoundEpochBytes(len(c.Groups), 1)
	require.True(t, byteCount <= bound, "the centroid and the coverage take %d bytes, and the bound is %d", byteCount, bound)
}
