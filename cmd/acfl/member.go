package main

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/serve/provision"
)

type memberList struct {
	LeaderID uint64       `json:"leader_id"`
	Members  []api.Member `json:"members"`
}

type memberChange struct {
	NodeID uint64 `json:"node_id"`
	Result string `json:"result"`
}

func newMemberCommand() *cobra.Command {
	list := defineOperatorCommand(&cobra.Command{Use: "list", Short: "List the members"}, func(call operatorCall) (memberList, error) {
		status, err := call.admin.GetStatus(call.ctx)
		return memberList{LeaderID: status.LeaderID, Members: status.Members}, err
	}, printMembers)
	add := defineMemberChange(&cobra.Command{
		Use:   "add NODE_ID PEER_ADDRESS",
		Short: "Add a node",
		Long:  `Add a node. Write its files with "acfl init node" and start it; it becomes a voter once it has caught up.`,
	}, "added", func(call operatorCall, nodeID uint64) error {
		return call.admin.AddMember(call.ctx, api.Member{NodeID: nodeID, PeerAddress: call.arguments[1]})
	})
	replace := defineMemberChange(&cobra.Command{
		Use:   "replace NODE_ID PEER_ADDRESS",
		Short: "Move a member to a new address",
		Long: `Move a member to a new address, with its old disk or an empty one. Write its files with "acfl init node" and start it.
A node that keeps its address needs no command: with an empty data directory it rejoins by itself.`,
	}, "replaced", func(call operatorCall, nodeID uint64) error {
		return call.admin.ReplaceMember(call.ctx, api.Member{NodeID: nodeID, PeerAddress: call.arguments[1]})
	})
	var isLost bool
	remove := defineMemberChange(&cobra.Command{
		Use:   "remove NODE_ID",
		Short: "Remove a node permanently",
		Long:  "Remove a node permanently from the cluster, and from the inventory of the operator directory.",
	}, "removed", func(call operatorCall, nodeID uint64) error { return removeMember(call, nodeID, isLost) })
	remove.Flags().BoolVar(&isLost, "lost", false,
		"give up the disk of a stopped node, without waiting for a stalled task or a repair; "+
			"it counts as a lost disk until \"acfl cluster status\" succeeds")
	return newParentCommand("member", "List or change the nodes of the cluster", list, add, replace, remove)
}

func removeMember(call operatorCall, nodeID uint64, isLost bool) error {
	// With --endpoints, the operator directory may describe another cluster than the one that answers.
	status, err := call.admin.GetStatus(call.ctx)
	if err != nil {
		return err
	}
	remove := call.admin.RemoveMember
	if isLost {
		remove = call.admin.RemoveLostMember
	}
	err = remove(call.ctx, nodeID)
	if call.target.OperatorDirectory == "" {
		return err
	}
	// An interrupted command can have removed the node from the cluster, but not from the inventory.
	if err != nil && (!isNonMemberError(err, nodeID) || !isInInventory(call.target.OperatorDirectory, status.ClusterID, nodeID)) {
		return err
	}
	if err := provision.RemoveNode(call.target.OperatorDirectory, status.ClusterID, nodeID); err != nil {
		return fmt.Errorf("node %d is removed from the cluster, but not from the inventory: %w", nodeID, err)
	}
	return nil
}

func isNonMemberError(err error, nodeID uint64) bool {
	return client.HasCode(err, api.CodeOperationRejected) &&
		strings.Contains(err.Error(), fmt.Sprintf("node %d is not a member of the cluster", nodeID))
}

func isInInventory(operatorDirectory, clusterID string, nodeID uint64) bool {
	inventory, err := provision.LoadInventory(operatorDirectory)
	return err == nil && inventory.ClusterID == clusterID &&
		slices.ContainsFunc(inventory.Nodes, func(node provision.Node) bool { return node.ID == nodeID })
}

func defineMemberChange(command *cobra.Command, result string, change func(call operatorCall, nodeID uint64) error) *cobra.Command {
	return defineOperatorCommand(command, func(call operatorCall) (memberChange, error) {
		nodeID, err := parseID("NODE_ID", call.arguments[0])
		if err != nil {
			return memberChange{}, err
		}
		defer call.showProgress()()
		return memberChange{NodeID: nodeID, Result: result}, change(call, nodeID)
	}, func(output io.Writer, change memberChange) {
		fmt.Fprintf(output, "Node %d is %s\n", change.NodeID, change.Result)
	})
}

func printMembers(output io.Writer, list memberList) {
	fmt.Fprintln(output, "NODE\tPEER ADDRESS\tROLE\tREACHABLE")
	for _, member := range list.Members {
		role := "learner"
		if member.NodeID == list.LeaderID {
			role = "leader"
		} else if member.Voter {
			role = "voter"
		}
		fmt.Fprintf(output, "%d\t%s\t%s\t%t\n", member.NodeID, member.PeerAddress, role, member.Reachable)
	}
}
