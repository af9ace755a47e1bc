package epoch

import (
	"slices"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/epoch/epochpb"
)

func TestComputeChunkDelay(t *testing.T) {
	const chunkCount = 2
	voters := []uint64{2, 5, 9}
	for pacingMilliseconds, expected := range map[uint64][]time.Duration{
		0:    {0, 0, 0, 0, 0, 0},
		6000: {0, time.Second, 2 * time.Second, 3 * time.Second, 4 * time.Second, 5 * time.Second},
	} {
		request := &epochpb.AdvanceSeedsRequest{Voters: voters, PacingMilliseconds: pacingMilliseconds}
		var actual []time.Duration
		for chunkIndex := range chunkCount {
			for _, owner := range voters {
				actual = append(actual, computeChunkDelay(request, owner, chunkIndex, chunkCount))
			}
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("delays with a pacing of %d ms are %v, expected %v", pacingMilliseconds, actual, expected)
		}
	}
}
