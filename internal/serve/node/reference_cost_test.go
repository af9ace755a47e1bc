package node

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/testutil/require"
)

// The encoding of a large model can exceed a proxy's read timeout. A request that encodes the body allocates at least its size.
func TestFirstRequestDoesNotEncodeCompressedReference(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		parameters, random := make([]float32, 1<<18), rand.New(rand.NewPCG(1, 2))
		for index := range parameters {
			parameters[index] = random.Float32()
		}
		_, _, err := c.nodes[1].CreateTask(c.ctx, c.taskName,
			require.Value(client.EncodeTask(client.TaskSpec{Parameters: client.Parameters{"w": parameters}})))
		require.NoError(t, err)
		// The simulated clock advances only after any background encoding has ended.
		time.Sleep(startupDuration)
		measureRequest := func() (allocatedBytes, bodyBytes uint64) {
			var before, after runtime.MemStats
			synctest.Wait()
			runtime.ReadMemStats(&before)
			reference := require.Value(c.getCoordinator(1).GetReference(c.ctx, api.ReferenceCompressed))
			runtime.ReadMemStats(&after)
			return after.TotalAlloc - before.TotalAlloc, uint64(len(reference.Body))
		}
		firstBytes, bodyBytes := measureRequest()
		secondBytes, _ := measureRequest()
		require.True(t, secondBytes < bodyBytes,
			"the second request allocates %d bytes, expected less than the body's %d", secondBytes, bodyBytes)
		require.True(t, firstBytes < bodyBytes,
			"the first request allocates %d bytes and the second %d, expected less than the body's %d", firstBytes, secondBytes, bodyBytes)
	})
}
