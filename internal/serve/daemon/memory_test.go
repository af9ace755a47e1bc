package daemon

import (
	"log/slog"
	"math"
	"runtime/debug"
	"testing"

	"github.com/acfl/acfl/internal/serve/server"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestSoftMemoryLimitIsBelowAvailableMemory(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	t.Setenv("GOMEMLIMIT", "off")
	SetSoftMemoryLimit(math.MaxInt64)
	require.True(t, debug.SetMemoryLimit(-1) == math.MaxInt64, "the soft limit overrides GOMEMLIMIT")

	t.Setenv("GOMEMLIMIT", "")
	SetSoftMemoryLimit(math.MaxInt64)
	softBytes, availableBytes := uint64(debug.SetMemoryLimit(-1)), require.Value(readMemoryLimit())
	require.True(t, availableBytes/2 < softBytes && softBytes < availableBytes,
		"the soft limit is %d bytes, expected most of %d", softBytes, availableBytes)

	SetSoftMemoryLimit(int64(availableBytes / 2))
	require.True(t, debug.SetMemoryLimit(-1) == int64(availableBytes/2)-uncountedBytes, "the soft limit is not the configured one")
}

func TestConnectionsTakeAtMostQuarterOfMemory(t *testing.T) {
	defer func(original func() (uint64, error)) { readMemoryLimit = original }(readMemoryLimit)
	readMemoryLimit = func() (uint64, error) { return 400 * server.MaxConnectionBytes, nil }
	for maxCount, expected := range map[int]int{20_000: 100, 50: 50} {
		actual, socketCount, err := computeConnectionLimits(maxCount, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.True(t, socketCount == 2*expected, "max_connections %d allows %d sockets, expected %d", maxCount, socketCount, 2*expected)
		require.True(t, actual == expected, "max_connections %d became %d, expected %d", maxCount, actual, expected)
	}
}
