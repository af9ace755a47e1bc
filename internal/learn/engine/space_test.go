package engine

import (
	"testing"

	"github.com/acfl/acfl/internal/learn/aggregator"
)

// listStoredVectors returns the size of each distinct vector of the groups, by its address.
func (c *testTask) listStoredVectors() map[*float32]int {
	sizes := map[*float32]int{}
	for _, group := range c.Groups {
		for _, vector := range group.ListStoredVectors() {
			if values, isStored := vector.(Values); isStored && len(values) > 0 {
				sizes[&values[0]] = 4 * len(values)
			}
		}
	}
	return sizes
}

// Nodes reserve disk space by these counts, so a new vector must raise them.
func TestStepComputesNoMoreVectorsThanTheBoundCounts(t *testing.T) {
	const parameterCount = 1000
	c, delta := newTestTask(t, make(Values, parameterCount), []float32{1}), make(Values, parameterCount)
	maxCounts := map[bool]int{}
	for epoch, updateCount := range []int{1, 1, 50, 1, 50, 50, 1} {
		delta[epoch] = 1
		before, computedBytes := c.listStoredVectors(), 0
		c.runEpoch(c.newUpdates(updateCount, 1, c.GetBase(1), delta))
		for address, size := range c.listStoredVectors() {
			computedBytes += size - before[address]
		}
		if bound := c.GetFootprint().BoundEpochBytes(1, updateCount); int64(computedBytes) > bound {
			t.Errorf("epoch %d computed %d bytes, and the bound is %d", epoch, computedBytes, bound)
		}
		// The bound counts the sketches apart from the model-sized vectors, since their length is limited.
		computedBytes -= 4 * len(c.readVector(1, aggregator.SlotSketches))
		isReleased := updateCount > 1
		maxCounts[isReleased] = max(maxCounts[isReleased], computedBytes/(4*parameterCount))
	}
	if maxCounts[false] > bufferedVectorCount || maxCounts[true] > releasedVectorCount || maxCounts[true] <= maxCounts[false] {
		t.Errorf("a group computed %d vectors without a release and %d with one, expected at most %d and %d",
			maxCounts[false], maxCounts[true], bufferedVectorCount, releasedVectorCount)
	}
}

func TestBoundCountsTheCoverageOfALargeSignature(t *testing.T) {
	c := newTrainedGroups(t, append([]float32{10}, make([]float32, 16*trainingParameterCount)...))
	if byteCount := 4 * (c.Layout.SignatureSize + len(c.readVector(1, "entry vector 1"))); byteCount > int(c.GetFootprint().BoundEpochBytes(len(c.Groups), 1)) {
		t.Errorf("the centroid and the coverage take %d bytes, and the bound is %d", byteCount, int(c.GetFootprint().BoundEpochBytes(len(c.Groups), 1)))
	}
}

// Nodes plan their disks by the footprint, so a new vector must raise it.
func TestAgedGroupStoresNoMoreThanItsFootprint(t *testing.T) {
	const parameterCount, epochCount, epochSeconds = 1000, 800, 600
	c, delta := newTestTask(t, make(Values, parameterCount), []float32{1}), make(Values, parameterCount)
	footprint, maxBytes := c.GetFootprint(), int64(0)
	for epoch := range epochCount {
		delta[epoch] = 1
		c.TaskTime += epochSeconds
		c.runEpoch(c.newUpdates([]int{1, 10}[epoch%2], 1, c.GetBase(1), delta))
		sizes := c.listStoredVectors()
		for _, entry := range c.Groups[1].ListEntries() {
			sizes[&entry.Model.(Values)[0]] = 4 * parameterCount
		}
		byteCount := int64(len(c.Groups[1].Checkpoints) * 4 * parameterCount)
		for _, size := range sizes {
			byteCount += int64(size)
		}
		maxBytes = max(maxBytes, byteCount)
	}
	bound := footprint.DownloadableBytes + footprint.OwnedBytes + footprint.FormerBytes
	if maxBytes > bound || maxBytes < bound/4 {
		t.Errorf("the group stored up to %d bytes, and its footprint is %d", maxBytes, bound)
	}
}
