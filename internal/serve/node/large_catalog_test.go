package node

import (
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/testutil/require"
)

// Real state of this size needs thousands of groups. An unknown field of a group's release check is as large, and is copied by every epoch.
func TestCatalogThatExceedsRaftEntryIsCreatedAndPublished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t)
		source.createTask("w")
		view, batch := source.getCoordinator(1).Ledger.GetView(), &catalog.Batch{}
		for _, digest := range catalog.ListDigests(view) {
			batch.Add(require.Value(source.getCoordinator(1).Catalog.ReadBlob(source.ctx, digest[:])))
		}
		source.stopNodes()

		c := startCluster(t)
		c.task = source.task
		control := c.getCoordinator(1).Ledger.GetView().Control
		create := &ledgerpb.CreateTask{Generation: control.Generation, Task: view.Control.Task, Catalog: proto.CloneOf(view.Catalog)}
		seed := create.Catalog.Seeds[0]
		seed.Check = protowire.AppendBytes(protowire.AppendTag(seed.Check, 1000, protowire.BytesType),
			make([]byte, consensus.MaxCommandBytes))
		require.NoError(t, c.getCoordinator(1).Catalog.Replicate(c.ctx, batch, 0, control.Voters))
		require.Value(c.getCoordinator(1).Ledger.Propose(c.ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_CreateTask{CreateTask: create}}))

		c.contributeUpdate(2, 0, 0)
		c.flushEpoch(2)
		published := c.getCoordinator(2).Ledger.GetView()
		require.True(t, published.Counters.Applied == 1 && proto.Size(published.Catalog) > consensus.MaxCommandBytes,
			"%d updates are applied in a catalog of %d bytes, expected 1 in more than a Raft entry",
			published.Counters.Applied, proto.Size(published.Catalog))
	})
}
