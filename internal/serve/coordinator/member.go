package coordinator

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/consensus"
)

// AddMember adds a node, which becomes a voter once it has caught up.
func (c *Coordinator) AddMember(ctx context.Context, member api.Member) error {
	return c.changeMembers(ctx, func(ctx context.Context) error {
		return c.Ledger.Replica.AddMember(ctx, member.NodeID, member.PeerAddress)
	})
}

// ReplaceMember moves a member to a new address, with its old disk or an empty one.
func (c *Coordinator) ReplaceMember(ctx context.Context, member api.Member) error {
	return c.changeMembers(ctx, func(ctx context.Context) error {
		return c.Ledger.Replica.ReplaceMember(ctx, member.NodeID, member.PeerAddress)
	})
}

// RemoveMember removes another node permanently, and returns once no data depends on its disk.
// A removed node cannot learn when that is, so it refers the caller to another node.
// A nodeID that is not a member is rejected only after the same wait, because an interrupted call may have removed it.
func (c *Coordinator) RemoveMember(ctx context.Context, nodeID uint64) error {
	if nodeID == c.NodeID && len(c.Ledger.GetView().Control.Voters) > 1 {
		return api.NewProblem(api.CodeUnavailable, "node %d cannot remove itself; send the request to another node", nodeID)
	}
	return c.changeMembers(ctx, func(ctx context.Context) error {
		if err := c.CheckRemoval(ctx, nodeID, false); err != nil {
			return api.NewProblem(api.CodeOperationRejected, "%v", err)
		}
		err := c.Ledger.Replica.RemoveMember(ctx, nodeID)
		isMember := slices.ContainsFunc(c.Ledger.Replica.GetStatus().Members, func(member consensus.Member) bool {
			return member.NodeID == nodeID
		})
		if errors.Is(err, consensus.ErrRejected) && !isMember {
			return cmp.Or(c.CompleteRemoval(ctx), err)
		}
		return err
	})
}

// RemoveLostMember removes a stopped node at once, and gives up its disk. It works while a task is stalled or a blob is lost.
func (c *Coordinator) RemoveLostMember(ctx context.Context, nodeID uint64) error {
	return c.changeMembers(ctx, func(ctx context.Context) error {
		if err := c.CheckRemoval(ctx, nodeID, true); err != nil {
			return api.NewProblem(api.CodeOperationRejected, "%v", err)
		}
		return c.Ledger.Replica.RemoveLostMember(ctx, nodeID)
	})
}

func (c *Coordinator) changeMembers(ctx context.Context, change func(context.Context) error) error {
	if err := c.checkQuorum(); err != nil {
		return err
	}
	ctx, cancel := boundByProgress(ctx, c.describeProgress)
	defer cancel()
	err := change(ctx)
	if errors.Is(err, consensus.ErrRejected) {
		return api.NewProblem(api.CodeOperationRejected, "%v", err)
	}
	return addCause(ctx, err)
}
