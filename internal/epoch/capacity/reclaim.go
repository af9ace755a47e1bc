package capacity

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/epoch/capacity/capacitypb"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/storage/payload"
)

// The request is the caller's settled stamp. The reply is empty unless the node's is higher.
var methodGetLiveSet = transport.Method{Name: "capacity.v2.GetLiveSet", Bulk: true}

// collectByPeers collects garbage by the peers' ledgers while this node's cannot follow the leader, because a link is cut, the disk
// is full or it awaits a snapshot. It may still receive payloads and blobs then.
// A view that any replica has applied is as safe a fence as a local one.
func (m *Monitor) collectByPeers(ctx context.Context) {
	if health := m.Ledger.Replica.GetHealth(); health.State == consensus.StateServing && health.LeaderID != 0 && !health.IsLagging {
		return
	}
	view := m.Ledger.GetView()
	peers := slices.Concat(view.Control.Voters, m.ConfiguredPeers)
	slices.Sort(peers)
	peers = slices.DeleteFunc(slices.Compact(peers), func(peer uint64) bool { return !m.Transport.IsReachable(peer) })
	// A live set can take a megabyte, so one suffices. The random order keeps an outdated or slow peer from being the only source.
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	ctx, cancel := context.WithTimeout(ctx, pollInterval)
	defer cancel()
	for _, peer := range peers {
		if live, err := m.fetchLiveSet(ctx, peer, view.GetSettledStamp()); err == nil && live.SettledStamp > 0 {
			m.Catalog.CollectGarbage(live)
			return
		}
	}
}

func (m *Monitor) fetchLiveSet(ctx context.Context, peer, settledStamp uint64) (catalog.LiveSet, error) {
	var reply capacitypb.LiveSet
	if err := transport.CallProto(ctx, m.Transport, peer, methodGetLiveSet, wrapperspb.UInt64(settledStamp), &reply); err != nil {
		return catalog.LiveSet{}, err
	}
	live := catalog.LiveSet{Version: reply.Version, SettledStamp: reply.SettledStamp}
	for _, digest := range reply.Digests {
		if len(digest) != len(blob.Digest{}) {
			return catalog.LiveSet{}, fmt.Errorf("node %d sent a digest of %d bytes", peer, len(digest))
		}
		live.Digests = append(live.Digests, blob.Digest(digest))
	}
	for _, key := range reply.HeldPayloads {
		if len(key.Attempt) != len(payload.Key{}.Attempt) {
			return catalog.LiveSet{}, fmt.Errorf("node %d sent an attempt ID of %d bytes", peer, len(key.Attempt))
		}
		live.HeldPayloads = append(live.HeldPayloads, payload.Key{Stamp: key.Stamp, Attempt: [16]byte(key.Attempt)})
	}
	return live, nil
}

func (m *Monitor) handleGetLiveSet(_ context.Context, _ uint64, callerStamp *wrapperspb.UInt64Value) (*capacitypb.LiveSet, error) {
	view, reply := m.Ledger.GetView(), &capacitypb.LiveSet{}
	if view.GetSettledStamp() <= callerStamp.Value || m.Ledger.Replica.GetHealth().State != consensus.StateServing {
		return reply, nil
	}
	live := catalog.ComputeLiveSet(view)
	reply.Version, reply.SettledStamp = live.Version, live.SettledStamp
	for _, digest := range live.Digests {
		reply.Digests = append(reply.Digests, digest[:])
	}
	for _, key := range live.HeldPayloads {
		reply.HeldPayloads = append(reply.HeldPayloads, &capacitypb.PayloadKey{Stamp: key.Stamp, Attempt: key.Attempt[:]})
	}
	return reply, nil
}
