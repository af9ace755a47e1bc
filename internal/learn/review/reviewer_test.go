package review

import (
	"encoding/json"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func newSingleGroupPool(signatureSize int) *grouping.Pool {
	config := grouping.DefaultConfig()
	config.InitialSeeds, config.SpareSeeds = 1, 0
	return grouping.NewPool(config, grouping.NewInitialSeeds(config, signatureSize, 1))
}

func TestEachClientCountsOnce(t *testing.T) {
	g, r := newGenerator(), New(1)
	outliers := g.drawCommunity(3, 4)
	r.Observe(slices.Concat(g.drawSamples(100, nil), slices.Repeat(outliers, 50)), 0)
	if intents := r.Review(newSingleGroupPool(testSignatureSize), 0); len(r.members) != 103 || len(intents) > 0 {
		t.Errorf("there are %d members and %d intents; expected 103 and none", len(r.members), len(intents))
	}
	r.Forget(outliers[0].Client)
	isForgotten := func(m *member) bool { return m.client == outliers[0].Client }
	if len(r.members) != 102 || slices.ContainsFunc(r.getSample(1).members, isForgotten) {
		t.Error("a forgotten client's signature is still held")
	}
}

func TestLargeCommonOffsetHidesNoDialect(t *testing.T) {
	g := newGenerator()
	outlier := make([]float32, testSignatureSize)
	outlier[0] = 100
	for name, offset := range map[string][]float32{"a common mean": g.drawVector(300 * 300), "one large element": outlier} {
		samples := slices.Concat(g.drawCommunity(20, 0.2), g.drawSamples(300, nil))
		for _, sample := range samples {
			tensor.Axpy(1, offset, sample.Signature)
		}
		t.Run(name, func(t *testing.T) { requireSplitOfFirst(t, buildTestCohort(samples), 20, 0) })
		for index, sample := range samples {
			samples[index].SquaredDistance = tensor.Dot(sample.Signature, sample.Signature)
		}
		t.Run(name+" and a seed at the origin", func(t *testing.T) { requireSplitOfFirst(t, buildTestCohort(samples), 20, 0) })
	}
}

func TestMemberKeepsEarliestArrivalAndLatestSignature(t *testing.T) {
	g, r, pool := newGenerator(), New(1), newSingleGroupPool(testSignatureSize)
	samples := g.drawSamples(1, nil)
	r.Observe(samples, 5)
	samples[0].Signature = g.drawVector(1)
	r.Observe(samples, 9)
	m := r.members[samples[0].Client]
	if m.arrivedAt != 5 {
		t.Errorf("the arrival time is %v after a second report; expected 5", m.arrivedAt)
	}
	if r.Restore(pool, m.client, 0, g.drawVector(1), 2, 3); r.members[m.client] != m || m.arrivedAt != 2 || m.seenAt != 9 {
		t.Errorf("after Restore of an older signature the times are %v and %v; expected the same member with 2 and 9", m.arrivedAt, m.seenAt)
	}
}

func TestFailedGroupRetiresIfMostClientsHaveLeft(t *testing.T) {
	for activeCount, expected := range map[int]api.EventType{6: api.EventRetire, 14: api.EventMerge} {
		r, pool, samples := New(1), newSingleGroupPool(testSignatureSize), newGenerator().drawSamples(20, nil)
		r.Observe(samples, 0)
		r.Observe(samples[:activeCount], 1.2*pool.GetConfig().RetireAfterSeconds)
		current := r.newRound(pool, 0)
		current.mergeGroup(pool.GetSeed(1), &grouping.Seed{ID: 2}, evidence{})
		if actual := current.intents[0].Type; actual != expected {
			t.Errorf("a group with %d active clients of 20 has the intent %q; expected %q", activeCount, actual, expected)
		}
	}
}

func TestUnappliedSplitIsNotRepeated(t *testing.T) {
	g, r, pool := newGenerator(), New(1), newSingleGroupPool(testSignatureSize)
	r.Observe(slices.Concat(g.drawCommunity(30, 0.5), g.drawSamples(100, nil)), 0)
	intents := slices.Concat(r.Review(pool, 0), r.Review(pool, 0), r.Review(pool, 0))
	applied := 0
	for _, intent := range intents {
		if next, change, err := pool.ApplyIntent(intent, 2, 0); err == nil && change.Type == api.EventSplit && json.Valid(change.Evidence) {
			pool, applied = next, applied+1
		}
	}
	if applied != 1 {
		t.Errorf("%d of %d intents were applied as splits; expected 1", applied, len(intents))
	}
}

func TestForceSplitDividesHomogeneousGroup(t *testing.T) {
	g, r, pool := newGenerator(), New(1), newSingleGroupPool(testSignatureSize)
	samples := g.drawSamples(40, nil)
	r.Observe(samples[:5], 0)
	for _, id := range []uint64{1, 2} {
		if _, err := r.ForceSplit(pool, id); err == nil {
			t.Errorf("group %d was split with 5 sampled clients", id)
		}
	}
	r.Observe(samples, 0)
	intent, err := r.ForceSplit(pool, 1)
	require.NoError(t, err)
	if pool, _, err = pool.ApplyIntent(intent, 2, 0); err != nil {
		t.Fatal(err)
	}
	counts := map[uint64]int{}
	for _, sample := range samples {
		counts[pool.Compete(sample.Signature).Group]++
	}
	if min(counts[1], counts[2]) < minSideClients {
		t.Errorf("the client counts by group are %v; expected at least %d in each", counts, minSideClients)
	}
}

func TestForceSplitDoesNotBisectOneClusterOfACompositeGroup(t *testing.T) {
	r, pool := New(1), newSingleGroupPool(testSignatureSize)
	pool.GetSeed(1).GetState().Composite = true
	r.Observe(newGenerator().drawSamples(40, nil), 0)
	if intent, err := r.ForceSplit(pool, 1); err == nil {
		t.Errorf("got a split with evidence %s, expected a refusal", intent.Evidence)
	}
}

func TestFullReservoirKeepsSmallGroups(t *testing.T) {
	const signatureSize, smallGroup = 1 << 16, 99
	g, r := newGenerator(), New(1)
	signature := make([]float32, signatureSize)
	for index := range 4000 {
		samples := g.drawSamples(1, nil)
		samples[0].Signature, samples[0].Group = signature, uint64(1+index%30)
		if index < 20 {
			samples[0].Group = smallGroup
		}
		r.Observe(samples, 0)
	}
	if size := len(r.members) * signatureSize; size > MinSampleBytes || size < MinSampleBytes*9/10 {
		t.Errorf("the signatures take %d bytes; expected just under %d", size, MinSampleBytes)
	}
	if count := len(r.getSample(smallGroup).members); count != 20 {
		t.Errorf("the small group has %d members; expected 20", count)
	}
}

func TestSelectionIncludesSmallGroupsAndWorstFits(t *testing.T) {
	updates := make([]grouping.Update, 20_000)
	for index := range updates {
		updates[index] = grouping.Update{
			Client: grouping.ClientKey{byte(index), byte(index >> 8)}, ExampleCount: uint32(100 + index%900),
			Outcome: grouping.Outcome{Group: 1, Winner: 1, SquaredDistance: 1 / float32(100+index%900)},
		}
	}
	for index := range 20 {
		updates[index].Group, updates[index].Winner = 2, 2
		updates[20+index].SquaredDistance *= 1.2
	}
	isSelected := SelectSamples(updates, 2)
	count := len(slices.DeleteFunc(slices.Clone(isSelected), func(selected bool) bool { return !selected }))
	if count != 2*samplesPerSecond || slices.Contains(isSelected[:40], false) {
		t.Errorf("%d updates are selected, of the first 40 %v; expected %d with all of those", count, isSelected[:40], 2*samplesPerSecond)
	}
}

func TestNoSignatureBreaksReview(t *testing.T) {
	values := rapid.OneOf(rapid.Float32Range(-2, 2), rapid.Float32(), rapid.SampledFrom([]float32{0, 1e6, -1e6, 1e-40, float32(math.NaN())}))
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.IntRange(1, 5).Draw(t, "signatureSize")
		// Drawing from a short list gives many identical signatures, whose variances are zero.
		signatures := rapid.SliceOfN(rapid.SliceOfN(values, size, size), 1, 40).Draw(t, "signatures")
		r, pool, nextSeedID := New(1), newSingleGroupPool(size), uint64(2)
		for range 6 {
			for range 30 {
				signature := rapid.SampledFrom(signatures).Draw(t, "signature")
				r.Observe([]Sample{{Signature: signature, Update: grouping.Update{
					Client: grouping.ClientKey{rapid.Byte().Draw(t, "client")}, Outcome: pool.Compete(signature),
					Balance: grouping.BalanceOne, ExampleCount: rapid.Uint32().Draw(t, "exampleCount"),
				}}}, 0)
			}
			intents := r.Review(pool, 0)
			if forced, err := r.ForceSplit(pool, pool.GetDefaultGroup()); err == nil {
				intents = append(intents, forced)
			}
			for _, intent := range intents {
				if intent.Evidence != nil && !json.Valid(intent.Evidence) {
					t.Fatalf("the evidence %q is not JSON", intent.Evidence)
				}
				if next, _, err := pool.ApplyIntent(intent, nextSeedID, 0); err == nil {
					pool, nextSeedID = next, nextSeedID+1
				}
			}
		}
	})
}
