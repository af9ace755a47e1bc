package consensus

import (
	"cmp"
	"context"
	"maps"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
	"github.com/acfl/acfl/internal/cluster/transport"
)

// listPeerAddresses returns the nodes that this one should be able to call, and whose answers it waits for.
// A starting sole voter includes the configured ones, since no stored peer could report that the cluster has grown.
func (r *recovery) listPeerAddresses() map[uint64]string {
	addresses := map[uint64]string{}
	if r.newest.GetIndex() == 0 || (!r.isAdmitted && r.isSoleVoter()) {
		maps.Copy(addresses, r.options.Peers)
	}
	for _, member := range r.newest.GetMembers() {
		addresses[member.NodeId] = member.PeerAddress
	}
	delete(addresses, r.options.NodeID)
	return addresses
}

// listPollAddresses adds the configured peers until admission, since every stored one may have been removed.
func (r *recovery) listPollAddresses() map[uint64]string {
	addresses := map[uint64]string{}
	if !r.isAdmitted {
		maps.Copy(addresses, r.options.Peers)
		delete(addresses, r.options.NodeID)
	}
	maps.Copy(addresses, r.listPeerAddresses())
	return addresses
}

// recordMembership keeps membership if it is the newest known, and returns the addresses that the transport needs.
func (r *recovery) recordMembership(membership *wire.Membership) map[uint64]string {
	if r.newest == nil || membership.GetIndex() > r.newest.Index {
		r.newest = membership
	}
	addresses := r.listPollAddresses()
	// Raft asks for a removed node's vote until the removal is applied here.
	for _, member := range r.membership.Members {
		if member.NodeId != r.options.NodeID {
			addresses[member.NodeId] = cmp.Or(addresses[member.NodeId], member.PeerAddress)
		}
	}
	return addresses
}

// callPeers calls nodeIDs concurrently and returns the replies that arrive in time.
func callPeers[Reply any, Pointer interface {
	*Reply
	proto.Message
}](c *core, nodeIDs []uint64, method transport.Method, request proto.Message) map[uint64]*Reply {
	// A longer timeout would delay the other replies, a shorter one would
	// never hear a peer with a slow disk.
	ctx, cancel := context.WithTimeout(c.ctx, recoveryGrace/2)
	defer cancel()
	var calls sync.WaitGroup
	var repliesMutex sync.Mutex
	replies := map[uint64]*Reply{}
	for _, nodeID := range nodeIDs {
		calls.Go(func() {
			reply := new(Reply)
			if transport.CallProto(ctx, c.options.Transport, nodeID, method, request, Pointer(reply)) == nil {
				repliesMutex.Lock()
				defer repliesMutex.Unlock()
				replies[nodeID] = reply
			}
		})
	}
	calls.Wait()
	return replies
}
