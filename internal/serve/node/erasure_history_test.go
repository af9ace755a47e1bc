package node

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// erasableClient has a signature and losses that occur nowhere else.
type erasableClient struct {
	id                string
	signature, losses []float32
}

func (c *testCluster) uploadClientValues(client erasableClient, deltaValue float32) {
	var builder tensor.Builder
	builder.AddFloats(api.SignatureTensor, []int{testSignatureSize}, client.signature, tensor.F32)
	reply := c.checkInWithLocale(client.id, "", builder.Encode())
	builder.AddFloats("w", []int{testParameterCount}, slices.Repeat([]float32{deltaValue}, testParameterCount), tensor.F32)
	builder.Metadata = map[string]string{"served_loss": fmt.Sprint(client.losses[0]), "local_loss": fmt.Sprint(client.losses[1])}
	c.sendUpload(1, api.UploadRequest{
		ClientID: client.id, Sequence: reply.LastSequence + 1, Ticket: reply.Ticket, ExampleCount: 1, Body: builder.Encode(),
	})
}

// countStoredValues returns how many of the client's signature and losses are in a backup.
func (c *testCluster) countStoredValues(client erasableClient) (count int) {
	var backup bytes.Buffer
	require.NoError(c, c.getCoordinator(1).WriteBackup(c.ctx, &backup))
	for _, value := range []any{
		client.signature, client.losses[0], client.losses[1], float64(client.losses[0]), float64(client.losses[1]),
	} {
		if bytes.Contains(backup.Bytes(), require.Value(binary.Append(nil, binary.LittleEndian, value))) {
			count++
		}
	}
	return count
}

func (c *testCluster) applyRandomGroupOperation(random *rand.Rand) {
	groups := require.Value(c.getCoordinator(1).ListGroups(c.ctx)).Groups
	group, other := groups[random.IntN(len(groups))], groups[random.IntN(len(groups))]
	operation := api.Operation{Type: []api.EventType{api.EventMerge, api.EventRetire, api.EventPin}[random.IntN(3)], Group: group.ID}
	switch {
	case len(group.Checkpoints) > 0 && random.IntN(2) == 0:
		operation.Type, operation.Version = api.EventRollback, group.Checkpoints[random.IntN(len(group.Checkpoints))].Version
	case group.ID == other.ID:
		return
	case operation.Type != api.EventPin:
		operation.Successor = other.ID
	}
	_, err := c.getCoordinator(1).Operate(c.ctx, operation)
	// The epoch of a rollback can evict its checkpoint first.
	if err != nil && operation.Type == api.EventRollback && !c.hasCheckpoint(group.ID, operation.Version) {
		require.True(c, strings.Contains(err.Error(), "has no checkpoint"),
			"the rollback's error is %v, expected a missing checkpoint", err)
		return
	}
	require.NoError(c, err)
}

func (c *testCluster) hasCheckpoint(groupID, version uint64) bool {
	return slices.ContainsFunc(require.Value(c.getCoordinator(1).ListGroups(c.ctx)).Groups, func(group api.Group) bool {
		return group.ID == groupID && slices.ContainsFunc(group.Checkpoints, func(checkpoint api.Checkpoint) bool {
			return checkpoint.Version == version
		})
	})
}

func TestErasureRemovesSignatureAndLossesAfterRandomHistories(t *testing.T) {
	for randomSeed := range uint64(4) {
		t.Run(fmt.Sprint(randomSeed), func(t *testing.T) {
			t.Parallel()
			runWithCluster(t, func(c *testCluster) {
				c.applyOperation(api.Operation{
					Type: api.EventSettings, Settings: fmt.Appendf(nil, `{"grouping":{"min_release_clients":%d}}`, 1+4*(randomSeed%2)),
				})
				random, clients, storedCount := rand.New(rand.NewPCG(randomSeed, 0)), make([]erasableClient, 3), 0
				for step := range 60 {
					client := &clients[random.IntN(len(clients))]
					if client.id == "" {
						*client = erasableClient{
							fmt.Sprint("client", step), tensor.DrawNormal(random, testSignatureSize, 1), tensor.DrawNormal(random, 2, 1),
						}
					}
					switch c.uploadClientValues(*client, float32(random.IntN(2))); random.IntN(4) {
					case 0:
						c.applyRandomGroupOperation(random)
					case 1:
						require.Value(c.getCoordinator(1).Flush(c.ctx, api.FlushRequest{AdvanceSeconds: 3600}))
					case 2:
						storedCount += c.countStoredValues(*client)
						require.NoError(c, c.getCoordinator(1).EraseClient(c.ctx, client.id))
						require.True(c, c.countStoredValues(*client) == 0,
							"a backup has the signature or a loss of %s after its erasure at step %d", client.id, step)
						client.id = ""
					}
				}
				require.True(c, storedCount > 0, "no backup had a value of a client before its erasure")
			})
		})
	}
}
