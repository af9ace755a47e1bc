package daemon

import (
	"math"
	"runtime/debug"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestSoftMemoryLimitIsBelowAvailableMemory(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	t.Setenv("GOMEMLIMIT", "off")
	SetSoftMemoryLimit()
	require.True(t, debug.SetMemoryLimit(-1) == math.MaxInt64, "the soft limit overrides GOMEMLIMIT")

	t.Setenv("GOMEMLIMIT", "")
	SetSoftMemoryLimit()
	softBytes, availableBytes := uint64(debug.SetMemoryLimit(-1)), require.Value(readMemoryLimit())
	require.True(t, availableBytes/2 < softBytes && softBytes < availableBytes, "the soft limit is %d bytes, expected most of %d", softBytes, availableBytes)
}
