package node

import (
	"bytes"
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
	"github.com/acfl/acfl/internal/testutil/require"
)

// meteredCluster has a task of largeParameterCount, and counts the bytes that its nodes exchange.
type meteredCluster struct {
	*testCluster
	registries []*prometheus.Registry
}

func runWithMeteredCluster(t *testing.T, test func(*meteredCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &meteredCluster{testCluster: newCluster(t, testNodeCount)}
		for id, options := range c.options {
			registry := prometheus.NewRegistry()
			options.Registerer, c.registries = registry, append(c.registries, registry)
			c.options[id] = options
		}
		c.formatNodes()
		c.startNodes()
		spec := client.TaskSpec{Parameters: client.Parameters{"w": make([]float32, largeParameterCount)}, Options: api.TaskOptions{SignatureSize: testSignatureSize}}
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

func TestVotersComputeAWinningPointInsteadOfReceivingIt(t *testing.T) {
	runWithMeteredCluster(t, func(c *meteredCluster) {
		for index := range 5 {
			c.sendUpload(1, api.UploadRequest{ClientID: formatEvaluatorID(index), Sequence: 1, Ticket: c.reportLosses(index).Ticket, ExampleCount: 1, Body: drawPackedBody(index)})
		}
		c.flushEpoch(1)
		time.Sleep(10 * time.Second)
		var before api.CheckInReply
		for index := range 5 {
			before = c.reportLosses(index)
		}
		initialBytes := c.countMethodBytes("blob.")
		c.flushEpoch(1)
		for index := range testNodeCount {
			if bytes.Equal(c.checkInEvaluator(index).Body, before.Body) {
				c.Errorf("node %d still serves the previous model", index+1)
			}
		}
		if sentBytes := c.countMethodBytes("blob.") - initialBytes; sentBytes >= 4*largeParameterCount {
			c.Errorf("the nodes exchanged %d bytes of blobs, expected fewer than one model's %d", sentBytes, 4*largeParameterCount)
		}
	})
}
