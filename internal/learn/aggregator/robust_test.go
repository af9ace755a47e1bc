package aggregator

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	testFreshDivisor = 5
	testRowCount     = 256
	testRowLength    = 16
)

// testGroup drives an Aggregator as the engine does. The delta of client i is zero except in row i.
type testGroup struct {
	Robust
	state   *State
	vectors Sums
}

func newTestGroup(minReleaseClients int) *testGroup {
	geometry := &tensor.Geometry{Length: testRowCount * testRowLength}
	geometry.AddTensor(0, []int{testRowCount, testRowLength}, make([]float32, geometry.Length))
	return &testGroup{Robust{Geometry: geometry, ClipMultiple: 3, MinReleaseClients: minReleaseClients}, NewState(), Sums{}}
}

type testDelta Update

func (d testDelta) VisitValues(visit func(int, []float32)) {
	visit(int(d.Client)*testRowLength, []float32{float32(d.Norm)})
}

// newUpdates returns equal fresh updates of count clients, from firstClient on.
func newUpdates(firstClient, count int, norm float64) []Update {
	updates := make([]Update, count)
	for index := range updates {
		updates[index] = Update{Client: uint64(firstClient + index), Balance: 1, Norm: norm, ExampleCount: 400}
	}
	return updates
}

func (g *testGroup) addUpdates(updates ...Update) {
	batch, sums := g.PlanBatch(g.state, testFreshDivisor, updates), Sums{}
	for index, update := range updates {
		batch.AddDelta(sums, index, testDelta(update))
	}
	g.state = batch.Commit(g.vectors, sums)
}

func (g *testGroup) isReleasable() bool { return g.IsReleasable(g.state) }

func expectClose[T float32 | float64](t *testing.T, name string, actual T, expected float64) {
	t.Helper()
	if !(math.Abs(float64(actual)-expected) <= 1e-4*math.Abs(expected)) {
		t.Errorf("%s is %v, expected %v", name, actual, expected)
	}
}

func TestCoefficientRelativeToAnOrdinaryUpdate(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*Update)
		expected float64
	}{
		"a quarter of the balance":       {func(u *Update) { u.Balance = 0.25 }, 0.5},
		"a quarter of the examples":      {func(u *Update) { u.ExampleCount = 100 }, 0.25},
		"the largest example count":      {func(u *Update) { u.ExampleCount = math.MaxUint32 }, 1.5},
		"many examples and a small norm": {func(u *Update) { u.ExampleCount, u.Norm = 4000, 0.5 }, 2.5},
		"a stale base":                   {func(u *Update) { u.Staleness = 3 * testFreshDivisor }, 0.25},
		"10 times the norm limit":        {func(u *Update) { u.Norm = 30 }, 0.01},
		"a misaligned delta":             {func(u *Update) { u.IsMisaligned = true }, 0.01},
		"a discarded base":               {func(u *Update) { u.IsExcluded = true }, 1e-6},
	} {
		g, updates := newTestGroup(5), newUpdates(0, 20, 1)
		test.change(&updates[1])
		g.addUpdates(updates...)
		expectClose(t, "the relative coefficient for "+name, float64(g.vectors[DeltaSum][testRowLength]/g.vectors[DeltaSum][0])/updates[1].Norm, test.expected)
		if (g.state.ClippedShare > 0) != (updates[1].Norm > 1) || (g.state.ExcludedShare > 0) != updates[1].IsExcluded {
			t.Errorf("%s: the clipped share is %v and the excluded share %v", name, g.state.ClippedShare, g.state.ExcludedShare)
		}
	}
}

func TestFirstDeltasAreReleasedAtTheMedianNorm(t *testing.T) {
	g := newTestGroup(7)
	for client, norm := range []float64{1e5, 1e-9, 1e5, 2, 2, 3, 1} {
		g.addUpdates(newUpdates(client, 1, norm)...)
	}
	aggregate := g.Release(g.state, g.vectors)
	for client, expected := range []float64{2, 2, 2, 2, 2, 3, 1} {
		expectClose(t, "a contribution", aggregate.DeltaSum[client*testRowLength], expected/testFreshDivisor)
		expectClose(t, "a row's sum of squares", aggregate.SquareSums[client], expected*expected/testFreshDivisor)
	}
}

