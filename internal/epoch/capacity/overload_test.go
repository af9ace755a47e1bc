package capacity

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// clusterModel has the proportions of 240 groups of 6.4 million parameters. Its phones and its epochs share the links,
// so a higher rate prolongs the epochs. Counts are fractional.
type clusterModel struct {
	// getOfferedRate returns the phones that begin a round in a second.
	getOfferedRate func(second int) float64
	// isPaced makes the phones obey deferrals. Otherwise the deferred ones train too, and retry a refused check-in.
	isPaced bool
	// getResources returns the uploads a second that saturate the links, and the updates that the disks have room for.
	getResources func(second int) (linkRate, updateCapacity float64)
	seed         uint64
}

// clusterSecond is what happened in one second. backlogShare is the largest used share of the disks' capacity.
type clusterSecond struct {
	acceptedCount, refusedCheckInCount, refusedUploadCount, backlogShare float64
}

// heldGroup describes the unsealed updates of one group.
type heldGroup struct{ share, updateCount, stepSecond float64 }

func newZipfGroups() []heldGroup {
	const groupCount, harmonicSum = 240, 6.06
	groups := make([]heldGroup, groupCount)
	for index := range groups {
		groups[index].share = 1 / (harmonicSum * float64(index+1))
	}
	return groups
}

// sealGroups adds openCount updates to groups, and takes those of the tenth of them with the most updates times their wait.
func sealGroups(groups []heldGroup, openCount, second float64) (sealedCount float64) {
	for index := range groups {
		groups[index].updateCount += openCount * groups[index].share
	}
	slices.SortFunc(groups, func(left, right heldGroup) int {
		return cmp.Compare(right.updateCount*(second-right.stepSecond), left.updateCount*(second-left.stepSecond))
	})
	for index := range groups[:len(groups)/10] {
		sealedCount += groups[index].updateCount
		groups[index].updateCount, groups[index].stepSecond = 0, second
	}
	return sealedCount
}

func (m clusterModel) simulateCluster(secondCount int) []clusterSecond {
	const (
		ticksPerSecond, tickSeconds = 20, 1.0 / 20
		// A check-in takes a second beside its wait for the links. A node refuses check-ins beyond maxQueueSeconds.
		latencyTicks, maxQueueSeconds = ticksPerSecond, 2
		// A refused request returns after retrySeconds. A phone abandons a check-in after abandonSeconds.
		retrySeconds, abandonSeconds = 2, 10
		usedInvitationShare          = 0.92
		repeatSeconds                = 20
	)
	random, groups, seconds := rand.New(rand.NewPCG(m.seed, 0)), newZipfGroups(), make([]clusterSecond, secondCount)
	l, inTransit := newLimiter(time.Unix(0, 0)), make([]float64, latencyTicks)
	var version uint64
	var accepted, published, sealed, open, queued, waitingCheckIns, waitingUploads, workSeconds, rebuildSeconds, invitedRounds float64
	for tick := range secondCount * ticksPerSecond {
		second, now := tick/ticksPerSecond, time.Unix(0, 0).Add(time.Duration(tick)*time.Second/ticksPerSecond)
		linkRate, updateCapacity := m.getResources(second)
		// The loss of nodes repeats the sealed epoch, and the next one rebuilds the payloads that they had received.
		if previousRate, _ := m.getResources(second - 1); linkRate < previousRate && tick%ticksPerSecond == 0 {
			workSeconds, rebuildSeconds = workSeconds+repeatSeconds, repeatSeconds/2
		}
		if workSeconds <= 0 {
			version, published = version+1, published+sealed
			sealed, open = sealGroups(groups, open, float64(second)), 0
			workSeconds, rebuildSeconds = (6.5+0.0002*sealed)*math.Exp(0.2*random.NormFloat64())+rebuildSeconds, 0
			l.observeEpochs(now, version, version+2, int(sealed))
			l.heldCount = int(accepted - published - sealed)
		}
		l.progressTime, l.updateCapacity = now, updateCapacity
		getLimit := func() Limit { return l.computeLimit(now, uint64(accepted), uint64(accepted-published)) }

		offered, room := m.getOfferedRate(second)*tickSeconds, max(0, maxQueueSeconds*linkRate-queued)
		invited := min(offered, room, usedInvitationShare*getLimit().UpdatesPerSecond*tickSeconds)
		queued, offered, room, invitedRounds = queued+invited, offered-invited, room-invited, invitedRounds+invited
		for ; invitedRounds >= 1; invitedRounds-- {
			l.roundCount++
		}
		if !m.isPaced {
			attempts := offered + waitingCheckIns*tickSeconds/retrySeconds
			admitted := countAdmitted(min(attempts, room), func() bool {
				isAdmitted := getLimit().EarlyPressure <= 1
				if isAdmitted {
					l.roundCount++
				}
				return isAdmitted
			})
			queued, waitingCheckIns = queued+admitted, (waitingCheckIns+offered-admitted)*(1-tickSeconds/abandonSeconds)
			seconds[second].refusedCheckInCount += attempts - admitted
		}

		// The phones take up to 90% of the links, and the epoch needs 40% for its full speed.
		sent := min(queued, 0.9*linkRate*tickSeconds)
		queued, workSeconds = queued-sent, workSeconds-tickSeconds*min(1, (1-sent/(linkRate*tickSeconds))/0.4)
		arrived, acceptedBefore := inTransit[tick%latencyTicks], accepted
		inTransit[tick%latencyTicks] = sent
		attempts := arrived + waitingUploads*tickSeconds/retrySeconds
		admitted := countAdmitted(attempts, func() bool {
			accepted++
			return getLimit().Pressure <= 1
		})
		accepted, open, waitingUploads = acceptedBefore+admitted, open+admitted, waitingUploads+arrived-admitted
		seconds[second].acceptedCount += admitted
		seconds[second].refusedUploadCount += attempts - admitted
		seconds[second].backlogShare = max(seconds[second].backlogShare, (accepted-published)/updateCapacity)
	}
	return seconds
}

