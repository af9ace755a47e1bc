package epoch

import (
	"math"
	"testing"

	"pgregory.net/rapid"

	"github.com/acfl/acfl/internal/testutil/require"
)

// scheduleRun describes the epochs of a steady load whose groups have Zipf sizes.
type scheduleRun struct {
	groupCount, ownerCount, maxStepCount, maxHeldCount         int
	modelBytes, uploadBytes, updatesPerSecond, intervalSeconds float64
	// flushSeconds, if not 0, is the time of a flush.
	flushSeconds float64
}

type scheduleResult struct {
	stepsPerSecond, maxWaitedSeconds, flushDurationSeconds float64
	maxHeldCount, maxOwnerStepCount                        int
}

// assignOwners returns the owner of each group.
func (r scheduleRun) assignOwners() map[uint64]uint64 {
	ids, owners := make([]uint64, max(r.groupCount, r.ownerCount)), map[uint64]uint64{}
	for index := range ids {
		ids[index] = uint64(index + 1)
	}
	for owner, groups := range assignSeeds(ids[:r.groupCount], ids[:r.ownerCount]) {
		for _, group := range groups {
			owners[group] = owner
		}
	}
	return owners
}

func (r scheduleRun) simulateEpochs(t require.TestingT, durationSeconds float64) (result scheduleResult) {
	var harmonicSum float64
	for rank := range r.groupCount {
		harmonicSum += 1 / float64(rank+1)
	}
	owners := r.assignOwners()
	s, backlogs, arrivedCounts := newScheduler(), map[uint64]*backlog{}, make([]float64, r.groupCount)
	limits := sealLimits{
		modelBytes: r.modelBytes, uploadedBytes: r.uploadBytes * r.updatesPerSecond * r.intervalSeconds, elapsedSeconds: r.intervalSeconds,
		waitLimitSeconds: computeWaitLimit(r.modelBytes, math.Inf(1)),
		maxStepCount:     r.maxStepCount, ownerCount: r.ownerCount, maxHeldCount: r.maxHeldCount,
	}
	for epoch := range int(durationSeconds / r.intervalSeconds) {
		for rank := range r.groupCount {
			arrivedCounts[rank] += r.updatesPerSecond * r.intervalSeconds / float64(rank+1) / harmonicSum
			group, count := uint64(rank+1), int(arrivedCounts[rank])
			if arrivedCounts[rank] -= float64(count); backlogs[group] == nil && count > 0 {
				backlogs[group] = &backlog{group: group, owner: owners[group]}
			}
			if b := backlogs[group]; b != nil {
				b.updateCount, b.waitedSeconds = b.updateCount+count, b.waitedSeconds+r.intervalSeconds
				b.isFlushed = b.isFlushed || r.flushSeconds != 0 && epoch == int(r.flushSeconds/r.intervalSeconds)
				result.maxWaitedSeconds = max(result.maxWaitedSeconds, b.waitedSeconds)
			}
		}
		isDue, stepCounts, heldCount := s.selectDueGroups(backlogs, limits), map[uint64]int{}, 0
		require.True(t, len(isDue) <= r.maxStepCount, "an epoch steps %d groups, expected at most %d", len(isDue), r.maxStepCount)
		for group, b := range backlogs {
			if isDue[group] {
				stepCounts[b.owner]++
				result.maxOwnerStepCount = max(result.maxOwnerStepCount, stepCounts[b.owner])
				delete(backlogs, group)
			} else {
				if heldCount += b.updateCount; b.isFlushed {
					result.flushDurationSeconds = float64(epoch+1)*r.intervalSeconds - r.flushSeconds
				}
			}
		}
		result.stepsPerSecond += float64(len(isDue)) / durationSeconds
		result.maxHeldCount = max(result.maxHeldCount, heldCount)
	}
	return result
}

// Under any steady load the steps are paid for by the uploads or by the waits, and no group starves.
func TestStepsFollowTheUploadsAndStarveNoGroup(t *testing.T) {
	const durationSeconds = 900
	rapid.Check(t, func(t *rapid.T) {
		ownerCount, ownerStepCount := rapid.IntRange(1, 24).Draw(t, "owners"), rapid.IntRange(1, 4).Draw(t, "steps of an owner")
		r := scheduleRun{
			groupCount: rapid.IntRange(1, 100).Draw(t, "groups"), ownerCount: ownerCount,
			maxStepCount: ownerCount * ownerStepCount, maxHeldCount: math.MaxInt,
			modelBytes:       rapid.Float64Range(1e4, 1.4e8).Draw(t, "model bytes"),
			updatesPerSecond: rapid.Float64Range(0.1, 2000).Draw(t, "rate"),
			intervalSeconds:  rapid.Float64Range(2, 10).Draw(t, "interval"),
		}
		r.uploadBytes = r.modelBytes / rapid.Float64Range(1, 32).Draw(t, "compression")
		result, waitLimit := r.simulateEpochs(t, durationSeconds), computeWaitLimit(r.modelBytes, math.Inf(1))
		require.True(t, result.maxOwnerStepCount <= ownerStepCount, "an owner has %d steps in one epoch", result.maxOwnerStepCount)
		paidBytes := max(r.uploadBytes*r.updatesPerSecond/uploadBytesPerStepByte, minStepBytesPerSecond) +
			(maxSavedBytes+r.modelBytes)/durationSeconds
		maxRate := paidBytes/r.modelBytes + float64(r.groupCount)/waitLimit
		require.True(t, result.stepsPerSecond <= maxRate, "%.2f steps a second, expected at most %.2f", result.stepsPerSecond, maxRate)
		// At worst all groups are overdue together, and have one owner.
		maxSeconds := waitLimit + r.intervalSeconds*float64(r.groupCount/ownerStepCount+2)
		require.True(t, result.maxWaitedSeconds <= maxSeconds,
			"a group waits %.0f s, expected at most %.0f", result.maxWaitedSeconds, maxSeconds)
	})
}

