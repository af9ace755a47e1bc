package consensus

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestGrowAndShrinkUnderLoad(t *testing.T) {
	runClusterTest(t, 2, 40, useSmallLog, func(t *testing.T, c *testCluster) {
		stopLoad := c.startLoad(2, 10*time.Millisecond)
		for nodeID := uint64(3); nodeID <= 4; nodeID++ {
			address := c.addMachine(nodeID, string(rune('a'+nodeID)))
			c.startNodes(nodeID)
			c.waitForAlarm(nodeID, "not a member")
			require.NoError(t, c.nodes[nodeID-1].AddMember(c.newContext(waitTimeout), nodeID, address))
			c.waitForState(nodeID, StateServing)
		}
		// First the leader removes itself, then a follower removes another.
		leader, _ := c.findRoles()
		require.NoError(t, c.nodes[leader].RemoveMember(c.newContext(waitTimeout), leader))
		c.waitForState(leader, StateRemoved)
		c.crashNodes(leader)
		leader, followers := c.findRoles()
		require.NoError(t, c.nodes[followers[0]].RemoveMember(c.newContext(waitTimeout), followers[1]))
		c.waitForState(followers[1], StateRemoved)
		c.crashNodes(followers[1])
		stopLoad()
		c.waitForConvergence()
		c.crashNodes(followers[0])
		c.requireVoters(min(leader, followers[0]), max(leader, followers[0]))
	})
}

func TestNodeRemovedWhileDownStopsAndCanBeAddedAgain(t *testing.T) {
	runClusterTest(t, 3, 41, nil, func(t *testing.T, c *testCluster) {
		c.crashNodes(3)
		require.NoError(t, c.nodes[1].RemoveMember(c.newContext(waitTimeout), 3))
		c.startNodes(3)
		c.waitForState(3, StateRemoved)
		c.crashNodes(3)
		require.NoError(t, c.nodes[1].AddMember(c.newContext(waitTimeout), 3, c.nodes[3].address))
		c.startNodes(3)
		c.requireRejoined(3)
		c.requireVoters(1, 2, 3)
	})
}

func TestNodeCatchesUpFromUnknownLeader(t *testing.T) {
	runClusterTest(t, 3, 42, nil, func(t *testing.T, c *testCluster) {
		c.network.Isolate(c.nodes[3].address)
		require.NoError(t, c.nodes[1].AddMember(c.newContext(waitTimeout), 4, c.addMachine(4, "node4")))
		c.startNodes(4)
		c.waitForState(4, StateServing)
		c.waitUntil("node 4 leads", func() bool {
			leader := c.nodes[4].GetStatus().LeaderID
			if leader != 4 && leader != 0 {
				c.runOnLoop(leader, func(s *session) { s.raft.TransferLeader(c.nodes[4].getRaftID()) })
			}
			return leader == 4
		})
		c.writeKeys(4, 3)
		c.network.Heal()
		c.waitForConvergence()
	})
}

func TestReplaceMember(t *testing.T) {
	runClusterTest(t, 3, 43, nil, func(t *testing.T, c *testCluster) {
		// The replaced machine is the leader, and keeps running.
		leader, followers := c.findRoles()
		c.writeKeys(leader, 3)
		replaced := c.nodes[leader]
		defer replaced.Close()
		defer replaced.transport.Close()
		require.NoError(t, c.nodes[followers[0]].ReplaceMember(c.newContext(waitTimeout), leader, c.addMachine(leader, "spare")))
		c.startNodes(leader)
		c.waitForConvergence()
		raftID := c.nodes[leader].getRaftID()
		time.Sleep(2 * recoveryGrace)
		if replaced.GetStatus().State == StateServing || c.nodes[leader].getRaftID() != raftID {
			t.Fatalf("the replaced machine has status %+v, or displaced its successor", replaced.GetStatus())
		}
		c.requireVoters(1, 2, 3)
	})
}

func TestSecondProcessDoesNotDisplaceMember(t *testing.T) {
	runClusterTest(t, 3, 44, nil, func(t *testing.T, c *testCluster) {
		_, followers := c.findRoles()
		duplicate := &testNode{address: "duplicate", disk: vfs.NewCrashableMem()}
		c.startMachine(followers[0], duplicate)
		defer duplicate.Close()
		defer duplicate.transport.Close()
		c.waitUntil("the duplicate reports the conflict", func() bool { return len(duplicate.GetStatus().Alarms) > 0 })
		require.ErrorContains(t, errors.New(duplicate.GetStatus().Alarms[0]), "another process")
		if count := c.nodes[followers[0]].countDiscards(); count != 0 {
			t.Fatalf("the member discarded its disk %v times", count)
		}
	})
}

func TestInvalidMembershipChangesAreRejected(t *testing.T) {
	runClusterTest(t, 3, 45, nil, func(t *testing.T, c *testCluster) {
		c.crashNodes(3)
		time.Sleep(3 * time.Second)
		node, ctx := c.nodes[1], c.newContext(waitTimeout)
		for expected, err := range map[string]error{
			"already a member":        node.AddMember(ctx, 2, "elsewhere"),
			"already belongs":         node.AddMember(ctx, 4, "node2"),
			"node ID is 0":            node.AddMember(ctx, 0, "node0"),
			"node 8 is not a member":  node.RemoveMember(ctx, 8),
			"node 9 is not a member":  node.ReplaceMember(ctx, 9, "node9"),
			"not be a majority of [1": node.RemoveMember(ctx, 2),
			"without node 2":          node.ReplaceMember(ctx, 2, "elsewhere"),
		} {
			require.ErrorIs(t, err, ErrRejected)
			require.ErrorContains(t, err, expected)
		}
		require.NoError(t, node.AddMember(ctx, 2, "node2"))
		c.requireVoters(1, 2, 3)
	})
}