func TestDominantClientDelaysAReleaseButCannotBlockIt(t *testing.T) {
	for name, change := range map[string]func(dominant, other *Update){
		"a larger norm":   func(dominant, _ *Update) { dominant.Norm = 2.9 },
		"a higher weight": func(_, other *Update) { other.Balance = 0.01 },
		"a fresh base":    func(_, other *Update) { other.Staleness = 1e6 },
	} {
		g, updates := newTestGroup(5), newUpdates(0, 5, 1)
		for index := range updates[1:] {
			change(&updates[0], &updates[1+index])
		}
		updates = append(updates, slices.Repeat(updates[:1], 20)...)
		epochCount := 0
		for ; !g.isReleasable() && epochCount < 100; epochCount++ {
			g.addUpdates(updates...)
		}
		if epochCount < 2 || epochCount > 10 {
			t.Errorf("%s: the buffer is releasable after %d epochs, expected 2 to 10", name, epochCount)
		}
	}
}

func TestReleaseOfTwoClientsNeedsComparableContributions(t *testing.T) {
	for balance, expected := range map[float64]bool{0.8: true, 0.01: false} {
		g, updates := newTestGroup(2), newUpdates(0, 2, 1)
		updates[1].Balance = balance
		if g.addUpdates(updates...); g.isReleasable() != expected {
			t.Errorf("with the balances 1 and %v, IsReleasable is %t", balance, !expected)
		}
	}
}

func TestReleaseNeedsDistinctClients(t *testing.T) {
	g := newTestGroup(5)
	for epoch, client := range []int{1, 2, 3, 4, 1, 2, 3, 4, 5} {
		if g.addUpdates(newUpdates(client, 1, 1)...); g.isReleasable() != (client == 5) {
			t.Errorf("IsReleasable is %t in epoch %d, expected true at the fifth distinct client only", g.isReleasable(), epoch)
		}
	}
}

func TestSmallContributionsCatchUpWithADominantOne(t *testing.T) {
	for _, clientCount := range []int{3, 5, 50} {
		for _, firstBalance := range []float64{1e-12, 1e-4, 0.01} {
			g, updates := newTestGroup(clientCount), newUpdates(0, clientCount, 1)
			for index := range updates[1:] {
				updates[1+index].Balance = firstBalance
			}
			// A further update of weight 1 makes any one client dominant, until the others have sent theirs.
			g.addUpdates(updates...)
			if g.addUpdates(newUpdates(0, clientCount, 1)...); !g.isReleasable() {
				t.Errorf("%d clients with the first balance %v: the buffer is not releasable after a full update of each", clientCount, firstBalance)
			}
		}
	}
}

func TestLimitDominanceLowersOnlyTheLargestFactors(t *testing.T) {
	for _, test := range []struct{ minReleaseClients, clientCount int }{{5, 5}, {5, 200}, {30, 30}, {100, 200}} {
		g := newTestGroup(test.minReleaseClients)
		g.addUpdates(newUpdates(0, test.clientCount, 1)...)
		factors := slices.Repeat([]float64{1}, testRowCount)
		factors[0], factors[test.clientCount-1] = 100, 1000
		g.Release(g.state, g.vectors).LimitDominance(factors)
		var total float64
		for _, factor := range factors[:test.clientCount] {
			total += factor * factor
		}
		limit := max(2/float64(test.minReleaseClients), 1.0/16)
		if share := math.Pow(slices.Max(factors), 2) / total; !(share > limit/2 && share <= limit+1e-6) || factors[1] != 1 {
			t.Errorf("%+v: the largest share is %v and another client's factor %v, expected just below %v, and 1", test, share, factors[1], limit)
		}
	}
}

func TestLimitDominanceKeepsEqualFactorsOfManyClients(t *testing.T) {
	g := newTestGroup(200)
	g.addUpdates(newUpdates(0, 200, 1)...)
	factors := slices.Repeat([]float64{1}, testRowCount)
	g.Release(g.state, g.vectors).LimitDominance(factors)
	expectClose(t, "the smallest factor", slices.Min(factors), 1)
}

// oneHotDelta is 1 at one index.
type oneHotDelta int

func (d oneHotDelta) VisitValues(visit func(int, []float32)) { visit(int(d), []float32{1}) }