// A group that steps at a rate proportional to the square root of its updates' holds the fewest of them.
func TestScheduleHoldsAboutTheFewestUpdatesForItsSteps(t *testing.T) {
	for _, r := range []scheduleRun{
		{240, 8, 24, math.MaxInt, 25.6e6, 0.8e6, 667, 4, 0},
		{240, 24, 48, math.MaxInt, 25.6e6, 0.8e6, 1200, 4, 0},
		{50, 12, 72, math.MaxInt, 5.6e6, 0.2e6, 330, 2, 0},
	} {
		var harmonicSum, rootSum float64
		for rank := range r.groupCount {
			harmonicSum, rootSum = harmonicSum+1/float64(rank+1), rootSum+1/math.Sqrt(float64(rank+1))
		}
		result := r.simulateEpochs(t, 3600)
		minCount := r.updatesPerSecond / harmonicSum * rootSum * rootSum / result.stepsPerSecond / 2
		t.Logf("%+v: %+v; the optimal mean is %.0f", r, result, minCount)
		require.True(t, float64(result.maxHeldCount) < 1.25*minCount,
			"%+v holds %d updates, and the optimum is %.0f", r, result.maxHeldCount, minCount)

		r.maxHeldCount = result.maxHeldCount * 3 / 4
		limited := r.simulateEpochs(t, 3600)
		// The limit on the steps of one epoch can leave a part of its updates to the next.
		require.True(t, limited.maxHeldCount <= r.maxHeldCount+int(r.updatesPerSecond*r.intervalSeconds/4),
			"%+v holds %d updates", r, limited.maxHeldCount)
	}
}

// A flush makes every group urgent for many epochs, in which the largest groups' updates must not fill the disks.
func TestFlushAndTheLimitOnHeldUpdatesDoNotStarveEachOther(t *testing.T) {
	for _, maxStepCount := range []int{12, 24} {
		r := scheduleRun{240, 12, maxStepCount, 27_000, 25.6e6, 0.8e6, 667, float64(maxStepCount / 2), 0}
		steady := r.simulateEpochs(t, 1500)
		r.flushSeconds = 1000
		flushed := r.simulateEpochs(t, 1500)
		maxCount, minSeconds := steady.maxHeldCount+int(r.updatesPerSecond*r.intervalSeconds), float64(r.groupCount/maxStepCount)*r.intervalSeconds
		require.True(t, flushed.maxHeldCount <= maxCount, "%d updates are held, expected at most %d", flushed.maxHeldCount, maxCount)
		require.True(t, flushed.flushDurationSeconds <= 2*minSeconds,
			"the flush takes %.0f s, expected at most %.0f", flushed.flushDurationSeconds, 2*minSeconds)
	}
}

func TestForcedGroupsAreDueBeyondEveryLimit(t *testing.T) {
	backlogs := map[uint64]*backlog{1: {group: 1, isForced: true}, 2: {group: 2, isForced: true}, 3: {group: 3, isFlushed: true}}
	isDue := new(scheduler).selectDueGroups(backlogs, sealLimits{modelBytes: 1 << 30, waitLimitSeconds: 1, maxStepCount: 1, ownerCount: 1})
	require.True(t, isDue[1] && isDue[2] && !isDue[3], "the due groups are %v, expected 1 and 2", isDue)
}

func TestGroupsAreDueUntilTheHeldPayloadsFitInMemory(t *testing.T) {
	backlogs := map[uint64]*backlog{}
	for group := range uint64(3) {
		backlogs[group] = &backlog{group: group, updateCount: int(group + 1), bodyBytes: float64(group + 1), waitedSeconds: 1}
	}
	limits := sealLimits{
		modelBytes: 1 << 30, waitLimitSeconds: 2, maxStepCount: 3, ownerCount: 1, maxHeldCount: math.MaxInt, maxHeldBytes: 3,
	}
	isDue := new(scheduler).selectDueGroups(backlogs, limits)
	require.True(t, isDue[2] && len(isDue) == 1, "the due groups are %v, expected the largest one", isDue)
}

// After a flush or a start, the small groups reach their wait limit together.
func TestLargestGroupMissesNoEpochWhileManyAreUrgentAndSpaceIsShort(t *testing.T) {
	var s scheduler
	limits := sealLimits{modelBytes: 1 << 30, waitLimitSeconds: 100, maxStepCount: 4, ownerCount: 1, maxHeldCount: 10}
	for epoch := range 4 {
		backlogs := map[uint64]*backlog{0: {updateCount: 1000, waitedSeconds: 10}}
		for group := uint64(1); group <= 20; group++ {
			backlogs[group] = &backlog{group: group, updateCount: 1, waitedSeconds: 100}
		}
		isDue := s.selectDueGroups(backlogs, limits)
		require.True(t, isDue[0] && len(isDue) == 4, "epoch %d steps the groups %v, expected group 0 and three others", epoch, isDue)
	}
}

func TestGroupThatAFoldAwaitsIsDueWithoutCredit(t *testing.T) {
	backlogs := map[uint64]*backlog{1: {group: 1, updateCount: 9, waitedSeconds: 9}, 2: {group: 2, updateCount: 1, isReviewed: true}}
	limits := sealLimits{modelBytes: 1 << 30, waitLimitSeconds: 300, maxStepCount: 2, ownerCount: 1, maxHeldCount: 100}
	isDue := new(scheduler).selectDueGroups(backlogs, limits)
	require.True(t, !isDue[1] && isDue[2], "the due groups are %v; expected only group 2", isDue)
}
