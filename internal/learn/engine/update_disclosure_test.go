package engine

import (
	"math"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// newClientUpdate returns a fresh update of client for group 1.
func (c *testTask) newClientUpdate(client int, delta Values) testUpdate {
	update := c.newUpdates(1, 1, c.GetBase(1), slices.Clone(delta))[0]
	update.Client = grouping.ClientKey{byte(client + 1)}
	update.scaleDelta(1)
	return update
}

// Each client repeats one delta, and is the only one to use the parameter at its own index, as with a rare token.
// The estimate reads only served models: it regresses their changes on the changes of those parameters.
func TestRegressionOverReleasesDoesNotIsolateUpdate(t *testing.T) {
	const clientCount, epochCount, clientsPerEpoch = 16, 200, 8
	c := newTraining(t, []float32{1})
	deltas := make([]Values, clientCount)
	for client := range deltas {
		deltas[client] = tensor.DrawNormal(c.random, trainingParameterCount, 0.001)
		clear(deltas[client][:clientCount])
		deltas[client][client] = 0.001
	}
	// changes has a time series for each parameter.
	changes := make([][]float32, trainingParameterCount)
	for range epochCount {
		var updates []testUpdate
		for _, client := range c.random.Perm(clientCount)[:clientsPerEpoch] {
			updates = append(updates, c.newClientUpdate(client, deltas[client]))
		}
		before := c.readVector(1, ServedModel)
		c.runEpoch(updates)
		for index, value := range c.readVector(1, ServedModel) {
			changes[index] = append(changes[index], value-before[index])
		}
	}
	// Gram-Schmidt leaves the part of the last regressor that the others do not explain.
	for index, regressor := range changes[:clientCount] {
		require.True(t, tensor.Dot(regressor, regressor) > 0, "no update of client %d was released", index)
		for _, earlier := range changes[:index] {
			tensor.Axpy(-tensor.Dot(regressor, earlier)/tensor.Dot(earlier, earlier), earlier, regressor)
		}
	}
	var estimate []float32
	for _, series := range changes[clientCount:] {
		estimate = append(estimate, tensor.Dot(series, changes[clientCount-1]))
	}
	delta := deltas[clientCount-1][clientCount:]
	cosine := float64(tensor.Dot(estimate, delta)) / math.Sqrt(float64(tensor.Dot(estimate, estimate))*float64(tensor.Dot(delta, delta)))
	require.True(t, !math.IsNaN(cosine), "the estimate is zero or non-finite")
	require.True(xfail.Mark(t), cosine*cosine <= 0.4, "the estimate has the cosine %.2f with one client's delta, expected at most the 0.63 of a 40%% share", cosine)
}

// Each client has its own columns of one shared row. The deltas of the last client are parallel, and those of each other client are orthogonal.
// Its share is a ninth if all count as parallel or all as orthogonal, and 144/240 of the actual sum.
func TestClientWithParallelDeltasDoesNotDominateRelease(t *testing.T) {
	const clientCount, deltaCount, columnsPerClient = 9, 12, 16
	const lastClientIndex = (clientCount - 1) * columnsPerClient
	c := newTestTask(t, slices.Repeat(Values{1}, clientCount*columnsPerClient), []float32{1})
	c.Layout.Geometry = &tensor.Geometry{Length: c.Layout.ParameterCount}
	c.Layout.Geometry.AddTensor(0, []int{1, c.Layout.ParameterCount}, c.InitialModel.(Values))
	newUpdate := func(index int) testUpdate {
		delta := make(Values, c.Layout.ParameterCount)
		delta[index] = 0.01
		return c.newClientUpdate(index/columnsPerClient, delta)
	}
	newOrthogonalUpdates := func(column int) (updates []testUpdate) {
		for client := range clientCount - 1 {
			updates = append(updates, newUpdate(client*columnsPerClient+column%columnsPerClient))
		}
		return updates
	}
	var updates []testUpdate
	for column := range deltaCount {
		updates = append(append(updates, newOrthogonalUpdates(column)...), newUpdate(lastClientIndex))
	}
	c.runEpoch(updates)
	// An exact bound may postpone the release until the other clients have contributed more.
	for column := deltaCount; column < 4*columnsPerClient && c.Groups[1].ReleasedVersion == 0; column++ {
		c.runEpoch(newOrthogonalUpdates(column))
	}
	change := c.readVector(1, ServedModel)
	tensor.Axpy(-1, c.InitialModel.(Values), change)
	require.True(t, change[lastClientIndex] > 0, "the last client's updates were not released")
	share := change[lastClientIndex] * change[lastClientIndex] / tensor.Dot(change, change)
	require.True(t, share <= 0.41, "one client supplies %.2f of the change's squared norm, expected at most 0.4", share)
}
