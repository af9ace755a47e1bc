package epoch

import (
	"context"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
)

// newGateOfFiveVoters has the upgraded nodes 1 to 3. Its offers have no effect.
func newGateOfFiveVoters(available ...uint64) upgradeGate {
	return upgradeGate{
		isUpgradePending: func() bool { return true },
		listVoters:       func() ([]uint64, int) { return available, 5 },
		isUpgraded:       func(_ context.Context, node uint64) bool { return node <= 3 },
		offerLeadership:  func(context.Context, uint64) {},
		nextOfferIndex:   new(int),
	}
}

// opensWithin runs gate for one leadership, which ends after timeout.
func opensWithin(t *testing.T, gate upgradeGate, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	gate.waitUntilOpen(ctx)
	return ctx.Err() == nil
}

// waitForOffer runs gate for one leadership, which its first offer ends. It returns 0 if the gate opens instead.
func waitForOffer(t *testing.T, gate upgradeGate) (successor uint64) {
	ctx, endLeadership := context.WithCancel(t.Context())
	defer endLeadership()
	gate.offerLeadership = func(_ context.Context, node uint64) {
		successor = node
		endLeadership()
	}
	gate.waitUntilOpen(ctx)
	return successor
}

func TestUpgradeGateOpensOnlyForAnUpgradedMajority(t *testing.T) {
	for _, test := range []struct {
		available, expectedOffers []uint64
		isOpen                    bool
	}{
		{[]uint64{1, 2, 3, 4, 5}, []uint64{4, 5}, false},
		{[]uint64{1, 2, 3, 4}, []uint64{4}, false},
		{[]uint64{1, 2}, nil, false},
		{[]uint64{1, 2, 3}, nil, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			gate, isOffered := newGateOfFiveVoters(test.available...), map[uint64]bool{}
			gate.offerLeadership = func(_ context.Context, node uint64) { isOffered[node] = true }
			isOpen := opensWithin(t, gate, time.Hour)
			if offers := slices.Sorted(maps.Keys(isOffered)); isOpen != test.isOpen || !slices.Equal(offers, test.expectedOffers) {
				t.Errorf("isOpen is %t with offers to %v, expected %+v", isOpen, offers, test)
			}
		})
	}
}

func TestGateOpensAfterAbsenceTimeoutOnlyWithOverHalfOfTheVoters(t *testing.T) {
	for voterCount, expected := range map[int]bool{5: true, 6: false} {
		synctest.Test(t, func(t *testing.T) {
			gate := newGateOfFiveVoters()
			gate.listVoters = func() ([]uint64, int) { return []uint64{1, 2, 3}, voterCount }
			require.True(t, opensWithin(t, gate, 16*time.Second) == expected, "with 3 of %d voters, expected isOpen %t", voterCount, expected)
		})
	}
}

func TestStoppingVoterGetsNoOffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, startTime := newGateOfFiveVoters(1, 2, 3, 4), time.Now()
		waitForOffer(t, gate)
		require.True(t, time.Since(startTime) >= upgradePollInterval, "the first offer came after %v", time.Since(startTime))
	})
}

func TestGateOpensImmediatelyIfAllVotersAreUpgraded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newGateOfFiveVoters(1, 2, 3, 4, 5)
		gate.isUpgraded = func(context.Context, uint64) bool { return true }
		require.True(t, opensWithin(t, gate, time.Millisecond), "the gate is closed after its first poll")
	})
}

func TestOffersAlternateIfEarlierVotersReturnLeadership(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newGateOfFiveVoters(1, 2, 3, 4, 5)
		for index := range uint64(60) {
			actual, expected := waitForOffer(t, gate), 4+index%2
			require.True(t, actual == expected, "the successor of leadership %d is %d, expected %d", index, actual, expected)
			time.Sleep(10 * time.Second)
		}
	})
}

func TestRefusedOffersLeaveMostTimeForProposals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 90 * time.Second
		gate, pendingDuration := newGateOfFiveVoters(1, 2, 3, 4, 5), time.Duration(0)
		gate.offerLeadership = func(context.Context, uint64) { pendingDuration += time.Second }
		require.True(t, !opensWithin(t, gate, duration), "the gate is open although earlier voters run")
		require.True(t, pendingDuration <= duration/3, "offers were pending for %v of %v, expected at most a third", pendingDuration, duration)
	})
}

func TestGateStaysClosedDuringShortPauseOfLastEarlierVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pauseDuration = 14 * time.Second
		gate, startTime := newGateOfFiveVoters(), time.Now()
		gate.listVoters = func() ([]uint64, int) {
			if time.Since(startTime)%(pauseDuration+time.Second) < pauseDuration {
				return []uint64{1, 2, 3}, 4
			}
			return []uint64{1, 2, 3, 4}, 4
		}
		require.True(t, waitForOffer(t, gate) == 4, "the gate is open, expected an offer to node 4 after its pause")
		require.True(t, !opensWithin(t, gate, time.Hour), "the gate is open after repeated pauses of %v", pauseDuration)
	})
}

func TestOutageBeforeFirstOfferDoesNotOpenGate(t *testing.T) {
	const outageDuration = 3 * time.Minute
	for _, outage := range []string{"leadership ends", "leader is paused", "majority is unreachable"} {
		synctest.Test(t, func(t *testing.T) {
			gate, endTime := newGateOfFiveVoters(1, 2, 3), time.Now().Add(outageDuration)
			if outage == "leadership ends" {
				require.True(t, !opensWithin(t, gate, absenceTimeout-time.Second), "the gate is open before absenceTimeout")
				time.Sleep(time.Until(endTime))
			}
			gate.listVoters = func() ([]uint64, int) {
				if outage == "leader is paused" {
					time.Sleep(time.Until(endTime))
				}
				switch elapsed := time.Since(endTime); {
				case elapsed < 0:
					return []uint64{1}, 5
				case elapsed < 2*time.Second:
					return []uint64{1, 2, 3}, 5
				}
				return []uint64{1, 2, 3, 4, 5}, 5
			}
			require.True(t, waitForOffer(t, gate) != 0, "%s: the gate is open although no earlier voter has had an offer", outage)
		})
	}
}
