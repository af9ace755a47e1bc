package node

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func encodeContributorID(clientID string) []byte {
	return binary.LittleEndian.AppendUint64(nil, grouping.ComputeClientKey(clientID).GetContributorID())
}

// Every epoch starts a review, whose intents the next epoch carries out. An erasure falls between the two.
func TestReviewThatPrecedesErasureDoesNotRestoreClient(t *testing.T) {
	for randomSeed := range uint64(3) {
		t.Run(fmt.Sprint(randomSeed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t)
				c.createTask("w")
				c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"grouping":{"min_release_clients":5}}`)})
				random, clientCounts, isErased := rand.New(rand.NewPCG(randomSeed, 0)), []int{24, 4, 4, 4}, map[string]bool{}
				runRound := func(communities ...int) {
					for _, community := range communities {
						for index := range clientCounts[community] {
							client := erasableClient{
								fmt.Sprintf("client-%d-%d", community, index), tensor.DrawNormal(random, testSignatureSize, 0.1), []float32{1, 1},
							}
							if client.signature[community] += 4; !isErased[client.id] {
								c.uploadClientValues(client, float32(random.NormFloat64()))
							}
						}
					}
					require.Value(c.getCoordinator(1).Flush(c.ctx, api.FlushRequest{AdvanceSeconds: 3600}))
				}
				for community := 1; community < len(clientCounts); community++ {
					for range 4 {
						runRound(0, 1, 2, 3)
						runRound()
					}
					runRound(0, community)
					clientID := fmt.Sprintf("client-%d-0", community)
					require.NoError(c, c.getCoordinator(1).EraseClient(c.ctx, clientID))
					isErased[clientID] = true
					for epoch := range 3 {
						require.True(c, !c.isInBackup(encodeContributorID(clientID)),
							"a backup has the key of %s, %d epochs after its erasure", clientID, epoch)
						runRound()
					}
				}
				require.True(c, c.isInBackup(encodeContributorID("client-1-1")), "a backup lacks the key of a client that was not erased")
			})
		})
	}
}
