package grouping

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/tensor"
)

func TestAlignmentSeparatesDescentFromFaults(t *testing.T) {
	const size = 4096
	random := rand.New(rand.NewPCG(1, 1))
	centroid, residual := tensor.DrawNormal(random, size, 100), tensor.DrawNormal(random, size, 1)
	signature := slices.Clone(centroid)
	tensor.Axpy(1, residual, signature)
	negateVector := func(values []float32) []float32 {
		negated := make([]float32, size)
		tensor.Axpy(-1, values, negated[:len(values)])
		return negated
	}
	for name, test := range map[string]struct {
		delta     []float32
		low, high int32
	}{
		"descent from an untrained model": {negateVector(signature), 63, 64},
		"descent from a trained model":    {negateVector(residual), 63, 64},
		"ascent from an untrained model":  {signature, -64, minAlignment - 1},
		"ascent from a trained model":     {residual, -64, minAlignment - 1},
		"noise":                           {tensor.DrawNormal(random, size, 1), -minAlignment, minAlignment - 1},
		"one value":                       {negateVector(signature[:1]), 0, 1},
		"zero":                            {make([]float32, size), 0, 0},
	} {
		if actual := newTestPool(centroid).MeasureAlignment(1, signature, test.delta); actual < test.low || actual > test.high {
			t.Errorf("%s: the alignment is %d; expected %d to %d", name, actual, test.low, test.high)
		}
	}
}

func TestUpdateIsMisalignedOnlyIfCheckIsConclusive(t *testing.T) {
	for name, test := range map[string]struct {
		// history maps an alignment to the number of earlier updates that had it.
		history      map[int32]int
		isConclusive bool
	}{
		"two separate modes":            {map[int32]int{30: 190, 0: 5, -30: 5}, true},
		"one wide mode":                 {map[int32]int{20: 170, 6: 20, 0: 10}, false},
		"deltas unrelated to signature": {map[int32]int{0: 200}, false},
		"two kinds of client":           {map[int32]int{30: 120, 0: 80}, false},
		"few updates":                   {map[int32]int{30: 20}, false},
	} {
		pool := newTestPool([]float32{0}, []float32{9})
		var history []Update
		for alignment := int32(-30); alignment <= 30; alignment++ {
			for _, update := range newFreshUpdates(pool, test.history[alignment]) {
				// The history of group 2 must decide for group 1 too.
				update.Group, update.Alignment = 2, new(alignment)
				history = append(history, update)
			}
		}
		rand.New(rand.NewPCG(1, 1)).Shuffle(len(history), func(i, j int) { history[i], history[j] = history[j], history[i] })
		pool, _ = advancePool(pool, history, nil, 0)
		plan := pool.PlanEpoch(nil, 0)
		if actual := plan.IsMisaligned(&Update{Alignment: new(int32(0))}); actual != test.isConclusive {
			t.Errorf("%s: IsMisaligned is %t for the alignment 0", name, actual)
		}
		if plan.IsMisaligned(&Update{Alignment: new(int32(30))}) || plan.IsMisaligned(&Update{}) {
			t.Errorf("%s: an aligned or unmeasured update is misaligned", name)
		}
	}
}

func BenchmarkMeasureAlignment(b *testing.B) {
	const size = 4096
	values := tensor.DrawNormal(rand.New(rand.NewPCG(1, 1)), 3*size, 1)
	pool := newTestPool(values[:size])
	for b.Loop() {
		pool.MeasureAlignment(1, values[size:2*size], values[2*size:])
	}
}
