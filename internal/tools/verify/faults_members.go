package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/base/syncutil"
)

// changeMembers repeats change, as an operator would, until the member list of every node at an endpoint satisfies isDone.
// One list is not enough: a node that lags may not yet know of a member that is being removed.
func (i *Injector) changeMembers(change func(*client.Admin, context.Context) error, isDone func([]api.Member) bool) error {
	options := i.run.options
	admin, err := client.NewAdmin(client.Options{Endpoints: options.Endpoints, HTTPClient: options.HTTPClient}, options.AdminToken)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(i.run.runContext, options.RecoveryTimeout)
	defer cancel()
	return syncutil.RepeatUntilSuccess(ctx, stepRetryDelay, func() error {
		changeErr := change(admin, ctx)
		for index := range options.Endpoints {
			status, err := i.run.readStatus(ctx, index)
			if err != nil || status.State != stateServing && status.State != api.StateRepairing || !isDone(status.Members) {
				return errors.Join(fmt.Errorf("node %d is in state %q with members %+v",
					index+1, status.State, status.Members), err, changeErr)
			}
		}
		return nil
	})
}

func isVoterIn(members []api.Member, expected api.Member) bool {
	return slices.ContainsFunc(members, func(member api.Member) bool {
		return member.NodeID == expected.NodeID && member.PeerAddress == expected.PeerAddress && member.Voter
	})
}

// addAndRemoveMembers adds two nodes, restarts nodeIDs, and removes the two again.
// Half of the time the second is killed and removed as lost.
func addAndRemoveMembers(ctx context.Context, i *Injector, nodeIDs []uint64) error {
	var added []api.Member
	for range 2 {
		member, err := i.cluster.StartNewNode()
		if err == nil {
			err = i.changeMembers(func(admin *client.Admin, ctx context.Context) error { return admin.AddMember(ctx, member) },
				func(members []api.Member) bool { return isVoterIn(members, member) })
		}
		if err != nil {
			return fmt.Errorf("add node %d: %w", member.NodeID, err)
		}
		added = append(added, member)
	}
	i.HoldFault(ctx)
	if err := ApplyToNodes(nodeIDs, i.cluster.Restart); err != nil {
		return err
	}
	for index, member := range added {
		remove, err := (*client.Admin).RemoveMember, error(nil)
		if index == 1 && i.Random.IntN(2) == 0 {
			remove, err = (*client.Admin).RemoveLostMember, i.cluster.Kill(member.NodeID)
		}
		err = errors.Join(err, i.changeMembers(func(admin *client.Admin, ctx context.Context) error {
			return remove(admin, ctx, member.NodeID)
		},
			func(members []api.Member) bool { return !isVoterIn(members, member) }))
		if err = errors.Join(err, i.cluster.Kill(member.NodeID)); err != nil {
			return fmt.Errorf("remove node %d: %w", member.NodeID, err)
		}
	}
	return nil
}

// replaceMember destroys a node, and gives its ID to a machine with another peer address and an empty disk.
func replaceMember(_ context.Context, i *Injector, nodeIDs []uint64) error {
	member, err := i.cluster.ReplaceNode(nodeIDs[0])
	if err != nil {
		return err
	}
	i.expectRepair(nodeIDs)
	return i.changeMembers(func(admin *client.Admin, ctx context.Context) error { return admin.ReplaceMember(ctx, member) },
		func(members []api.Member) bool { return isVoterIn(members, member) })
}

// runCopies runs a second process for each of nodeIDs, as a drill would, while the leader and some other members are killed and restarted.
func runCopies(ctx context.Context, i *Injector, nodeIDs []uint64) (err error) {
	for _, nodeID := range nodeIDs {
		stop, startErr := i.cluster.StartCopy(nodeID)
		if startErr != nil {
			return startErr
		}
		defer func() { err = errors.Join(err, stop()) }()
	}
	i.HoldFault(ctx)
	return errors.Join(killNodes(ctx, i, i.SelectLeader()), killNodes(ctx, i, i.SelectSome()), i.WaitForVoters(i.SelectAll()))
}
