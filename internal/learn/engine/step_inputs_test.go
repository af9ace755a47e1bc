package engine

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestStepInputsAreTheModelsThatTheStepReads(t *testing.T) {
	c := newManyGroups(t)
	for id := uint64(1); id <= 20; id++ {
		// The updates of the first epoch are stale in the second, so it reads a snapshot.
		updates := c.listUpdates(id)
		c.trainGroups(id)
		updates = append(updates, c.listUpdates(id)...)
		counted, vectors := &testTask{NewEditor(c.State).GetState(), t}, map[*countedVector]string{}
		for groupID, group := range c.Groups {
			counted.Groups[groupID] = group.clone()
			for name, vector := range group.Vectors {
				if isSnapshot(name) || slices.Contains([]string{CandidateModel, trailingModel, priorModel, trunkModel}, name) {
					wrapped := &countedVector{vector, new(int)}
					counted.Groups[groupID].Vectors[name], vectors[wrapped] = wrapped, name
				}
			}
		}
		epoch, sums := counted.planEpoch(updates), Sums{}
		for index, update := range updates {
			epoch.AddDelta(sums, index, update.delta)
		}
		inputs := epoch.ListStepInputs(id)
		_, _, err := epoch.StepSeed(t.Context(), id, sums)
		require.NoError(t, err)
		require.True(t, len(inputs) >= 4, "group %d has %d inputs, expected at least 4", id, len(inputs))
		for vector, name := range vectors {
			isListed := slices.ContainsFunc(inputs, func(input Vector) bool { return input == Vector(vector) })
			require.True(t, isListed == (*vector.readCount > 0),
				"the step of group %d has read a vector %q %d times; listed: %v", id, name, *vector.readCount, isListed)
		}
	}
}
