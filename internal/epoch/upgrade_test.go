package epoch

import (
	"context"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func TestUpgradeGateOpensOnlyForAnUpgradedMajority(t *testing.T) {
	// Of five voters, nodes 1 to 3 are upgraded.
	for _, test := range []struct {
		available, expectedOffers []uint64
		isOpen                    bool
	}{
		{[]uint64{1, 2, 3, 4, 5}, []uint64{4, 5}, false},
		{[]uint64{1, 2}, nil, false},
		{[]uint64{1, 2, 3}, nil, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			isOffered := map[uint64]bool{}
			upgradeGate{
				getTimeUntilDue: func() time.Duration { return 0 },
				getVersion:      func() uint64 { return 1 },
				period:          &offerPeriod{},
				listVoters:      func() ([]uint64, int) { return test.available, 5 },
				isUpgraded:      func(_ context.Context, node uint64) bool { return node <= 3 },
				offerLeadership: func(_ context.Context, node uint64) { isOffered[node] = true },
			}.waitUntilOpen(ctx)
			if isOpen, offers := ctx.Err() == nil, slices.Sorted(maps.Keys(isOffered)); isOpen != test.isOpen || !slices.Equal(offers, test.expectedOffers) {
				t.Errorf("isOpen is %t with offers to %v, expected %+v", isOpen, offers, test)
			}
		})
	}
}

func TestGateOpensIfEarlierVoterCannotLead(t *testing.T) {
	for upgradedCount, isOpenExpected := range map[uint64]bool{1: false, 2: true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			upgradeGate{
				getTimeUntilDue: func() time.Duration { return 0 },
				getVersion:      func() uint64 { return 1 },
				period:          &offerPeriod{},
				listVoters:      func() ([]uint64, int) { return []uint64{1, 2, 3}, 3 },
				isUpgraded:      func(_ context.Context, node uint64) bool { return node <= upgradedCount },
				offerLeadership: func(context.Context, uint64) {},
			}.waitUntilOpen(ctx)
			if isOpen := ctx.Err() == nil; isOpen != isOpenExpected {
				t.Errorf("with %d of 3 voters upgraded, the gate is open: %t, expected %t", upgradedCount, isOpen, isOpenExpected)
			}
		})
	}
}

func TestGateOpensIfSeveralEarlierVotersCannotLead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		upgradeGate{
			getTimeUntilDue: func() time.Duration { return 0 },
			getVersion:      func() uint64 { return 1 },
			period:          &offerPeriod{},
			listVoters:      func() ([]uint64, int) { return []uint64{1, 2, 3, 4, 5}, 5 },
			isUpgraded:      func(_ context.Context, node uint64) bool { return node <= 3 },
			offerLeadership: func(context.Context, uint64) {},
		}.waitUntilOpen(ctx)
		if ctx.Err() != nil {
			t.Error("the gate is closed after two minutes, expected the upgraded majority to publish")
		}
	})
}

func TestGateOpensIfEarlierVotersReturnLeadershipWithoutPublishing(t *testing.T) {
	for versionIncrement, isOpenExpected := range map[uint64]bool{0: true, 1: false} {
		synctest.Test(t, func(t *testing.T) {
			var period offerPeriod
			version, isOpen := uint64(1), false
			for startTime := time.Now(); !isOpen && time.Since(startTime) < 2*time.Minute; time.Sleep(10 * time.Second) {
				ctx, endLeadership := context.WithCancel(t.Context())
				upgradeGate{
					getTimeUntilDue: func() time.Duration { return 0 },
					getVersion:      func() uint64 { return version },
					period:          &period,
					listVoters:      func() ([]uint64, int) { return []uint64{1, 2, 3, 4, 5}, 5 },
					isUpgraded:      func(_ context.Context, node uint64) bool { return node <= 3 },
					offerLeadership: func(context.Context, uint64) { endLeadership() },
				}.waitUntilOpen(ctx)
				isOpen = ctx.Err() == nil
				endLeadership()
				version += versionIncrement
			}
			if isOpen != isOpenExpected {
				t.Errorf("with %d publications for each offer, the gate is open: %t, expected %t", versionIncrement, isOpen, isOpenExpected)
			}
		})
	}
}

