package node

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/privacy"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// canaryAudit estimates the privacy loss from the served models alone, as in Andrew et al., arXiv:2302.03098.
// Each canary uploads one random direction in every window. The mean correlation of those directions with the
// total of the releases, in deviations of chance, estimates the sensitivity over the noise, which is sqrt(2 * rho).
type canaryAudit struct {
	canaryCount, windowCount, parameterCount int
	// A value above 1 plants a failure. Further updates use further client IDs, as if the ledger did not limit a client.
	noiseDivisor, updatesPerWindow int
}

func (a canaryAudit) measureCorrelation(c *testCluster) float64 {
	random, directionSum, bodies := rand.New(rand.NewPCG(1, 1)), make([]float32, a.parameterCount), make([][]byte, a.canaryCount)
	addNormalized := func(values, sum []float32) {
		tensor.Axpy(float32(1/math.Sqrt(float64(tensor.Dot(values, values)))), values, sum)
	}
	for index := range bodies {
		var builder tensor.Builder
		direction := tensor.DrawNormal(random, a.parameterCount, 1)
		builder.AddFloats(api.SignatureTensor, []int{testSignatureSize}, make([]float32, testSignatureSize), tensor.F32)
		builder.AddFloats("w", []int{a.parameterCount}, direction, tensor.F32)
		bodies[index] = builder.Encode()
		addNormalized(direction, directionSum)
	}
	observer, total := newSumObserver(a.parameterCount), make([]float32, a.parameterCount)
	for window := range a.windowCount {
		a.uploadCanaries(c, bodies, uint64(window+1))
		c.closeWindows(1)
		time.Sleep(time.Second)
		for id := range c.nodes {
			require.Value(c.getCoordinator(id).GetTask(c.ctx))
			synctest.Wait()
			c.getCoordinator(id).Catalog.GetLoaded().Privacy.NoiseDeviation /= uint64(a.noiseDivisor)
		}
		c.flushEpoch(1)
		addNormalized(observer.recoverSum(c.readServedModel(1)), total)
	}
	return float64(tensor.Dot(directionSum, total)) / float64(a.canaryCount) / math.Sqrt(float64(tensor.Dot(total, total))/float64(a.parameterCount))
}

func (a canaryAudit) uploadCanaries(c *testCluster, bodies [][]byte, sequence uint64) {
	var uploads errgroup.Group
	uploads.SetLimit(100)
	for index := range a.canaryCount * a.updatesPerWindow {
		uploads.Go(func() error {
			node, clientID := c.getCoordinator(uint64(index%testNodeCount+1)), fmt.Sprint("canary", index)
			reply, err := node.CheckIn(c.ctx, api.CheckInRequest{ClientID: clientID, TaskID: c.task.TaskID, Encoding: api.EncodingF32, Body: encodeBody(0, -1)})
			if err == nil {
				_, err = node.Upload(c.ctx, api.UploadRequest{ClientID: clientID, Sequence: sequence, Ticket: reply.Ticket, ExampleCount: 1, Body: bodies[index%a.canaryCount]})
			}
			return err
		})
	}
	require.NoError(c, uploads.Wait())
}

func TestCanaryAuditMatchesTheSpentEpsilon(t *testing.T) {
	// A large epsilon lets few canaries measure the noise.
	audit, options := canaryAudit{canaryCount: 32, windowCount: 6, parameterCount: 16_384}, api.PrivacyOptions{ClipNorm: 1, Epsilon: 40, WindowSeconds: 5 * 24 * 3600}
	if *isFullPrivacyTest {
		audit, options = canaryAudit{canaryCount: 1000, windowCount: 120, parameterCount: 8192}, api.PrivacyOptions{ClipNorm: 1}
	}
	for name, factors := range map[string][2]int{"correct": {1, 1}, "halved noise": {2, 1}, "two updates in a window": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			audit.noiseDivisor, audit.updatesPerWindow = factors[0], factors[1]
			runWithPrivateCluster(t, 1, audit.parameterCount, options, func(c *testCluster) {
				// Node 2 has served the last release, so its decoded state is not one with planted noise.
				correlation, status := audit.measureCorrelation(c), c.getCoordinator(2).GetStatus().Privacy
				// The status includes the open window, which has no update yet.
				limit := math.Sqrt(2 * privacy.ComputeRho(status.SpentEpsilon) * float64(status.Window-1) / float64(status.Window))
				tolerance := 5 / math.Sqrt(float64(audit.canaryCount))
				c.Logf("the correlation is %.3f, and the spent epsilon allows %.3f", correlation, limit)
				if isExceeded := correlation > limit+tolerance; isExceeded != (name != "correct") || correlation < 0.96*limit-tolerance {
					c.Errorf("isExceeded is %t at a tolerance of %.3f", isExceeded, tolerance)
				}
			})
		})
	}
}
