package engine

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

const embeddingRowCount, embeddingRowLength = 32, 64

func newEmbeddingTask(t *testing.T) *testTask {
	initialModel := make(Values, embeddingRowCount*embeddingRowLength)
	c := newTestTask(t, initialModel, []float32{1}, []float32{-1})
	c.Layout.Geometry = &tensor.Geometry{Length: len(initialModel)}
	c.Layout.Geometry.AddTensor(0, []int{embeddingRowCount, embeddingRowLength}, initialModel)
	return c
}

// newTokenUpdate returns an update for group 1, whose delta has the norm 1 and changes only the rows of tokens.
func (c *testTask) newTokenUpdate(client int, tokens ...int) testUpdate {
	update, delta := c.newMarkedUpdate(client, 1)[0], make(Values, c.Layout.ParameterCount)
	for _, token := range tokens {
		for index := range embeddingRowLength {
			delta[token*embeddingRowLength+index] += float32(1 / math.Sqrt(float64(len(tokens)*embeddingRowLength)))
		}
	}
	update.delta = delta
	return update
}

func (c *testTask) eraseClient(client byte) {
	editor := NewEditor(c.State)
	editor.EraseClient(grouping.ClientKey{client})
	c.State = editor.GetState()
}

// Two histories differ only in which of two clients typed which tokens, so their buffered sums are equal.
func TestErasureLeavesNoVectorThatShowsWhoTypedAToken(t *testing.T) {
	for seed := range uint64(12) {
		operation := []api.EventType{api.EventPin, api.EventMerge, api.EventRetire}[seed%3]
		clientCount, tokens := 2+int(seed/3)%3, rand.New(rand.NewPCG(seed, 1)).Perm(embeddingRowCount)
		runHistory := func(isSwapped bool) (*testTask, uint64) {
			c, tokenSets := newEmbeddingTask(t), slices.Collect(slices.Chunk(tokens, 4))
			if isSwapped {
				tokenSets[0], tokenSets[1] = tokenSets[1], tokenSets[0]
			}
			for range 1 + seed%2 {
				var updates []testUpdate
				for index := range clientCount {
					updates = append(updates, c.newTokenUpdate(1+index, tokenSets[index]...))
				}
				c.runEpoch(slices.Concat(updates, updates[:2]))
			}
			if operation == api.EventPin {
				return c, 1
			}
			c.applyOperation(api.Operation{Type: operation, Group: 1, Successor: 2})
			return c, 2
		}
		t.Run(fmt.Sprintf("seed %d, %s", seed, operation), func(t *testing.T) {
			first, group := runHistory(false)
			second, _ := runHistory(true)
			listDifferences := func() (names []string) {
				for name := range first.Groups[group].Vectors {
					left, right := first.readVector(group, name), second.readVector(group, name)
					if len(left) != len(right) || tensor.SquaredDistance(left, right) > 1e-6*tensor.Dot(left, left) {
						names = append(names, name)
					}
				}
				return names
			}
			differences := listDifferences()
			require.True(t, slices.Contains(differences, aggregator.SlotSums), "only %v differ before the erasure", differences)
			first.eraseClient(1)
			second.eraseClient(1)
			require.True(t, len(listDifferences()) == 0, "the vectors %v differ after the erasure", listDifferences())
		})
	}
}

func TestClientWithItsOwnRowsDoesNotDominateReleaseAfterErasure(t *testing.T) {
	c := newEmbeddingTask(t)
	newCommonUpdates := func(firstClient, count int) (updates []testUpdate) {
		for index := range count {
			updates = append(updates, c.newTokenUpdate(firstClient+index, 0))
		}
		return updates
	}
	for range 20 {
		c.runEpoch(newCommonUpdates(10, 8))
	}
	before, releasedVersion := c.readVector(1, CandidateModel), c.Groups[1].ReleasedVersion
	c.runEpoch(append(newCommonUpdates(10, 2), c.newTokenUpdate(1, 5)))
	c.eraseClient(10)
	c.runEpoch(newCommonUpdates(12, 4))
	require.True(t, c.Groups[1].ReleasedVersion > releasedVersion, "the buffer was not released after the erasure")
	change := c.readVector(1, CandidateModel)
	tensor.Axpy(-1, before, change)
	ownRow := change[5*embeddingRowLength:][:embeddingRowLength]
	share := tensor.Dot(ownRow, ownRow) / tensor.Dot(change, change)
	require.True(t, share > 0 && share <= 0.41, "one client has %v of the change's squared norm, expected above 0 and at most 0.4", share)
}

func TestRepeatedErasureRemovesSketchesThatEarlierReleaseLeft(t *testing.T) {
	c := newEmbeddingTask(t)
	c.runEpoch([]testUpdate{c.newTokenUpdate(1, 1), c.newTokenUpdate(2, 2), c.newTokenUpdate(3, 3)})
	// Release 0.4.0 removed the key, and kept the other clients' sketches.
	c.Pool.GetSeed(1).GetState().Aggregator.EraseClient(grouping.ClientKey{1}.GetContributorID())
	c.eraseClient(1)
	sketches := c.readVector(1, aggregator.SlotSketches)
	require.True(t, len(sketches) > 0 && tensor.Dot(sketches, sketches) == 0, "the buffer keeps the other clients' sketches")
}
