package grouping

import (
	"math"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/optimizer"
)

// newTestPool returns groups with IDs from 1 at centroids, each the mean of 10 clients.
func newTestPool(centroids ...[]float32) *Pool {
	var seeds []*Seed
	for index, centroid := range centroids {
		seeds = append(seeds, &Seed{ID: uint64(index + 1), Centroid: centroid, state: &SeedState{
			CentroidMass: 10, Support: 10, SquaredRadius: &RunningMedian{Value: 1, Count: 10}, Optimizer: optimizer.NewState(), Aggregator: aggregator.NewState(),
		}})
	}
	return NewPool(DefaultConfig(), seeds)
}

// newFreshUpdates returns count updates of distinct clients that trained from group 1's current model.
func newFreshUpdates(pool *Pool, count int) []Update {
	updates := make([]Update, count)
	for index := range updates {
		updates[index] = Update{
			Client: ClientKey{byte(index), byte(index >> 8)}, Outcome: Outcome{Group: 1, Winner: 1, SquaredDistance: 1},
			Balance: BalanceOne, BaseGroup: 1, BaseMass: pool.GetSeed(1).GetReleasedMass(), DeltaNorm: 1,
		}
	}
	return updates
}

// advancePool runs one epoch as a node does. signatures may be nil if the centroids do not matter.
func advancePool(pool *Pool, updates []Update, signatures [][]float32, now float64) (*Pool, *Plan) {
	plan := pool.PlanEpoch(updates, now)
	var seeds []*Seed
	for _, seed := range pool.ListSeeds() {
		var sum []float32
		for index, signature := range signatures {
			step := plan.Steps[index]
			for id, coefficient := range map[uint64]float32{step.Winner: step.Pull, step.Rival: step.Push} {
				if id == seed.ID {
					sum = append(sum, make([]float32, len(signature)+1-len(sum))...)
					AddToCentroidSum(sum, coefficient, signature)
				}
			}
		}
		seeds = append(seeds, plan.AdvanceSeed(seed.ID, sum))
	}
	return NewPool(pool.config, seeds), plan
}

func checkClose[T float32 | float64](t *testing.T, name string, actual T, expected float64) {
	t.Helper()
	if !(math.Abs(float64(actual)-expected) <= 1e-4*math.Abs(expected)) {
		t.Errorf("%s is %v; expected %v", name, actual, expected)
	}
}

func TestWinnerIsPulledAndRivalIsPushed(t *testing.T) {
	pool := newTestPool([]float32{0}, []float32{3}, []float32{9})
	updates := newFreshUpdates(pool, 1)
	updates[0].Outcome = pool.Compete([]float32{1})
	next, _ := advancePool(pool, updates, [][]float32{{1}}, 0)
	checkClose(t, "the winner's centroid", next.GetSeed(1).Centroid[0], 1.0/11)
	checkClose(t, "the rival's centroid", next.GetSeed(2).Centroid[0], 3+2*pool.config.RivalPush/11)
	checkClose(t, "the third centroid", next.GetSeed(3).Centroid[0], 9)
	if pool.GetSeed(1).Centroid[0] != 0 || pool.GetSeed(1).state.Support != 10 {
		t.Error("the epoch modified the old pool")
	}
}

func TestConfirmedGroupIsNotPushed(t *testing.T) {
	pool := newTestPool([]float32{0}, []float32{3})
	pool.GetSeed(2).state.ConfirmedClients = 8
	updates := newFreshUpdates(pool, 1)
	updates[0].Outcome = pool.Compete([]float32{1})
	next, _ := advancePool(pool, updates, [][]float32{{1}}, 0)
	checkClose(t, "the rival's centroid", next.GetSeed(2).Centroid[0], 3)
}

func TestSummaryReportsFadedSupportAndLosses(t *testing.T) {
	pool := newTestPool([]float32{0})
	if summary := pool.GetSeed(1).Summarize(0); summary.ServedLoss != nil || summary.WorseThanLocalShare != nil {
		t.Errorf("the summary is %+v; expected no losses before any is reported", summary)
	}
	updates := newFreshUpdates(pool, 8)
	for index, loss := range []float32{1, 1, 1, 5, 1, 1, 1, 5} {
		updates[index].ServedLoss, updates[index].LocalLoss = new(loss), new(float32(3))
	}
	halfLife := pool.config.SupportHalfLifeSeconds
	pool, _ = advancePool(pool, updates, nil, halfLife)
	pool, _ = advancePool(pool, nil, nil, 2*halfLife)
	summary := pool.GetSeed(1).Summarize(2 * halfLife)
	checkClose(t, "the support", summary.Support, (10/2+8)/2.0)
	checkClose(t, "the idle time", summary.IdleSeconds, halfLife)
	checkClose(t, "the served loss", *summary.ServedLoss, 2)
	checkClose(t, "the share that is worse than local", *summary.WorseThanLocalShare, 0.25)
	if !slices.Equal(pool.GetSeed(1).Centroid, []float32{0}) {
		t.Error("an epoch without a centroid sum moved the centroid")
	}
}