// With few rows, two clients can each dominate one, and only a narrow range of factors satisfies the limit.
func TestLimitDominanceKeepsOrthogonalUpdatesAboveTheSmallestFactor(t *testing.T) {
	random, limitedCount := rand.New(rand.NewPCG(1, 1)), 0
	for range 1000 {
		g, updates, rows, sums := newTestGroup(5), newUpdates(0, 7, 1), make([]int, 7), Sums{}
		for index := range updates {
			updates[index].Balance, rows[index] = math.Pow(random.Float64(), 3), random.IntN(3)
		}
		batch := g.PlanBatch(g.state, testFreshDivisor, updates)
		for index, row := range rows {
			batch.AddDelta(sums, index, oneHotDelta(row*testRowLength+index))
		}
		if g.state = batch.Commit(g.vectors, sums); !g.isReleasable() {
			continue
		}
		factors, aggregate := slices.Repeat([]float64{1, 2, 10, 1}, testRowCount/4), g.Release(g.state, g.vectors)
		if aggregate.LimitDominance(factors); factors[2] < 10 {
			limitedCount++
		}
		var total, largest float64
		for index, row := range rows {
			square := math.Pow(factors[row]*float64(aggregate.DeltaSum[row*testRowLength+index]), 2)
			total, largest = total+square, max(largest, square)
		}
		if !(largest/total < 0.4001 && slices.Min(factors) > 0.9999) {
			t.Fatalf("the factors %v give the share %v, expected factors of at least 1 and at most 0.4", factors[:3], largest/total)
		}
	}
	if limitedCount < 100 {
		t.Errorf("%d releases were limited, expected at least 100", limitedCount)
	}
}

func TestFoldedBuffersAreReleasedLikeOne(t *testing.T) {
	for _, counts := range [][2]int{{3, 3}, {2, 6}, {6, 2}, {6, 6}} {
		sides := [2]*testGroup{newTestGroup(5), newTestGroup(5)}
		for side, g := range sides {
			// The two groups have one client in common.
			for _, update := range newUpdates(side*(counts[0]-1), counts[side], 8) {
				g.addUpdates(update)
			}
		}
		g, expected := sides[0], Sums{}
		for _, side := range sides {
			expected.addValues(DeltaSum, 0, 0.5, side.vectors[DeltaSum])
		}
		actual := Sums{DeltaSum: g.FoldBuffer(g.state, g.vectors, sides[1].state, sides[1].vectors, 0.5)}
		actual.addValues(DeltaSum, 0, 1, g.vectors[DeltaSum])
		g.addUpdates()
		if count := g.state.Buffer.CountContributors(); count != counts[0]+counts[1]-1 {
			t.Errorf("buffers of %v clients have %d contributors together", counts, count)
		}
		aggregate := g.Release(g.state, g.vectors)
		expectClose(t, "the mass", aggregate.Mass, float64(counts[0]+counts[1])/2)
		for client := range counts[0] + counts[1] - 1 {
			contribution := 0.5 * 8 / testFreshDivisor
			if client == counts[0]-1 {
				contribution *= 2
			}
			expectClose(t, "a value of the working model", actual[DeltaSum][client*testRowLength], float64(expected[DeltaSum][client*testRowLength]))
			expectClose(t, "a contribution", aggregate.DeltaSum[client*testRowLength], contribution)
			expectClose(t, "a row's sum of squares", aggregate.SquareSums[client], 8*contribution)
			expectClose(t, "a slot's squared norm", aggregate.slotSums[client*testRowCount+client], contribution*contribution)
		}
	}
}

func TestErasedClientLeavesNoKeyAndCountsOnlyOnce(t *testing.T) {
	g, other := newTestGroup(5), newTestGroup(5)
	for client, group := range map[int]*testGroup{8: g, 9: other} {
		group.addUpdates(append(newUpdates(1, 3, 1), newUpdates(client, 1, 1)...)...)
		group.state.EraseClient(uint64(client))
	}
	if !proto.Equal(g.state, other.state) {
		t.Errorf("the states %v and %v depend on the erased client's key", g.state, other.state)
	}
	if g.addUpdates(newUpdates(8, 1, 1)...); g.isReleasable() {
		t.Error("the buffer of 4 clients is releasable after one of them was erased and returned")
	}
}

func TestRepeatedErasureDoesNotRaiseAClientsShare(t *testing.T) {
	g, returning := newTestGroup(5), newUpdates(8, 1, 1)
	g.addUpdates(newUpdates(1, 3, 1)...)
	for range 6 {
		g.state.EraseClient(8)
		g.addUpdates(returning...)
		returning[0].WasErased = true
	}
	g.addUpdates(newUpdates(4, 1, 1)...)
	sum := g.vectors[DeltaSum]
	if share := sum[8*testRowLength] * sum[8*testRowLength] / tensor.Dot(sum, sum); share > 0.4 || !g.isReleasable() {
		t.Errorf("the client has %v of the squared norm, and isReleasable is %t", share, g.isReleasable())
	}
}

