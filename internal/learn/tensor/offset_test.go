package tensor

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// Clients add differences to stored bases, so the step may not depend on the order of a sum, even at a tie.
func TestRoundOffsetMatchesSumsInIndexOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for trial := range 4000 {
		length, magnitude := 1+random.IntN(maxBlockLength), math.Pow(10, float64(random.IntN(56)-30))
		reference := DrawNormal(random, length, magnitude)
		values, offsets := DrawNormal(random, length, magnitude*math.Pow(10, -3*random.Float64())), make([]float32, length)
		for i := range values {
			values[i] += reference[i]
			offsets[i] = values[i] - reference[i]
		}
		valueSize, offsetSize := math.Sqrt(sumSquaresInOrder(values)/float64(length)), math.Sqrt(sumSquaresInOrder(offsets)/float64(length))
		size, stepFactor := min(max(offsetSize, minRelativeStep*valueSize), maxRelativeStep*valueSize), random.Float64()
		if fraction, _ := math.Frexp(size / math.Sqrt2); trial%2 == 0 {
			stepFactor = 0.5 / fraction * (1 + 1e-9*random.NormFloat64())
		}
		_, exponent := math.Frexp(max(stepFactor*size/math.Sqrt2, float64(Measure(offsets).MaxMagnitude)/maxOffsetInteger, minI8Scale))
		expected := Block{float32(math.Ldexp(1, exponent)), make([]int8, length)}
		roundToIntegers(expected.Integers, offsets, 1/expected.Scale)
		actual := RoundOffset(values, reference, []float64{stepFactor}, nil)[0]
		if actual.Scale != expected.Scale || !slices.Equal(actual.Integers, expected.Integers) {
			t.Fatalf("trial %d: the block is %v, expected %v", trial, actual, expected)
		}
	}
}

func TestIntegerKernelsMatchPortableOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for trial := range 4000 {
		length, limit := trial%100, []int{1, 7, maxOffsetInteger, maxI8}[random.IntN(4)]
		a, b, actual, expected := make([]int8, length), make([]int8, length), make([]int8, length), make([]int8, length)
		for i := range a {
			a[i], b[i] = int8(random.IntN(2*limit+1)-limit), int8(random.IntN(2*limit+1)-limit)
		}
		if length > 0 && random.IntN(2) == 0 {
			a[random.IntN(length)] = int8(random.IntN(2*maxI8+1) - maxI8)
		}
		if magnitude := findMaxMagnitude(a); magnitude != findMaxMagnitudePortable(a) {
			t.Fatalf("findMaxMagnitude(%v) = %d", a, magnitude)
		}
		factors := []int{1, 1, 1, 2, 64, maxI8}
		factor, baseFactor := factors[random.IntN(len(factors))], factors[random.IntN(len(factors))]
		magnitude, excess := subtractIntegers(actual, a, b, factor, baseFactor)
		expectedMagnitude, expectedExcess := subtractIntegersPortable(expected, a, b, factor, baseFactor)
		if magnitude != expectedMagnitude || magnitude <= maxI8 && (excess != expectedExcess || !slices.Equal(actual, expected)) {
			t.Fatalf("trial %d: magnitude %d, excess %d and differences %v, expected %d, %d and %v",
				trial, magnitude, excess, actual, expectedMagnitude, expectedExcess, expected)
		}
	}
}