func TestRefusedOffersLeaveMostTimeForProposals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime, pendingDuration := time.Now(), time.Duration(0)
		upgradeGate{
			getTimeUntilDue: func() time.Duration { return 0 },
			getVersion:      func() uint64 { return 1 },
			period:          &offerPeriod{},
			listVoters:      func() ([]uint64, int) { return []uint64{1, 2, 3, 4, 5}, 5 },
			isUpgraded:      func(_ context.Context, node uint64) bool { return node <= 3 },
			offerLeadership: func(context.Context, uint64) { pendingDuration += time.Second },
		}.waitUntilOpen(t.Context())
		if elapsed := time.Since(startTime); pendingDuration > elapsed/3 {
			t.Errorf("offers were pending for %v of %v, expected at most a third", pendingDuration, elapsed)
		}
	})
}

// newGateOfFiveVoters has the upgraded nodes 1 to 3.
func newGateOfFiveVoters(getVersion func() uint64, epochInterval time.Duration) upgradeGate {
	return upgradeGate{
		listVoters: func() ([]uint64, int) { return []uint64{1, 2, 3, 4, 5}, 5 },
		isUpgraded: func(_ context.Context, node uint64) bool { return node <= 3 },
		getVersion: getVersion, period: &offerPeriod{}, getTimeUntilDue: func() time.Duration { return epochInterval },
	}
}

// opensWithoutOffer runs gate for one leadership, which its first offer ends.
func opensWithoutOffer(t *testing.T, gate upgradeGate) bool {
	ctx, endLeadership := context.WithCancel(t.Context())
	defer endLeadership()
	gate.offerLeadership = func(context.Context, uint64) { endLeadership() }
	gate.waitUntilOpen(ctx)
	return ctx.Err() == nil
}

func TestGateStaysClosedWhileNoEpochIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newGateOfFiveVoters(func() uint64 { return 1 }, 2*time.Minute)
		for range 2 {
			require.True(t, !opensWithoutOffer(t, gate), "the gate is open before epoch_interval has elapsed")
			time.Sleep(95 * time.Second)
		}
	})
}

func TestGateOpensIfEarlierVotersPublishTooSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime, isOpen := time.Now(), false
		gate := newGateOfFiveVoters(func() uint64 { return uint64(time.Since(startTime) / (50 * time.Second)) }, 2*time.Second)
		for ; !isOpen && time.Since(startTime) < 10*time.Minute; time.Sleep(10 * time.Second) {
			isOpen = opensWithoutOffer(t, gate)
		}
		require.True(xfail.Mark(t), isOpen, "the gate is closed after 10 minutes with one publication every 50 s")
	})
}

func TestGateStaysClosedDuringShortPauseOfLastEarlierVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resumeTime := time.Now().Add(500 * time.Millisecond)
		gate := newGateOfFiveVoters(func() uint64 { return 1 }, 2*time.Second)
		gate.listVoters = func() ([]uint64, int) {
			if time.Now().Before(resumeTime) {
				return []uint64{1, 2, 3}, 4
			}
			return []uint64{1, 2, 3, 4}, 4
		}
		isOpen := opensWithoutOffer(t, gate)
		require.True(xfail.Mark(t), !isOpen, "the gate is open, expected an offer to node 4 after its pause")
	})
}

func TestOfferTimeoutStartsWhenEpochIsSealed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newGateOfFiveVoters(func() uint64 { return 1 }, time.Hour)
		require.True(t, !opensWithoutOffer(t, gate), "the gate is open before the first offer")
		time.Sleep(10 * time.Minute)
		gate.getTimeUntilDue = func() time.Duration { return 0 }
		require.True(t, !opensWithoutOffer(t, gate), "the gate is open although the epoch has just been sealed")
		time.Sleep(offerTimeoutForSeveral)
		require.True(t, opensWithoutOffer(t, gate), "the gate is closed %v after the seal", offerTimeoutForSeveral)
	})
}

func TestOutageBeforeFirstOfferDoesNotOpenGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newGateOfFiveVoters(func() uint64 { return 1 }, 2*time.Second)
		leadership, cancel := context.WithTimeout(t.Context(), upgradePollInterval/2)
		defer cancel()
		gate.waitUntilOpen(leadership)
		time.Sleep(2 * offerTimeoutForSeveral)
		isOpen := opensWithoutOffer(t, gate)
		require.True(xfail.Mark(t), !isOpen, "the gate is open although no earlier voter has had an offer")
	})
}

func TestPendingOperationMakesEpochDue(t *testing.T) {
	view := &ledger.View{Control: &ledgerpb.Control{PendingOperations: []*ledgerpb.Operation{{}}}}
	actual := computeTimeUntilDue(view, time.Hour)
	require.True(xfail.Mark(t), actual == 0, "the epoch is due in %v, expected 0s", actual)
}