// Four clients send two deltas of norm 1 each, and one a delta of norm 3. It has 9/25 of the sum if the pairs are parallel, and otherwise 9/17.
func TestOrthogonalDeltasDoNotHideADominantClient(t *testing.T) {
	for _, isParallel := range []bool{true, false} {
		g, updates := newTestGroup(5), slices.Concat(newUpdates(0, 1, 3), newUpdates(1, 4, 1), newUpdates(1, 4, 1))
		batch, sums := g.PlanBatch(g.state, testFreshDivisor, updates), Sums{}
		for index, update := range updates {
			if !isParallel {
				update.Client = uint64(index)
			}
			batch.AddDelta(sums, index, testDelta(update))
		}
		g.state = batch.Commit(g.vectors, sums)
		successor := newTestGroup(5)
		if successor.FoldBuffer(successor.state, successor.vectors, g.state, g.vectors, 0.5); g.isReleasable() != isParallel || successor.isReleasable() != isParallel {
			t.Errorf("with isParallel %t, isReleasable is %t, and %t after a merge", isParallel, g.isReleasable(), successor.isReleasable())
		}
	}
}

func TestLimitDominanceDependsOnWhatTheOthersAddUpTo(t *testing.T) {
	// Four clients contribute norm 1 each to row 0, and a fifth to row 1, which has the factor 2.
	for sum, expected := range map[float32]float64{4: 2, 2: 2 * math.Sqrt(2.0/3), 0: 2e-3 * math.Sqrt(2.0/3)} {
		g := newTestGroup(5)
		aggregate := Aggregate{DeltaSum: make([]float32, g.Geometry.Length), slotSums: make([]float32, 5*testRowCount), geometry: g.Geometry, maxShare: 0.4}
		aggregate.DeltaSum[0], aggregate.DeltaSum[testRowLength] = sum, 1
		for client := range 5 {
			aggregate.slotSums[client*testRowCount+client/4] = 1
		}
		factors := slices.Repeat([]float64{1, 2}, testRowCount/2)
		if aggregate.LimitDominance(factors); math.Abs(factors[1]/expected-1) > 1e-3 {
			t.Errorf("with a sum of %v from the others, the factor is %v, expected %v", sum, factors[1], expected)
		}
	}
}

func TestLimitDominanceKeepsARowOnWhichTwoClientsAgree(t *testing.T) {
	g, sums := newTestGroup(5), Sums{}
	batch := g.PlanBatch(g.state, testFreshDivisor, newUpdates(0, 5, 1))
	for index, row := range []int{0, 0, 1, 2, 3} {
		batch.AddDelta(sums, index, oneHotDelta(row*testRowLength))
	}
	factors := slices.Repeat([]float64{10, 1, 1, 1}, testRowCount/4)
	g.Release(batch.Commit(g.vectors, sums), g.vectors).LimitDominance(factors)
	expectClose(t, "the factor of the common row", factors[0], 10)
}

func TestClippingLimitSurvivesTinyDeltasASplitAndARollback(t *testing.T) {
	for name, change := range map[string]func(*testGroup){
		"tiny deltas": func(g *testGroup) { g.addUpdates(newUpdates(0, 15, 1e-9)...) },
		"a split":     func(g *testGroup) { g.state = g.state.NewChild() },
		"a rollback":  func(g *testGroup) { g.state = g.state.Restart() },
	} {
		g := newTestGroup(5)
		g.addUpdates(newUpdates(0, 15, 1)...)
		change(g)
		if g.addUpdates(newUpdates(0, 15, 1e5)...); g.state.TypicalNorm < 1 || g.state.TypicalNorm > 2 {
			t.Errorf("after %s, huge deltas give the typical norm %v, expected 1 to 2", name, g.state.TypicalNorm)
		}
	}
}

func TestExtremeNormsGivePositiveFiniteContributions(t *testing.T) {
	g := newTestGroup(5)
	g.addUpdates(newUpdates(0, 1, 2*minNorm)...)
	g.addUpdates(append(newUpdates(0, 5, 2*minNorm), Update{Client: 5, Balance: 1e-5, Norm: 3e9, ExampleCount: 1, IsExcluded: true})...)
	for range 120 {
		g.addUpdates(newUpdates(0, 5, 3e10)...)
	}
	g.ClipMultiple = 1
	g.addUpdates(newUpdates(10, 15, minNorm)...)
	if sum := g.vectors[DeltaSum]; !tensor.IsFinite(sum) || !(sum[5*testRowLength] > 0) {
		t.Errorf("the contributions of clients 0 and 5 are %v and %v, expected positive finite values", sum[0], sum[5*testRowLength])
	}
}
