package capacity

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/epoch/capacity/capacitypb"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
)

var methodListLiveBlobs = transport.Method{Name: "capacity.v1.ListLiveBlobs", Bulk: true}

// reclaimFullDisk collects garbage by a peer's ledger. The local one has to write before it can learn what was published
// since the disk filled up. A version that any replica has applied is committed, so it is as safe a fence as a local one.
func (m *Monitor) reclaimFullDisk(ctx context.Context) {
	if m.Ledger.Replica.GetHealth().State == consensus.StateServing || m.Payloads.CheckWritable() == nil {
		return
	}
	for _, peer := range slices.Concat(m.Ledger.GetView().Control.Voters, m.ConfiguredPeers) {
		if m.collectByPeer(ctx, peer) == nil {
			return
		}
	}
}

func (m *Monitor) collectByPeer(ctx context.Context, peer uint64) error {
	ctx, cancel := context.WithTimeout(ctx, pollInterval)
	defer cancel()
	var reply capacitypb.LiveBlobs
	if err := transport.CallProto(ctx, m.Transport, peer, methodListLiveBlobs, &emptypb.Empty{}, &reply); err != nil {
		return err
	}
	digests := make([]blob.Digest, len(reply.Digests))
	for index, digest := range reply.Digests {
		if len(digest) != len(blob.Digest{}) {
			return fmt.Errorf("node %d sent a digest of %d bytes", peer, len(digest))
		}
		digests[index] = blob.Digest(digest)
	}
	m.Catalog.CollectGarbage(reply.Version, digests)
	return nil
}

func (m *Monitor) handleListLiveBlobs(context.Context, uint64, *emptypb.Empty) (*capacitypb.LiveBlobs, error) {
	view := m.Ledger.GetView()
	if !view.HasTask() || m.Ledger.Replica.GetHealth().State != consensus.StateServing {
		return nil, errors.New("the node has no current catalog")
	}
	reply := &capacitypb.LiveBlobs{Version: view.Catalog.Version}
	for _, digest := range catalog.ListDigests(view) {
		reply.Digests = append(reply.Digests, digest[:])
	}
	return reply, nil
}

// reclaimPayloads collects payloads by the peers' versions while this node has no leader. It may still receive fragments then.
func (m *Monitor) reclaimPayloads() {
	if m.Ledger.Replica.GetHealth().LeaderID != 0 {
		return
	}
	var version uint64
	m.mutex.Lock()
	for _, report := range m.reports {
		version = max(version, report.Version)
	}
	m.mutex.Unlock()
	m.Catalog.CollectPayloads(version)
}
