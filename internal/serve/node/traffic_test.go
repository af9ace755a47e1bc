package node

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/testutil/require"
)

// meteredCluster counts the bytes that its nodes exchange.
type meteredCluster struct {
	*testCluster
	registries []*prometheus.Registry
}

func runWithMeteredCluster(t *testing.T, test func(*meteredCluster)) {
	runWithMeteredModel(t, largeParameterCount, test)
}

func runWithMeteredModel(t *testing.T, parameterCount int, test func(*meteredCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &meteredCluster{testCluster: newCluster(t, testNodeCount)}
		c.configureNodes(func(options *Options) {
			registry := prometheus.NewRegistry()
			options.Registerer, c.registries = registry, append(c.registries, registry)
		})
		c.formatNodes()
		c.startNodes()
		spec := client.TaskSpec{
			Parameters: client.Parameters{"w": make([]float32, parameterCount)}, Options: api.TaskOptions{SignatureSize: testSignatureSize},
		}
		var err error
		c.task, _, err = c.getCoordinator(1).CreateTask(c.ctx, require.Value(client.EncodeTask(spec)), api.WithAudit)
		require.NoError(t, err)
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
		test(c)
	})
}

func (c *meteredCluster) countMethodBytes(methodPrefix string) (byteCount int) {
	synctest.Wait()
	for _, registry := range c.registries {
		for _, family := range require.Value(registry.Gather()) {
			for _, metric := range family.Metric {
				if family.GetName() == "acfl_transport_method_bytes_total" && strings.HasPrefix(metric.Label[0].GetValue(), methodPrefix) {
					byteCount += int(metric.Counter.GetValue())
				}
			}
		}
	}
	return byteCount
}

func drawPackedBody(seed int) []byte {
	return encodePackedBody(tensor.DrawNormal(rand.New(rand.NewPCG(uint64(seed), 1)), largeParameterCount, 1))
}

func TestPackedUpdateIsSentCompressedAndAppliedWithoutItsIngress(t *testing.T) {
	runWithMeteredCluster(t, func(c *meteredCluster) {
		request := c.prepareUpload(1, 0, 0)
		request.Body = drawPackedBody(0)
		c.getCoordinator(1).Transport.RecordClientBytes(1 << 30)
		group := c.sendUpload(1, request).Group
		// Each of the two other nodes gets a whole copy.
		if sentBytes := c.countMethodBytes("payload.store") / 2; sentBytes == 0 || sentBytes >= len(request.Body) {
			c.Errorf("the ingress sent each node %d bytes, expected fewer than the body's %d", sentBytes, len(request.Body))
		}
		c.stopNode(1)
		time.Sleep(10 * time.Second)
		c.flushEpoch(2)
		delta := make([]float32, largeParameterCount)
		require.Value(require.Value(tensor.Parse(request.Body)).GetPacked("w", len(delta))).AddTo(delta, 1)
		model := c.decodeModel(c.getCoordinator(2).GetWorkingModel(c.ctx, group))
		if !slices.EqualFunc(model, delta, func(actual, expected float32) bool { return actual == expected || actual*expected > 0 }) {
			c.Error("the signs of the working model differ from those of the delta")
		}
	})
}

func TestUnchangedChunkIsSentOnlyIfItIsLost(t *testing.T) {
	// The header of the blob moves the last value into a second chunk.
	const parameterCount = blob.ChunkBytes / 4
	runWithMeteredModel(t, parameterCount, func(c *meteredCluster) {
		for range 4 {
			c.flushEpoch(1)
		}
		store, view := c.getCoordinator(1).Catalog, c.getCoordinator(1).Ledger.GetView()
		manifest := view.Catalog.Seeds[0].WorkingModel
		values := slices.Clone(require.Value(store.ReadVector(c.ctx, manifest)))
		values[parameterCount-1]++
		measureWrite := func() int {
			var batch catalog.Batch
			digest, initialBytes := require.Value(batch.AddVector(values)), c.countMethodBytes("blob.store")
			view := c.getCoordinator(1).Ledger.GetView()
			require.NoError(c, store.Replicate(c.ctx, &batch, view.GetNextStamp(), view.Control.Voters))
			clearCache(c.nodes[2].vectors)
			actual := require.Value(c.getCoordinator(2).Catalog.ReadVector(c.ctx, digest))
			require.True(c, slices.Equal(actual, values), "node 2 reads other values")
			return c.countMethodBytes("blob.store") - initialBytes
		}
		sentBytes := measureWrite()
		require.True(c, sentBytes < 1024, "a change of one value sent %d bytes", sentBytes)

		others := blob.Subtract(catalog.ListDigests(view), []blob.Digest{blob.Digest(manifest)})
		for id := uint64(2); id <= testNodeCount; id++ {
			c.getCoordinator(id).Catalog.CollectGarbage(catalog.LiveSet{SettledStamp: view.GetSettledStamp(), Digests: others})
		}
		sentBytes = measureWrite()
		require.True(c, sentBytes > blob.ChunkBytes, "a chunk that only the writer has was replicated with %d bytes", sentBytes)
	})
}
