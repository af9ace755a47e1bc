package catalog

import (
	"testing"
	"testing/synctest"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/cluster/ledger/replicated"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/migration/replay"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

func TestOnlyLargeModelsArePackedBeforeTheirFirstRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := storetest.StartCluster(t, 1, func(node *storetest.Node[*blob.Store]) (*blob.Store, error) {
			return blob.Open(blob.Options{FS: node.Disk.FS, Directory: storetest.Directory, Transport: node.Transport, NodeID: node.ID})
		})
		replica := require.Value(replicated.Open(consensus.Options{
			FS: c.Nodes[1].Disk.FS, Directory: "ledger", ClusterID: "test", NodeID: 1, Transport: c.Nodes[1].Transport,
		}, &replay.Machine{}, nil))
		defer replica.Replica.Close()
		for parameterCount, expected := range map[int]bool{1000: false, client.MinPackedParameterCount: true} {
			s, parameters := NewStore(replica, c.Nodes[1].Store, nil, NewBodyMemory(1<<30), nil), make([]float32, parameterCount)
			var batch Batch
			digest := require.Value(batch.AddVector(parameters))
			require.NoError(t, s.Replicate(t.Context(), &batch, 0, c.Voters))
			definition := require.Value(client.EncodeTask(client.TaskSpec{Parameters: client.Parameters{"w": parameters}}))
			groups := map[uint64]*engine.Group{1: {Head: &registry.Entry{Model: blobVector{store: s, digest: digest}}}}
			state := &State{State: &engine.State{Groups: groups}, Task: require.Value(task.Parse(definition)), View: &ledger.View{
				Control: &ledgerpb.Control{Task: &ledgerpb.Task{}}, Catalog: &ledgerpb.Catalog{
					Seeds: []*ledgerpb.Seed{{Id: 1, ServedModel: digest}, {Id: 2, Spare: true}},
				},
			}}
			s.latest.Store(state)
			require.NoError(t, s.PrepareVersion(t.Context(), state.View))
			if _, isPacked := s.bodies.findBody(bodyKey{
				name: state.FormatModelName(blobVector{store: s, digest: digest}, api.EncodingPacked),
			}); isPacked != expected {
				t.Errorf("with %d parameters isPacked is %t, expected %t", parameterCount, isPacked, expected)
			}
		}
	})
}
