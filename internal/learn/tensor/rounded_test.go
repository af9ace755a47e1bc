package tensor

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

// newRoundedGeometry returns a short tensor, a running statistic, a long tensor with a partial block, and a statistic.
func newRoundedGeometry() (geometry *Geometry, rounded Span) {
	geometry, rounded = &Geometry{Length: 110 + 8199 + 3}, Span{110, 110 + 8192}
	geometry.AddTensor(0, []int{100}, make([]float32, 100))
	geometry.AddTensor(rounded.Begin, []int{8199}, make([]float32, 8199))
	return geometry, rounded
}

func decodeRoundedModel(t testing.TB, data []byte, reference []float32) []float32 {
	values := make([]float32, len(reference))
	require.NoError(t, VisitRoundedModel(data, reference, func(offset int, run []float32) { copy(values[offset:], run) }))
	return values
}

// drawOffsets returns blocks of every magnitude, each with zeros and with values far below its largest.
func drawOffsets(random *rand.Rand, length int) []float32 {
	values := DrawNormal(random, length, 1)
	for block := range slices.Chunk(values, roundedBlockLength) {
		Scale(float32(math.Ldexp(1, random.IntN(240)-130)), block)
		block[random.IntN(len(block))] *= 1e-7
		block[random.IntN(len(block))] *= 0
	}
	return values
}

func TestOffsetKernelsEqualThePortableOnes(t *testing.T) {
	const blockCount = 4000
	random := rand.New(rand.NewPCG(1, 1))
	values := drawOffsets(random, blockCount*roundedBlockLength)
	for _, reference := range [][]float32{make([]float32, len(values)), DrawNormal(random, len(values), 1)} {
		actual, expected := make([]byte, blockCount*roundedBlockBytes), make([]byte, blockCount*roundedBlockBytes)
		encodeOffsets(actual, values, reference, 7)
		if encodeOffsetsPortable(expected, values, reference, 7); !bytes.Equal(actual, expected) {
			t.Fatal("encodeOffsets differs from the portable kernel")
		}
		actualValues, expectedValues := make([]float32, len(values)), make([]float32, len(values))
		decodeOffsets(actualValues, actual, reference)
		if decodeOffsetsPortable(expectedValues, actual, reference); !slices.Equal(actualValues, expectedValues) {
			t.Fatal("decodeOffsets differs from the portable kernel")
		}
	}
}

func TestRoundedModelKeepsSignsAndShortTensors(t *testing.T) {
	geometry, rounded := newRoundedGeometry()
	values, reference := drawOffsets(rand.New(rand.NewPCG(1, 1)), geometry.Length), make([]float32, geometry.Length)
	data := geometry.RoundModel(values, reference, 1)
	if len(data) != geometry.CountModelBytes() {
		t.Errorf("the model has %d bytes, and CountModelBytes is %d", len(data), geometry.CountModelBytes())
	}
	for index, actual := range decodeRoundedModel(t, data, reference) {
		var tolerance float64
		if index >= rounded.Begin && index < rounded.End {
			block := values[index-(index-rounded.Begin)%roundedBlockLength:][:roundedBlockLength]
			tolerance = max(float64(Measure(block).MaxMagnitude)/1023, 0x1p-100)
		}
		if math.Abs(float64(actual)-float64(values[index])) > tolerance || cmp.Compare(actual, 0) != cmp.Compare(values[index], 0) {
			t.Fatalf("value %d is %g, expected %g within %g and with its sign", index, actual, values[index], tolerance)
		}
	}
}

func TestRoundingKeepsUnchangedValuesAndAccumulatesSmallChanges(t *testing.T) {
	const changeCount, change = 1000, 2e-5
	geometry, rounded := newRoundedGeometry()
	random := rand.New(rand.NewPCG(1, 1))
	reference := make([]float32, geometry.Length)
	first := decodeRoundedModel(t, geometry.RoundModel(DrawNormal(random, geometry.Length, 1), reference, 0), reference)
	if !slices.Equal(first, decodeRoundedModel(t, geometry.RoundModel(first, reference, 1), reference)) {
		t.Error("a second rounding has changed the model")
	}
	// Each change is about a hundredth of a step, so rounding to the nearest value would lose them all.
	values := slices.Clone(first)
	for seed := range uint64(changeCount) {
		for index := range values {
			values[index] += change
		}
		values = decodeRoundedModel(t, geometry.RoundModel(values, reference, seed), reference)
	}
	var mean, meanSquare float64
	for index := rounded.Begin; index < rounded.End; index++ {
		ratio := float64(values[index]-first[index]) / (changeCount * change)
		mean, meanSquare = mean+ratio/8192, meanSquare+ratio*ratio/8192
	}
	if deviation := math.Sqrt(meanSquare - mean*mean); math.Abs(mean-1) > 0.02 || deviation > 0.4 {
		t.Errorf("the values moved by %.3f of the changes with a deviation of %.3f, expected 1 and at most 0.4", mean, deviation)
	}
}

func TestRoundModelDeclinesExtremeValuesAndSmallModels(t *testing.T) {
	geometry, rounded := newRoundedGeometry()
	zeros := make([]float32, geometry.Length)
	for index, value := range map[int]float64{0: math.NaN(), rounded.Begin: math.NaN(), rounded.End - 1: -math.MaxFloat32} {
		values := slices.Clone(zeros)
		if values[index] = float32(value); geometry.RoundModel(values, zeros, 1) != nil {
			t.Errorf("a model with %g at index %d was rounded", value, index)
		}
	}
	small := &Geometry{Length: minRoundedLength - 1}
	if small.AddTensor(0, []int{small.Length}, zeros[:small.Length]); small.RoundModel(zeros[:small.Length], zeros[:small.Length], 1) != nil {
		t.Error("a model without a long tensor was rounded")
	}
}

func TestMalformedRoundedModelIsAnError(t *testing.T) {
	geometry, _ := newRoundedGeometry()
	zeros := make([]float32, geometry.Length)
	data, ignoreValues := geometry.RoundModel(zeros, zeros, 1), func(int, []float32) {}
	for length := range data {
		if VisitRoundedModel(data[:length], zeros, ignoreValues) == nil {
			t.Fatalf("the first %d of %d bytes were accepted", length, len(data))
		}
	}
	if VisitRoundedModel(data, zeros[1:], ignoreValues) == nil {
		t.Error("a shorter reference was accepted")
	}
}

func BenchmarkRoundedModel(b *testing.B) {
	const length = 6_400_000
	random, geometry := rand.New(rand.NewPCG(1, 1)), &Geometry{Length: length}
	values, reference := DrawNormal(random, length, 1), DrawNormal(random, length, 1)
	geometry.AddTensor(0, []int{length}, reference)
	data := geometry.RoundModel(values, reference, 1)
	b.Run("Round", func(b *testing.B) {
		for b.Loop() {
			geometry.RoundModel(values, reference, 1)
		}
	})
	b.Run("Decode", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, VisitRoundedModel(data, reference, func(offset int, run []float32) { copy(values[offset:], run) }))
		}
	})
}
