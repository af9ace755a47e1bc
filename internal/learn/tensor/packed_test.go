package tensor

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/acfl/acfl/internal/testutil/require"
)

func decodePacked(builder *Builder, length int) []float32 {
	values := make([]float32, length)
	require.Value(require.Value(Parse(builder.Encode())).GetPacked("w", length)).AddTo(values, 1)
	return values
}

func TestPackedBytesFollowTheDocumentedLayout(t *testing.T) {
	var builder Builder
	builder.AddPacked("w", []Block{{2, []int8{7, -3, 0}}, {}, {0.5, []int8{1, 0, -1}}, {1, []int8{-100}}})
	file := require.Value(Parse(builder.Encode()))
	limits, data := require.Value(file.GetBytes("__limits__.w")), require.Value(file.GetBytes("__packed__.w"))
	scales := require.Value(file.GetFloats("__scale__.w", []int{3})).Decode()
	if !slices.Equal(limits, []byte{7, 0, 1, 127}) || !slices.Equal(scales, []float32{0.5, 2, 1}) || !slices.Equal(data, []byte{2 + 1*3 + 1*27 + 1*81, 14 + 4*15, 7 + 7*15, 27}) {
		t.Errorf("limits = %v, scales = %v, data = %v", limits, scales, data)
	}
}

func TestPackedRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shape := []int{rapid.IntRange(1, 40).Draw(t, "row count"), rapid.IntRange(1, 1100).Draw(t, "row length")}
		random, expected := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), make([]float32, CountElements(shape))
		var blocks []Block
		// A client may select any block length, such as a part of a row, or one below the width of a register.
		blockCount := divideRoundingUp(len(expected), max(SelectBlockLength(shape)>>rapid.IntRange(0, 4).Draw(t, "halvings"), 1))
		for values := range slices.Chunk(expected, divideRoundingUp(len(expected), blockCount)) {
			block, limit := Block{float32(random.IntN(9) - 4), nil}, []int{0, 1, 2, 3, 7, 8, 127}[random.IntN(7)]
			for i := range values {
				block.Integers = append(block.Integers, int8(random.IntN(2*limit+1)-limit))
				values[i] = block.Scale * float32(block.Integers[i])
			}
			blocks = append(blocks, block)
		}
		var builder Builder
		builder.AddPacked("w", blocks)
		if !slices.Equal(decodePacked(&builder, len(expected)), expected) {
			t.Fatal("the decoded values differ from the blocks")
		}
		view := require.Value(require.Value(Parse(builder.Encode())).GetPacked("w", len(expected)))
		for index, block := range view.DecodeBlocks() {
			if findMaxMagnitudePortable(blocks[index].Integers) > 0 && !slices.Equal(block.Integers, blocks[index].Integers) {
				t.Fatalf("block %d decodes to %v, expected %v", index, block.Integers, blocks[index].Integers)
			}
		}
		checkAddRows(t, view, shape, expected)
		checkSketch(t, view, expected, random)
		actual, norms := view.Measure(), Measure(expected)
		if actual.MaxMagnitude != norms.MaxMagnitude || math.Abs(float64(actual.SumOfSquares-norms.SumOfSquares)) > 1e-3*float64(norms.SumOfSquares) {
			t.Fatalf("norms = %+v, expected %+v", actual, norms)
		}
	})
}

// checkSketch is exact in any order of addition, since the weights and values are small integers.
func checkSketch(t *rapid.T, view *Packed, values []float32, random *rand.Rand) {
	buckets, weights := make([]uint32, len(values)), make([]float32, len(values))
	actual, expected := make([]float32, 1<<16), make([]float32, 1<<16)
	for index, value := range values {
		buckets[index], weights[index] = random.Uint32N(1<<16), float32(random.IntN(7)-3)
		if index%sampleStride < sampleLength {
			expected[buckets[index]] += weights[index] * value
		}
	}
	if view.AddToSketch(actual, ListSampleTerms(buckets, weights)); !slices.Equal(actual, expected) {
		t.Fatal("Packed.AddToSketch differs from the sketch of the sampled values")
	}
}

