package epoch

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestSumsOfAllTasksShareOneLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const limitBytes = 1000
		memory, workers, heldBytes := NewMemory(sliceMemoryDivisor*limitBytes), [3]Runner{}, [3]int{}
		for range 20 {
			index := rapid.IntRange(0, 2).Draw(t, "task")
			if heldBytes[index] = 0; rapid.Bool().Draw(t, "releases") {
				memory.releaseSums(&workers[index])
				continue
			}
			sumCount, sumBytes := rapid.IntRange(0, 9).Draw(t, "count"), rapid.IntRange(1, 400).Draw(t, "bytes")
			count := memory.reserveSums(&workers[index], sumCount, sumBytes)
			heldBytes[index] = count * sumBytes
			freeBytes := limitBytes - heldBytes[0] - heldBytes[1] - heldBytes[2]
			require.True(t, freeBytes >= 0 && (count == sumCount || count < sumCount && freeBytes < sumBytes),
				"%d of %d sums of %d bytes are reserved, and %d bytes are free", count, sumCount, sumBytes, freeBytes)
		}
	})
}
