package engine

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// trainFixedClient returns an update of one of the 4 clients of a group that is too small to release.
func (c *training) trainFixedClient(group uint64) []testUpdate {
	updates := c.trainClients(1, group)
	updates[0].Client = grouping.ClientKey{byte(c.Version % 4)}
	return updates
}

// groupFaults alter the updates of a whole group.
var groupFaults = map[string]func(*testUpdate){
	"huge":     func(u *testUpdate) { u.scaleDelta(min(1e5, 1e6/u.DeltaNorm)) },
	"tenfold":  func(u *testUpdate) { u.scaleDelta(min(10, 1e6/u.DeltaNorm)) },
	"negated":  func(u *testUpdate) { u.scaleDelta(-min(1, 1e6/u.DeltaNorm)) },
	"tiny":     func(u *testUpdate) { u.scaleDelta(1e-6) },
	"drifting": func(u *testUpdate) { u.addOffset(0.002 * float32(u.BaseVersion)) },
	"biased":   func(u *testUpdate) { u.addOffset(0.2) },
}

func (u *testUpdate) addOffset(offset float32) {
	for index := range trainingParameterCount {
		u.delta.(Values)[index] += offset
	}
	u.scaleDelta(1)
}

// The loss is half the mean squared error, which is the excess log loss of a unit Gaussian. It starts at about 0.5.
func TestFaultyGroupDoesNotRaiseTheLossOfAnother(t *testing.T) {
	const faulty, relative, unrelated, tiny = 1, 2, 3, 4
	for name, alterUpdate := range groupFaults {
		for _, firstFaultyEpoch := range []int{0, 40} {
			t.Run(fmt.Sprint(name, firstFaultyEpoch), func(t *testing.T) {
				c := newTraining(t, []float32{10, 0}, []float32{10, 1}, []float32{-10, 0}, []float32{10, -1})
				c.ClientCount, c.clientRate, c.optima[unrelated] = 100, 0.3, tensor.DrawNormal(c.random, trainingParameterCount, 0.7)
				for _, seed := range c.Pool.ListSeeds() {
					seed.GetState().SquaredRadius = &grouping.RunningMedian{Value: 10}
				}
				lowestLosses := map[uint64]float64{relative: math.Inf(1), unrelated: math.Inf(1), tiny: math.Inf(1)}
				for epoch := range firstFaultyEpoch + 100 {
					updates := c.trainClients(40, faulty)
					for index := 0; epoch >= firstFaultyEpoch && index < len(updates); index++ {
						alterUpdate(&updates[index])
					}
					// This honest client checked in to the faulty group, and its update goes to the relative.
					moved := c.trainClients(1, faulty)
					moved[0].Group = relative
					c.runEpoch(slices.Concat(updates, moved, c.trainClients(6, relative), c.trainClients(6, unrelated), c.trainFixedClient(tiny)))
					for group, lowestLoss := range lowestLosses {
						loss := math.Pow(c.measureError(group), 2) / 2
						if lowestLosses[group] = min(lowestLoss, loss); !(loss < lowestLoss+0.02) {
							t.Fatalf("the loss of group %d rose from %.4f to %.4f in epoch %d", group, lowestLoss, loss, epoch)
						}
					}
				}
				c.expectErrorBelow(relative, 0.2)
				c.expectErrorBelow(unrelated, 0.2)
			})
		}
	}
}

// The faulty group's clients report no losses, so its candidate is never reset.
func TestCheckedGroupLearnsBesideAFaultyOne(t *testing.T) {
	const faulty, relative = 1, 2
	for name, alterUpdate := range groupFaults {
		for _, firstFaultyEpoch := range []int{0, 40} {
			t.Run(fmt.Sprint(name, firstFaultyEpoch), func(t *testing.T) {
				c := newCheckedTraining(t, []float32{10, 0}, []float32{10, 1})
				c.clientRate = 0.3
				for _, seed := range c.Pool.ListSeeds() {
					seed.GetState().SquaredRadius = &grouping.RunningMedian{Value: 10}
				}
				lowestLoss := math.Inf(1)
				for epoch := range firstFaultyEpoch + 100 {
					updates := c.trainClients(40, faulty)
					for index := 0; epoch >= firstFaultyEpoch && index < len(updates); index++ {
						alterUpdate(&updates[index])
					}
					c.runEpoch(append(updates, c.runRounds(6, relative)...), c.reports[c.Version]...)
					c.TaskTime += 300
					loss := math.Pow(c.measureError(relative), 2) / 2
					if lowestLoss = min(lowestLoss, loss); !(loss < lowestLoss+0.02) {
						t.Fatalf("the loss rose from %.4f to %.4f in epoch %d", lowestLoss, loss, epoch)
					}
				}
				c.expectErrorBelow(relative, 0.2)
			})
		}
	}
}