// checkAddRows puts the tensor between two others, which must not change.
func checkAddRows(t *rapid.T, view *Packed, shape []int, values []float32) {
	const margin = 21
	geometry := &Geometry{Length: len(values) + 2*margin}
	geometry.AddTensor(0, []int{margin}, make([]float32, margin))
	geometry.AddTensor(margin, shape, values)
	geometry.AddTensor(margin+len(values), []int{margin}, make([]float32, margin))
	sum, squareSums := slices.Repeat([]float32{1}, geometry.Length), slices.Repeat([]float32{1}, geometry.CountRows())
	expectedSum, expectedSquareSums := slices.Clone(sum), slices.Clone(squareSums)
	geometry.AddRows(expectedSum, expectedSquareSums, 0.5, margin, values)
	view.AddRows(geometry, sum, squareSums, 0.5, margin)
	isClose := func(left, right float32) bool { return math.Abs(float64(left/right-1)) < 1e-4 }
	if !slices.Equal(sum, expectedSum) || !slices.EqualFunc(squareSums, expectedSquareSums, isClose) {
		t.Fatal("Packed.AddRows differs from Geometry.AddRows of the decoded values")
	}
}

func TestAddUnbiasedKeepsTheMeanAndBoundsTheVariance(t *testing.T) {
	const rowCount, rowLength, sampleCount = 64, 48, 4000
	// Each row is smaller than the last by rowRatio, so that with 0.92 the last rows are rarely sent.
	for _, rowRatio := range []float64{1, 0.92} {
		random := rand.NewPCG(1, 1)
		values := make([]float32, rowLength)
		for row := range rowCount - 1 {
			values = append(values, DrawNormal(rand.New(random), rowLength, 1e-3*math.Pow(rowRatio, float64(row)))...)
			values[len(values)-1] = 0
		}
		mean, noiseShare, byteCount := make([]float32, len(values)), float32(0), 0
		for range sampleCount {
			var builder Builder
			builder.AddUnbiased([]Array{{"w", []int{rowCount, rowLength}, values}}, random)
			decoded := decodePacked(&builder, len(values))
			Axpy(1.0/sampleCount, decoded, mean)
			noiseShare += SquaredDistance(decoded, values) / Dot(values, values) / sampleCount
			byteCount = max(byteCount, len(builder.Encode()))
		}
		if noiseShare > maxNoiseShare || byteCount > len(values)*3/4 {
			t.Errorf("row ratio %v: noise share %v in %d bytes for %d values", rowRatio, noiseShare, byteCount, len(values))
		}
		for row := range rowCount {
			actual, expected := mean[row*rowLength:][:rowLength], values[row*rowLength:][:rowLength]
			if squaredError := SquaredDistance(actual, expected); squaredError > 0.02*Dot(expected, expected) || actual[rowLength-1] != 0 {
				t.Errorf("row ratio %v: the mean of row %d is %v, expected %v", rowRatio, row, actual, expected)
			}
		}
		if share := SquaredDistance(mean, values) / Dot(values, values); share > 2*noiseShare/sampleCount {
			t.Errorf("row ratio %v: the mean has a relative squared error of %v, expected about %v", rowRatio, share, noiseShare/sampleCount)
		}
	}
}

func TestAddUnbiasedHandlesExtremeMagnitudes(t *testing.T) {
	for _, magnitude := range []float32{0, 1e-17, 1, 9e5} {
		values := slices.Repeat([]float32{magnitude, -magnitude}, 500)
		var builder Builder
		builder.AddUnbiased([]Array{{"w", []int{len(values)}, values}}, rand.NewPCG(1, 1))
		if squaredError := SquaredDistance(decodePacked(&builder, len(values)), values); !(squaredError <= maxNoiseShare*Dot(values, values)) {
			t.Errorf("magnitude %v: the squared error is %v", magnitude, squaredError)
		}
	}
}
