package node

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

const packedParameterCount = client.MinPackedParameterCount

// packedCluster has one group, whose clients get packed models.
type packedCluster struct {
	*testCluster
	random *rand.Rand
	group  uint64
	// heads has the name of each release, and bodies its whole body.
	heads  []string
	bodies map[string][]byte
}

func startPackedCluster(t *testing.T, nodeCount, seed uint64) *packedCluster {
	c := newCluster(t, nodeCount)
	c.formatNodes()
	c.startNodes()
	var err error
	c.task, _, err = c.getCoordinator(1).CreateTask(c.ctx, require.Value(client.EncodeTask(client.TaskSpec{
		Parameters: client.Parameters{"w": make([]float32, packedParameterCount)}, Options: api.TaskOptions{
			SignatureSize: testSignatureSize,
		},
	})))
	require.NoError(t, err)
	return newPackedCluster(c, seed)
}

func newPackedCluster(c *testCluster, seed uint64) *packedCluster {
	c.applyOperation(api.Operation{
		Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true,"grouping":{"min_release_clients":1}}`),
	})
	return &packedCluster{testCluster: c, random: rand.New(rand.NewPCG(seed, 1)), bodies: map[string][]byte{}}
}

func (c *packedCluster) checkIn(nodeID uint64, clientID string) api.CheckInReply {
	request := api.CheckInRequest{ClientID: clientID, TaskID: c.task.TaskID, Encoding: api.EncodingPacked, Body: encodeBody(0, -1)}
	return require.Value(c.getCoordinator(nodeID).CheckIn(c.ctx, request))
}

// publishUpdate applies a random update through nodeID.
func (c *packedCluster) publishUpdate(nodeID uint64) {
	clientID, deviation := fmt.Sprint("client", len(c.heads)), 0.01
	if len(c.heads) == 0 {
		deviation = 1
	}
	var builder tensor.Builder
	builder.AddTensor(require.Value(tensor.Parse(encodeBody(0, -1))).Tensors[0])
	builder.AddFloats("w", []int{packedParameterCount}, tensor.DrawNormal(c.random, packedParameterCount, deviation), tensor.I8)
	upload := api.UploadRequest{
		ClientID: clientID, Sequence: 1, Ticket: c.checkIn(nodeID, clientID).Ticket, ExampleCount: 1, Body: builder.Encode(),
	}
	c.group = c.sendUpload(nodeID, upload).Group
	c.flushEpoch(nodeID)
}

// releaseHead publishes a head through nodeID, and advances the task time by duration.
func (c *packedCluster) releaseHead(nodeID uint64, duration time.Duration) (name string) {
	c.publishUpdate(nodeID)
	served := c.checkIn(nodeID, "phone").Model
	name = served.BaseName
	require.True(c, served.Location == api.FormatModelURL(name, name) && len(served.Body) < 1000 && !slices.Contains(c.heads, name),
		"the check-in has %d bytes of %q, expected a new model's empty difference from itself", len(served.Body), served.Location)
	c.heads, c.bodies[name] = append(c.heads, name), require.Value(c.getCoordinator(nodeID).GetNamedModel(c.ctx, name, "")).Body
	require.Value(c.getCoordinator(nodeID).Ledger.AdvanceTime(c.ctx, duration))
	return name
}

func (c *packedCluster) listBases(nodeID uint64) []*ledgerpb.Base {
	return require.Value(c.getCoordinator(nodeID).Ledger.ReadView(c.ctx)).FindSeed(c.group).Bases
}

func (c *packedCluster) findBaseName(base *ledgerpb.Base) string {
	return c.heads[slices.IndexFunc(c.heads, func(name string) bool { return strings.Contains(base.Etag, name) })]
}

func decodePackedOffset(body []byte, baseOffset []float32) []float32 {
	return require.Value(task.DecodeOffset(require.Value(task.ParsePackedModel(body)),
		"w", packedParameterCount, tensor.AliasAsFloats(baseOffset)))
}

// expectDifference verifies that nodeID updates a client from baseName to the head.
func (c *packedCluster) expectDifference(nodeID uint64, baseName string) {
	c.Helper()
	name := c.checkIn(nodeID, "phone").BaseName
	model := require.Value(c.getCoordinator(nodeID).GetNamedModel(c.ctx, name, baseName))
	require.True(c, model.Body != nil && model.BaseName == baseName,
		"node %d redirects the base of release %d", nodeID, slices.Index(c.heads, baseName))
	actual := decodePackedOffset(model.Body, decodePackedOffset(c.bodies[baseName], nil))
	require.True(c, slices.Equal(actual, decodePackedOffset(c.bodies[name], nil)),
		"the difference of node %d decodes to other values", nodeID)
}

func TestListedBaseGetsDifferenceAfterRestartsAndLossOfAnyMinority(t *testing.T) {
	const nodeCount, minorityCount = 6, 2
	for seed := range uint64(2) {
		synctest.Test(t, func(t *testing.T) {
			c := startPackedCluster(t, nodeCount, seed)
			require.True(t, c.checkIn(1, "phone").BaseName == "", "the initial model has a base, although its whole body is small")
			weekOld := c.releaseHead(1, 6*24*time.Hour)
			dayOld := c.releaseHead(1, 24*time.Hour)
			for range 4 {
				var nodes []uint64
				for _, index := range c.random.Perm(nodeCount) {
					nodes = append(nodes, uint64(index+1))
				}
				minority, majority := nodes[:minorityCount], nodes[minorityCount:]
				for range 4 {
					c.releaseHead(majority[0], time.Duration(c.random.Int64N(int64(2*time.Hour))))
				}
				c.stopNodes()
				c.startNodes()
				if c.random.IntN(2) == 0 {
					c.replaceDisks(majority[:minorityCount]...)
					require.NoError(t, c.nodes[minority[0]].ensureBlobMargin(c.ctx))
				}
				for _, id := range minority {
					c.stopNode(id)
				}
				time.Sleep(startupDuration)
				names, byteCount := []string{weekOld, dayOld}, uint64(0)
				for _, base := range c.listBases(majority[0]) {
					names, byteCount = append(names, c.findBaseName(base)), byteCount+base.BodyBytes
				}
				require.True(t, byteCount <= 4*packedParameterCount, "the bases take %d bytes, expected at most one model", byteCount)
				for _, name := range names {
					c.expectDifference(majority[c.random.IntN(len(majority))], name)
				}
				for _, id := range minority {
					c.startNode(id)
				}
				time.Sleep(startupDuration)
			}
			require.True(t, len(c.listBases(1)) < len(c.heads), "none of the %d bases was dropped", len(c.heads))
		})
	}
}

func TestUnknownBaseIsRedirectedToTheWholeModel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startPackedCluster(t, 3, 1)
		name := c.releaseHead(1, time.Hour)
		model := require.Value(c.getCoordinator(2).GetNamedModel(c.ctx, name, "0"+name))
		require.True(t, model.Body == nil && model.Location == api.FormatModelURL(name, ""),
			"got %d bytes of %q", len(model.Body), model.Location)
	})
}

func TestBasesOutlastRollbackAndRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startPackedCluster(t, 3, 1)
		for range 3 {
			c.releaseHead(1, time.Hour)
		}
		checkpoints := c.getCoordinator(1).Ledger.GetView().FindSeed(c.group).Checkpoints
		c.applyOperation(api.Operation{Type: api.EventRollback, Group: c.group, Version: checkpoints[len(checkpoints)-1].Version})
		c.flushEpoch(1)
		bases := c.listBases(1)
		require.True(t, len(bases) == 3 && c.findBaseName(bases[2]) == c.heads[1], "the bases are %v, expected the second head last", bases)
		var backup bytes.Buffer
		require.NoError(t, c.getCoordinator(1).WriteBackup(c.ctx, &backup))
		restored := startCluster(t)
		restored.task = c.task
		c.testCluster = restored
		require.Value(c.getCoordinator(1).Restore(c.ctx, &backup))
		c.expectDifference(2, c.heads[2])
	})
}

// An upgraded task's heads lack their bases too.
func TestIdleGroupStoresTheHeadOfAnOperation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startPackedCluster(t, 3, 1)
		former := c.releaseHead(1, time.Hour)
		c.applyOperation(api.Operation{Type: api.EventPause, Group: c.group})
		c.publishUpdate(1)
		c.applyOperation(api.Operation{Type: api.EventApprove, Group: c.group})
		c.flushEpoch(1)
		name, bases := c.checkIn(1, "phone").BaseName, c.listBases(1)
		require.True(t, name != former && len(bases) == 2 && strings.Contains(bases[1].Etag, name) && bases[1].BodyBytes > 0,
			"the bases are %v, expected %q last", bases, name)
	})
}

func TestLostBaseIsRedirectedAndDiscarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startPackedCluster(t, 3, 1)
		lost := c.releaseHead(1, time.Minute)
		for range 5 {
			c.releaseHead(1, time.Minute)
		}
		c.restartWithoutBlob(c.listBases(1)[0].Body)
		model := require.Value(c.getCoordinator(2).GetNamedModel(c.ctx, c.heads[5], lost))
		require.True(t, model.Body == nil, "got a difference from a lost base")
		require.NoError(t, c.discardNextEpoch())
		require.True(t, len(c.listBases(1)) == 5, "the bases are %v, expected all but the first", c.listBases(1))
		require.NoError(t, c.getCoordinator(1).WriteBackup(c.ctx, &bytes.Buffer{}))
	})
}

func TestCheckInFetchesNoWholeModel(t *testing.T) {
	runWithMeteredModel(t, packedParameterCount, func(metered *meteredCluster) {
		c := newPackedCluster(metered.testCluster, 1)
		name := c.releaseHead(1, time.Hour)
		for id := range c.nodes {
			c.checkIn(id, "phone")
		}
		byteCount := metered.countMethodBytes("catalog.encode_body")
		require.True(t, byteCount < len(c.bodies[name])/2,
			"the nodes fetched %d bytes, and the whole model has %d", byteCount, len(c.bodies[name]))
	})
}