func TestRemovalCompletesOnlyAfterSecondPreparation(t *testing.T) {
	configure := func(options *Options) {
		options.CompleteRemoval = func(context.Context) error { return errors.New("an epoch is unpublished") }
	}
	runClusterTest(t, 3, 46, configure, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		require.ErrorIs(t, c.nodes[leader].RemoveMember(c.newContext(5*time.Second), followers[0]), context.DeadlineExceeded)
		c.crashNodes(followers[0])
		c.requireVoters(min(leader, followers[1]), max(leader, followers[1]))
	})
}

func TestVoterSetChangesOnlyAfterPrepareToReconfigure(t *testing.T) {
	var isDataSafe atomic.Bool
	configure := func(options *Options) {
		options.PrepareToReconfigure = func(context.Context) error {
			if !isDataSafe.Load() {
				return errors.New("an epoch is unpublished")
			}
			return nil
		}
	}
	runClusterTest(t, 3, 46, configure, func(t *testing.T, c *testCluster) {
		_, followers := c.findRoles()
		require.ErrorIs(t, c.nodes[1].RemoveMember(c.newContext(time.Second), followers[0]), context.DeadlineExceeded)
		// Replacing a disk does not change the set.
		c.wipeNodes(followers[0])
		c.waitForConvergence()
		require.NoError(t, c.nodes[1].AddMember(c.newContext(waitTimeout), 4, c.addMachine(4, "node4")))
		c.startNodes(4)
		c.waitForAlarm(4, "an epoch is unpublished")
		c.requireVoters(1, 2, 3)
		isDataSafe.Store(true)
		c.waitForConvergence()
		c.requireVoters(1, 2, 3, 4)
	})
}

// Raft drops its own proposal to leave the joint configuration during a leadership transfer.
func TestIdleClusterLeavesJointConfigurationAfterFailedTransfer(t *testing.T) {
	runClusterTest(t, 5, 47, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		stoppedRaftID := c.nodes[followers[0]].getRaftID()
		c.crashNodes(followers[0], followers[1])
		c.runOnLoop(leader, func(s *session) {
			next := s.membership
			for _, step := range []wire.ChangeRequest_Type{wire.ChangeRequest_JOIN, wire.ChangeRequest_PROMOTE} {
				next = require.Value(planChange(next, &wire.ChangeRequest{
					Type: step, NodeId: followers[1], RaftId: composeRaftID(followers[1], 2),
				}))
			}
			if err := s.raft.ProposeConfChange(require.Value(buildConfChange(s.membership, next))); err != nil {
				t.Error(err)
			}
			s.raft.TransferLeader(stoppedRaftID)
		})
		c.waitUntil("the configuration is joint", func() bool { return c.nodes[leader].view.Load().membership.IsJoint() })
		c.waitForConvergence()
	})
}

func TestRemovedNodeStaysRemovedAfterRestart(t *testing.T) {
	runClusterTest(t, 3, 48, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		require.NoError(t, c.nodes[leader].RemoveMember(c.newContext(waitTimeout), followers[0]))
		c.waitForState(followers[0], StateRemoved)
		c.crashNodes(followers[0])
		c.startNodes(followers[0])
		c.waitForState(followers[0], StateRemoved)
	})
}

// The remaining voters restart with the old configuration, in which they need the removed node's answer.
func TestPowerLossOfRemainingVotersDuringRemoval(t *testing.T) {
	runClusterTest(t, 3, 49, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		c.runOnLoop(leader, func(s *session) {
			next := require.Value(planChange(s.membership, &wire.ChangeRequest{Type: wire.ChangeRequest_REMOVE, NodeId: followers[0]}))
			if err := s.raft.ProposeConfChange(require.Value(buildConfChange(s.membership, next))); err != nil {
				t.Error(err)
			}
		})
		c.waitForState(followers[0], StateRemoved)
		for _, nodeID := range []uint64{leader, followers[1]} {
			c.rollBackNode(nodeID, c.nodes[nodeID].disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		c.writeKeys(leader, 1)
		require.ErrorIs(t, c.nodes[followers[0]].WaitForRead(c.newContext(waitTimeout)), errRemoved)
	})
}

func TestChangeToOrFromOneVoterIsRejected(t *testing.T) {
	for nodeCount, change := range map[int]func(*Replica, context.Context) error{
		1: func(r *Replica, ctx context.Context) error { return r.AddMember(ctx, 2, "node2") },
		2: func(r *Replica, ctx context.Context) error { return r.RemoveMember(ctx, 2) },
	} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runClusterTest(t, nodeCount, 66, nil, func(t *testing.T, c *testCluster) {
				err := change(c.nodes[1].Replica, c.newContext(waitTimeout))
				require.ErrorIs(t, err, ErrRejected)
				require.ErrorContains(t, err, "restore a backup")
				c.requireVoters(c.listRunning()...)
			})
		})
	}
}
