package engine

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/privacy"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

const testWindowSeconds = 6 * secondsPerHour

// newPrivateTask returns a task whose releases all have the same noise.
func newPrivateTask(t *testing.T, epsilon float64, parameterCount int, centroids ...[]float32) *testTask {
	c := newTestTask(t, make(Values, parameterCount), centroids...)
	c.Privacy = privacy.NewMechanism(api.PrivacyOptions{Epsilon: epsilon, WindowSeconds: testWindowSeconds, ClipNorm: 1})
	c.Privacy.GenerateKey = func() [32]byte { return [32]byte{} }
	return c
}

func (c *testTask) closeWindow() {
	epoch, groups := c.PlanEpoch(nil, nil, c.TaskTime+testWindowSeconds), map[uint64]*Group{}
	var seeds []*grouping.Seed
	for id := range c.Groups {
		seed, group, err := epoch.StepSeed(c.t.Context(), id, Sums{})
		require.NoError(c.t, err)
		seeds, groups[id] = append(seeds, seed), group
	}
	c.State = epoch.BuildState(seeds, groups)
}

func (c *testTask) addProtectedUpdates(count int, group uint64, delta Values) {
	updates := c.newUpdates(count, group, c.GetBase(group), delta)
	for index := range updates {
		updates[index].IsProtected = true
	}
	c.runEpoch(updates)
}

// Two tasks differ in every protected update, and a merge, a split and a pause follow. All that clients can see must be equal until a release.
func TestProtectedUpdatesReachClientsOnlyThroughARelease(t *testing.T) {
	var tasks [2]*testTask
	for index := range tasks {
		c := newPrivateTask(t, 3.3, 2, []float32{1, 0}, []float32{0, 1})
		c.addProtectedUpdates(200, 2, Values{0, 1})
		c.closeWindow()
		c.runEpoch(nil)
		c.addProtectedUpdates(1+300*index, uint64(1+index), Values{float32(index), 1})
		c.applyOperation(api.Operation{Type: api.EventMerge, Group: 2, Successor: 1})
		c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, []float32{1, 0}, []float32{0, 1})
		c.applyOperation(api.Operation{Type: api.EventPause, Group: 3})
		tasks[index] = c
	}
	for id, group := range tasks[0].Groups {
		for name := range group.Vectors {
			if IsDownloadable(name) && !slices.Equal(tasks[0].readVector(id, name), tasks[1].readVector(id, name)) || tasks[0].GetBase(id) != tasks[1].GetBase(id) {
				t.Errorf("vector %q or the base of group %d depends on unreleased updates", name, id)
			}
		}
	}
	for _, c := range tasks {
		c.closeWindow()
		c.runEpoch(nil)
	}
	if without, with := tasks[0].readVector(1, ServedModel), tasks[1].readVector(1, ServedModel); with[0]-without[0] < 0.5 {
		t.Errorf("the released models are %v and %v, expected the merged group's updates in the second", without, with)
	}
}

func TestPrivateReleasesShareTheEpochBudgetAndNeverJoinTwoWindows(t *testing.T) {
	const parameterCount = nodeStepBytes / 4
	c := newPrivateTask(t, 1e6, 1, []float32{1, 0}, []float32{0, 1}, []float32{-1, 0})
	c.addProtectedUpdates(1, 3, Values{1})
	c.closeWindow()
	large := *c.State
	if large.Layout.ParameterCount = parameterCount; len(large.PlanEpoch(nil, nil, c.TaskTime).isReleasePlanned) != 1 || !large.PlanEpoch(nil, nil, c.TaskTime).isReleasePlanned[1] {
		t.Error("expected only the empty group 1 to be released, since the order must not depend on unreleased updates")
	}
	if count := len(large.PlanEpoch(nil, nil, c.TaskTime+testWindowSeconds).isReleasePlanned); count != 3 {
		t.Errorf("the end of the next window releases %d groups, expected 3", count)
	}
	c.addProtectedUpdates(5, 3, Values{-1})
	if counts, model := c.Pool.GetSeed(3).GetState().Aggregator.CountUpdates(), c.readVector(3, ServedModel); counts.Released != 1 || counts.Buffered != 5 || model[0] < 1 {
		t.Errorf("the counts are %+v and the model is %v, expected only the closed window's update in it", counts, model)
	}
}

