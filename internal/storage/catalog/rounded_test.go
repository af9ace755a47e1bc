package catalog

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestSnapshotOfAnEarlierFormatIsDecoded(t *testing.T) {
	// The steps are 0.5 and 2.
	blocks, initial := []byte{2, 0, 0, 0, 0, 0x3f, 3, 0, 0xff, 0xff, 1, 0, 0, 0, 0, 0x40, 0, 1}, []float32{10, 20, 30}
	actual, expected := require.Value(decodeRoundedModel(blocks, initial)), []float32{11.5, 19.5, 542}
	require.True(t, slices.Equal(actual, expected), "the model is %v, expected %v", actual, expected)
	_, err := decodeRoundedModel(blocks[:len(blocks)-1], initial)
	require.True(t, err != nil, "a truncated model was decoded")
}
