package aggregator

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/privacy"
	"github.com/acfl/acfl/internal/learn/tensor"
)

type privateDelta []float32

func (d privateDelta) VisitValues(visit func(int, []float32)) { visit(0, d) }

func newPrivateRule(parameterCount int, clipNorm float64) Private {
	geometry := &tensor.Geometry{Length: parameterCount}
	geometry.AddTensor(0, []int{parameterCount}, make([]float32, parameterCount))
	return Private{Mechanism: &privacy.Mechanism{Options: api.PrivacyOptions{ClipNorm: clipNorm}}, Geometry: geometry}
}

func TestPrivateContributionIsWithinItsNorm(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		delta, gap := rapid.SliceOfN(rapid.Float32Range(-1e6, 1e6), 1, 40).Draw(t, "delta"), rapid.Int64Range(1, privacy.MaxGap).Draw(t, "gap")
		rule, sums := newPrivateRule(len(delta), rapid.Float64Range(1e-12, 1e6).Draw(t, "clipNorm")), Sums{}
		if rowCount := rule.Geometry.CountRows(); rapid.Bool().Draw(t, "hasRowScales") {
			rule.RowScales = rapid.SliceOfN(rapid.Float32Range(1e-6, 1), rowCount, rowCount).Draw(t, "rowScales")
		}
		state := NewState()
		state.ReleaseVersion = rapid.Uint64Range(0, 1).Draw(t, "releaseVersion")
		rule.PlanBatch(state, 0, []Update{{Balance: float64(gap) / privacy.MaxGap, ExampleCount: 1e9}}).AddDelta(sums, 0, privateDelta(delta))
		var squaredNorm int64
		for index := range len(delta) + massCount {
			value := limbs{sums[OpenSum], epochLowBitCount}.getInteger(index)
			squaredNorm += value * value
		}
		if limit := gap * privacy.MaxContributionNorm * privacy.MaxContributionNorm / privacy.MaxGap; squaredNorm > limit {
			t.Fatalf("the squared norm is %d, expected at most %d", squaredNorm, limit)
		}
	})
}

// The updates are the largest and most that an epoch and a window allow, all on one parameter.
func TestPrivateSumsAreExactAtTheirLimits(t *testing.T) {
	const epochUpdateCount, epochCount = 1 << 18, 1 << 10
	for _, nodeCount := range []int{1, 512} {
		for _, sign := range []float32{1, -1} {
			batch, sums, buffer := newPrivateRule(1, 1).PlanBatch(NewState(), 0, []Update{{Balance: 1}}), Sums{}, Sums{}
			for range nodeCount {
				partial := Sums{}
				for range epochUpdateCount / nodeCount {
					batch.AddDelta(partial, 0, privateDelta{sign * 0.999999})
				}
				tensor.Axpy(1, partial[OpenSum], sums.AllocateVector(OpenSum, len(partial[OpenSum])))
			}
			for range epochCount {
				batch.Commit(buffer, sums)
			}
			if sum, expected := (limbs{buffer[OpenSum], windowLowBitCount}).getInteger(0), int64(sign)*1_027_603*epochUpdateCount*epochCount; sum != expected {
				t.Errorf("the sum of %d nodes is %d, expected %d", nodeCount, sum, expected)
			}
		}
	}
}

func TestPrivateWeightsFollowGapStalenessAndAlignment(t *testing.T) {
	state := NewState()
	state.ReleaseVersion = 5
	updates := []Update{{Balance: 1, BaseVersion: 5}, {Balance: 0.25, BaseVersion: 5}, {Balance: 1, BaseVersion: 4}, {Balance: 1, BaseVersion: 5, IsMisaligned: true}}
	batch, weights := newPrivateRule(1, 2).PlanBatch(state, 0, updates), make([]float32, len(updates))
	for index := range updates {
		sums, buffer := Sums{}, Sums{}
		batch.AddDelta(sums, index, privateDelta{1})
		batch.Commit(buffer, sums)
		AddWindowSum(buffer[OpenSum], weights[index:index+1])
	}
	expected := []float32{0.49, 0.245, 0.1225, 0.0049}
	if !slices.EqualFunc(weights, expected, func(left, right float32) bool { return math.Abs(float64(left-right)) < 1e-5 }) {
		t.Errorf("the weights are %v, expected %v", weights, expected)
	}
}

func BenchmarkPrivateAddDelta(b *testing.B) {
	const parameterCount = 50_000
	rule, sums, delta := newPrivateRule(parameterCount, 1), Sums{}, tensor.DrawNormal(rand.New(rand.NewPCG(1, 1)), parameterCount, 1)
	rule.RowScales = slices.Repeat([]float32{1}, rule.Geometry.CountRows())
	batch := rule.PlanBatch(NewState(), 0, []Update{{Balance: 1}})
	for b.Loop() {
		batch.AddDelta(sums, 0, privateDelta(delta))
	}
}