func TestEmptyPrivateGroupFollowsOnlyARelatedParent(t *testing.T) {
	const parameterCount = 256
	c, random := newPrivateTask(t, 3.3, parameterCount, []float32{1, 0}, []float32{1, 0.2}, []float32{0, 1}), rand.New(rand.NewPCG(1, 1))
	c.Privacy.GenerateKey = func() [32]byte { return [32]byte{byte(c.Version)} }
	delta := tensor.DrawNormal(random, parameterCount, 1)
	for range 30 {
		c.addProtectedUpdates(2000, 1, delta)
		c.closeWindow()
		c.runEpoch(nil)
		c.runEpoch(nil)
	}
	parent := c.readVector(1, ServedModel)
	measureDistance := func(id uint64) float64 {
		return math.Sqrt(float64(tensor.SquaredDistance(c.readVector(id, ServedModel), parent) / tensor.Dot(parent, parent)))
	}
	if child, unrelated := measureDistance(2), measureDistance(3); child > 0.02 || unrelated < 0.98 {
		t.Errorf("the child and the unrelated group are at %.3f and %.3f of the parent's movement from it, expected 0 and 1", child, unrelated)
	}
}

func TestNoisyMassMeasuresTheGroupsWithoutACohort(t *testing.T) {
	c := newPrivateTask(t, 3.3, 1, []float32{1, 0}, []float32{0, 1})
	for _, seed := range c.Pool.ListSeeds() {
		seed.GetState().Support = 0
	}
	c.addProtectedUpdates(2000, 2, Values{1})
	c.closeWindow()
	c.runEpoch(nil)
	if group := c.Pool.GetDefaultGroup(); group != 2 {
		t.Errorf("the default group is %d, expected the trained group 2", group)
	}
	trained := c.readVector(2, ServedModel)[0]
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: 2, Successor: 1})
	if merged := c.readVector(1, ServedModel)[0]; merged < 0.9*trained {
		t.Errorf("the merge into an empty group serves %v, expected about the trained %v", merged, trained)
	}
}

func TestBusyRowsLeaveTheirNormToTheOthers(t *testing.T) {
	const parameterCount, rareIndex = 1024, 1000
	c, delta := newPrivateTask(t, 1e6, parameterCount, []float32{1, 0}), make(Values, parameterCount)
	delta[0], delta[rareIndex] = 10, 1
	c.addProtectedUpdates(1, 1, delta)
	c.closeWindow()
	c.runEpoch(nil)
	first := require.Value(c.Groups[1].ReadWorkingModel(t.Context()))
	c.addProtectedUpdates(1, 1, delta)
	second := require.Value(c.Groups[1].ReadWorkingModel(t.Context()))
	tensor.Axpy(-1, first, second)
	if normRatio := tensor.Dot(second, second) / tensor.Dot(first, first); second[rareIndex] < 5*first[rareIndex] || math.Abs(float64(normRatio)-1) > 1e-3 {
		t.Errorf("the rare row went from %v to %v, and the squared norm changed by a factor of %v", first[rareIndex], second[rareIndex], normRatio)
	}
}

func TestPrivateStepKeepsItsStateBetweenReleases(t *testing.T) {
	c := newPrivateTask(t, 1e6, 1, []float32{1, 0})
	for _, sign := range []float32{1, -1, 1} {
		c.addProtectedUpdates(1, 1, Values{sign})
		c.closeWindow()
		c.runEpoch(nil)
	}
	if state := c.Pool.GetSeed(1).GetState().Aggregator; state.Backoff < 1.5 || state.NoiseEnergy < 32 {
		t.Errorf("the state is %v, expected the backoff of two overshoots and the noise of three windows", state)
	}
}

func TestPrivateGroupApproachesOnlyARelatedPeer(t *testing.T) {
	for _, isRelated := range []bool{true, false} {
		var changes []float32
		for _, peerValue := range []float32{0, 1, 1e6} {
			c := newPrivateTask(t, 3.3, 256, []float32{1, 0}, map[bool][]float32{true: {1, 0.2}, false: {0, 1}}[isRelated])
			c.Groups[2].Head.Model, c.Pool.GetSeed(2).GetState().Aggregator.MeanMass = slices.Repeat(Values{peerValue}, 256), 64
			c.Pool.GetSeed(1).GetState().Aggregator.MeanMass = 64
			c.addProtectedUpdates(700, 1, make(Values, 256))
			c.closeWindow()
			c.runEpoch(nil)
			changes = append(changes, c.readVector(1, ServedModel)[0])
		}
		// Every release has the same noise.
		if near, far := changes[1]-changes[0], changes[2]-changes[0]; (near > 0.01) != isRelated || far > 1 {
			t.Errorf("with isRelated %t, a peer at 1 moves the model by %v, and one at 1e6 by %v", isRelated, near, far)
		}
	}
}
