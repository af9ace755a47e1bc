package node

import (
	"math"
	"runtime"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// Exact map positions would take memory that is quadratic in the group count, and cubic time.
func TestRepeatedGroupListAllocatesNoMatrix(t *testing.T) {
	const groupCount = 384
	runWithPrivateCluster(t, groupCount, api.PrivacyOptions{ClipNorm: 1}, func(c *testCluster) {
		minBytes := uint64(math.MaxUint64)
		for range 3 {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			list := require.Value(c.getCoordinator(1).ListGroups(c.ctx))
			runtime.ReadMemStats(&after)
			require.True(c, len(list.Groups) == groupCount, "there are %d groups, expected %d", len(list.Groups), groupCount)
			minBytes = min(minBytes, after.TotalAlloc-before.TotalAlloc)
		}
		require.True(c, minBytes < 8*groupCount*groupCount, "each list of one version allocates %d bytes", minBytes)
	})
}