func TestGroupTooSmallToReleaseIsServedOnlyWhatOthersReleased(t *testing.T) {
	const large, tiny, privateIndex = 1, 2, 0
	c := newTraining(t, []float32{10, 0}, []float32{10, 1})
	c.clientRate = 0.2
	initialModel := c.readVector(tiny, ServedModel)
	for range 60 {
		updates := slices.Concat(c.trainFixedClient(tiny), c.trainClients(20, large))
		for _, update := range updates[1:] {
			update.delta.(Values)[privateIndex] = 0
		}
		c.runEpoch(updates)
	}
	c.expectErrorBelow(tiny, 0.15)
	if change := c.readVector(tiny, ServedModel)[privateIndex] - initialModel[privateIndex]; math.Abs(float64(change)) > 1e-5 {
		t.Errorf("the parameter that only the 4 clients train changed by %v, expected 0", change)
	}
	if counts := c.Pool.GetSeed(tiny).GetState().Aggregator.CountUpdates(); counts.Buffered != 60 {
		t.Errorf("the counts are %+v, expected 60 buffered updates", counts)
	}
}

func TestTaskOfFourClientsExplainsItsWaitAndReleasesOnceTheSettingAllows(t *testing.T) {
	c := newTraining(t, []float32{1})
	initialModel := c.readVector(1, ServedModel)
	for range 20 {
		c.runEpoch(c.trainFixedClient(1))
	}
	c.expectVector(1, ServedModel, initialModel...)
	const expected = "20 updates stay unreleased, because their client count is 4 and min_release_clients is 5."
	if reason := c.DescribeRelease(1).Reason; !strings.HasPrefix(reason, expected) {
		t.Errorf("the reason is %q, expected the prefix %q", reason, expected)
	}
	c.setMinReleaseClients(4)
	c.runEpoch(nil)
	c.expectErrorBelow(1, 0.6)
}

func TestPriorKeepsASmallGroupFromFittingItsClientsNoise(t *testing.T) {
	const large, small, clientCount = 1, 2, 6
	c := newTraining(t, []float32{10, 0}, []float32{10, 1})
	c.ClientCount, c.clientRate, c.clientNoise = 100, 0.3, 0
	c.Pool.GetSeed(small).GetState().SquaredRadius = &grouping.RunningMedian{Value: 10}
	personalOffsets := tensor.DrawNormal(c.random, clientCount*trainingParameterCount, 0.5)
	for range 100 {
		updates := c.trainClients(clientCount, small)
		for index := range updates {
			tensor.Axpy(c.clientRate, personalOffsets[index*trainingParameterCount:][:trainingParameterCount], updates[index].delta.(Values))
			updates[index].scaleDelta(1)
		}
		c.runEpoch(append(updates, c.trainClients(50, large)...))
	}
	// The mean of the personal optima has the error 0.5 / sqrt(6) = 0.2.
	c.expectErrorBelow(small, 0.15)
}

func TestGroupTooSmallToReleaseTakesOnlyStatisticsNearItsOwn(t *testing.T) {
	const large, tiny = 2, 3
	for largeVariance, isTaken := range map[float32]bool{4: true, 1e6: false} {
		c := newVarianceTask(t, 1)
		for range 40 {
			updates := c.newVarianceUpdates(1, tiny, 5)
			updates[0].Client = grouping.ClientKey{byte(c.Version % 4)}
			c.runEpoch(append(updates, c.newVarianceUpdates(20, large, largeVariance)...))
		}
		if model := c.readVector(tiny, ServedModel); (model[0] > 0) != isTaken || (model[1] > 1.2) != isTaken || model[1] > 4 {
			t.Errorf("beside a group with the variance %v the model is %v; expected a mix with that group's: %t", largeVariance, model, isTaken)
		}
	}
}

func TestPredictionDoesNotReplaceReleasedUpdates(t *testing.T) {
	const tiny, large = 1, 2
	c := newTestTask(t, make(Values, 2), []float32{10, 0}, []float32{10, 1})
	c.runEpoch(slices.Concat(c.newUpdates(5, tiny, c.GetBase(tiny), Values{0, 1}), c.newUpdates(5, large, c.GetBase(large), Values{1, 0})))
	expected := c.readVector(tiny, ServedModel)
	for range 20 {
		c.runEpoch(c.newMarkedUpdate(0, 1))
	}
	c.expectVector(tiny, ServedModel, expected...)
}

// Each group has one release. The clients that report afterwards support the other group's.
func TestOnlyASmallGroupAddsAPredictionToItsRelease(t *testing.T) {
	const group, other = 1, 2
	for _, test := range []struct {
		releasedCount, clientCount int
		isFollowed                 bool
	}{{5, 4, true}, {5, 1, false}, {30, 1, false}, {30, 4, false}} {
		c := newTestTask(t, make(Values, 2), []float32{10, 0}, []float32{10, 1})
		released := c.newUpdates(test.releasedCount, group, c.GetBase(group), Values{0, 1})
		c.runEpoch(slices.Concat(released, c.newUpdates(5, other, c.GetBase(other), Values{1, 0})))
		expected := c.readVector(group, ServedModel)
		for index := range 80 {
			updates := c.newUpdates(1, group, c.GetBase(group), Values{1, 0})
			updates[0].Client = released[index%test.clientCount].Client
			c.runEpoch(updates)
		}
		if test.isFollowed {
			expected[0] = c.readVector(other, ServedModel)[0]
		}
		c.expectVector(group, ServedModel, expected...)
	}
}