// countAdmitted returns how many of attemptCount requests precede the first that admitRequest refuses.
func countAdmitted(attemptCount float64, admitRequest func() bool) (count float64) {
	for count < attemptCount && admitRequest() {
		count++
	}
	return min(count, attemptCount)
}

// sumSeconds returns the sums of the counts, and the largest backlogShare.
func sumSeconds(seconds []clusterSecond) (sum clusterSecond) {
	for _, second := range seconds {
		sum.acceptedCount, sum.backlogShare = sum.acceptedCount+second.acceptedCount, max(sum.backlogShare, second.backlogShare)
		sum.refusedCheckInCount += second.refusedCheckInCount
		sum.refusedUploadCount += second.refusedUploadCount
	}
	return sum
}

// sustainedRate is the highest multiple of 25 that getHealthyResources carries without a refusal for all seeds.
const sustainedRate, seedCount = 900, 3

func getHealthyResources(int) (linkRate, updateCapacity float64) { return 1200, 90_000 }

func TestSustainableLoadIsNotRefused(t *testing.T) {
	t.Parallel()
	for seed := range uint64(seedCount) {
		model := clusterModel{func(int) float64 { return sustainedRate }, false, getHealthyResources, seed}
		if sum := sumSeconds(model.simulateCluster(600)); sum.refusedCheckInCount+sum.refusedUploadCount > 0 {
			t.Errorf("got %+v with seed %d, expected no refusal", sum, seed)
		}
	}
}

func TestOverloadKeepsTheGoodputAndRefusesNoUpload(t *testing.T) {
	t.Parallel()
	const settledSecond, endSecond = 120, 600
	for seed := range uint64(seedCount) {
		seconds := clusterModel{func(second int) float64 {
			if second < endSecond {
				return 1500
			}
			return 667
		}, false, getHealthyResources, seed}.simulateCluster(endSecond + 120)
		if sum := sumSeconds(seconds); sum.refusedUploadCount > 0 || sum.backlogShare > hardUploadShare {
			t.Errorf("got %+v with seed %d, expected no refused upload, and room on the disks", sum, seed)
		}
		if rate := sumSeconds(seconds[settledSecond:endSecond]).acceptedCount / (endSecond - settledSecond); rate < 0.95*sustainedRate {
			t.Errorf("seed %d has %.0f uploads a second, expected 95%% of %d", seed, rate, sustainedRate)
		}
		// A rare long epoch fills the disks, whatever the limit.
		var lowCount int
		for minute := range slices.Chunk(seconds[settledSecond:endSecond], 60) {
			if sumSeconds(minute).acceptedCount/60 < 0.9*sustainedRate {
				lowCount++
			}
		}
		if lowCount > 1 {
			t.Errorf("%d minutes of seed %d have under 90%% of %d uploads a second, expected at most 1", lowCount, seed, sustainedRate)
		}
		if count := sumSeconds(seconds[endSecond+60:]).refusedCheckInCount; count > 0 {
			t.Errorf("%.0f check-ins of seed %d are refused a minute after the overload, expected none", count, seed)
		}
	}
}

func TestInvitedUploadsPassTheLossOfAZone(t *testing.T) {
	t.Parallel()
	const faultSecond = 300
	for seed := range uint64(seedCount) {
		seconds := clusterModel{func(int) float64 { return 2000 }, true, func(second int) (linkRate, updateCapacity float64) {
			if second < faultSecond {
				return getHealthyResources(second)
			}
			// The new fragments are larger.
			return 900, max(60_000, 90_000-1000*float64(second-faultSecond))
		}, seed}.simulateCluster(2 * faultSecond)
		if sum := sumSeconds(seconds[faultSecond:]); sum.refusedUploadCount > sum.acceptedCount/100 || sum.acceptedCount < 500*faultSecond {
			t.Errorf("got %+v with seed %d, expected 500 uploads a second, and at most 1%% of them refused", sum, seed)
		}
	}
}
