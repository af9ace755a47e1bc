package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/acfl/acfl/internal/cluster/consensus/restart"
	"github.com/acfl/acfl/internal/cluster/consensus/wire"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestWholeClusterRestartDiscardsNothing(t *testing.T) {
	runClusterTest(t, 5, 20, useSmallLog, func(t *testing.T, c *testCluster) {
		all := c.listRunning()
		stopLoad := c.startLoad(4, time.Millisecond)
		for range 3 {
			time.Sleep(500 * time.Millisecond)
			c.crashNodes(all...)
			c.startNodes(all...)
			require.NoError(t, c.tryWrite(c.nodes[1].Replica, recoveryGrace/2))
		}
		stopLoad()
		c.waitForConvergence()
		for _, nodeID := range all {
			if node := c.nodes[nodeID]; node.getRaftID() != composeRaftID(nodeID, founderSuffix) || len(node.GetStatus().Alarms) > 0 {
				t.Fatalf("node %d has Raft ID %x and alarms %v", nodeID, node.getRaftID(), node.GetStatus().Alarms)
			}
		}
	})
}

func TestFiveOfTwelveWipedAtOnce(t *testing.T) {
	runClusterTest(t, 12, 21, useSmallLog, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		stopLoad := c.startLoad(4, 10*time.Millisecond)
		time.Sleep(time.Second)
		// The second round needs the votes of the first round's nodes.
		for _, wiped := range [][]uint64{append(slices.Clone(followers[:4]), leader), followers[4:9]} {
			c.wipeNodes(wiped...)
			for _, nodeID := range wiped {
				c.waitForState(nodeID, StateServing)
			}
			c.writeKeys(wiped[0], 5)
		}
		stopLoad()
		c.waitForConvergence()
		c.requireVoters(c.listRunning()...)
	})
}

// Nodes that restart without knowing that the joint configuration is over need
// its old quorum, which the second wipe destroys.
func TestServingNodeSurvivesPowerLossAndNextWipe(t *testing.T) {
	runClusterTest(t, 3, 35, nil, func(t *testing.T, c *testCluster) {
		for nodeID := range uint64(3) {
			c.wipeNodes(nodeID + 1)
			_, err := c.nodes[nodeID+1].waitForView(c.newContext(waitTimeout), func(v *view) bool { return v.state == StateServing })
			require.NoError(t, err)
			c.crashNodes(1, 2, 3)
			c.startNodes(1, 2, 3)
		}
		c.waitForConvergence()
	})
}

func TestWipedMajorityNeverBootstraps(t *testing.T) {
	runClusterTest(t, 3, 22, nil, func(t *testing.T, c *testCluster) {
		c.writeKeys(1, 3)
		c.crashNodes(1, 2, 3)
		disk := c.nodes[2].disk
		c.nodes[1].disk, c.nodes[2].disk = vfs.NewCrashableMem(), vfs.NewCrashableMem()
		c.startNodes(1, 2, 3)
		for _, nodeID := range c.listRunning() {
			require.ErrorIs(t, c.tryWrite(c.nodes[nodeID].Replica, 2*recoveryGrace), context.DeadlineExceeded)
		}
		// The disk was only unmounted.
		c.crashNodes(2)
		c.nodes[2].disk = disk
		c.startNodes(2)
		c.waitForConvergence()
	})
}

func TestLearnerVotesOnlyAfterPrepareToVote(t *testing.T) {
	var hasBlobs atomic.Bool
	configure := func(options *Options) {
		options.PrepareToVote = func(context.Context) error {
			if !hasBlobs.Load() {
				return errors.New("blobs are missing")
			}
			return nil
		}
	}
	runClusterTest(t, 3, 23, configure, func(t *testing.T, c *testCluster) {
		c.wipeNodes(3)
		c.writeKeys(3, 1)
		c.crashNodes(2)
		require.ErrorIs(t, c.tryWrite(c.nodes[1].Replica, 2*recoveryGrace), context.DeadlineExceeded)
		c.startNodes(2)
		c.waitForAlarm(3, "blobs are missing")
		// A learner that is wiped again replaces its own earlier Raft ID.
		c.wipeNodes(3)
		hasBlobs.Store(true)
		c.waitForConvergence()
	})
}

func (c *testCluster) waitForAlarm(nodeID uint64, expected string) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("node %d has the alarm %q", nodeID, expected), func() bool {
		return strings.Contains(fmt.Sprint(c.nodes[nodeID].GetStatus().Alarms), expected)
	})
}

func (c *testCluster) rollBackNode(nodeID uint64, image *vfs.MemFS) {
	c.crashNodes(nodeID)
	c.nodes[nodeID].disk = image
	c.startNodes(nodeID)
}

func (c *testCluster) requireRejoined(nodeID uint64) {
	c.t.Helper()
	c.waitUntil("the disk is discarded", func() bool { return c.nodes[nodeID].countDiscards() == 1 })
	c.waitForConvergence()
	c.waitUntil("the discarded store is deleted", func() bool {
		names, err := c.nodes[nodeID].disk.List(testDirectory)
		return err == nil && slices.Equal(names, []string{storeDirectoryName})
	})
}

// The leader's Match never falls, so its next heartbeat would panic this follower.
func TestRollbackIsContradictedByLeader(t *testing.T) {
	runClusterTest(t, 3, 24, nil, func(t *testing.T, c *testCluster) {
		_, followers := c.findRoles()
		image := c.copyDisk(followers[0])
		c.writeKeys(followers[0], 5)
		c.rollBackNode(followers[0], image)
		c.requireRejoined(followers[0])
	})
}

// A heartbeat cannot reveal every one of these: the log may be long enough, with other entries.
func TestAnswerContradictsOnlyMissingAcknowledgments(t *testing.T) {
	runClusterTest(t, 3, 34, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		c.crashNodes(followers...)
		require.ErrorIs(t, c.tryWrite(c.nodes[leader].Replica, 100*time.Millisecond), context.DeadlineExceeded)
		s := c.nodes[leader].view.Load().session
		uncommitted := s.store.GetLastPosition()
		term, index := uncommitted.Term, uncommitted.Index
		for _, test := range []struct {
			ownTerm, leaderTerm, matchTerm, matchIndex uint64
			expected                                   error
		}{
			{term, term, term, index, nil},
			{term, term, term, index + 1, restart.ErrContradicted},
			{term, term + 1, term, index, restart.ErrContradicted},
			{term + 1, term, term, index + 1, nil},
			{term + 1, term + 1, term, index, nil},
			{term + 1, term + 1, 0, index - 1, nil},
			{term + 1, term + 1, term + 1, index, restart.ErrContradicted},
		} {
			disk := restart.Disk{
				Incarnation: s.incarnation, Term: test.ownTerm, CommitIndex: index - 1, Last: uncommitted, FindTerm: s.store.Log.Term,
			}
			err := disk.CheckAnswer(&wire.PollReply{
				Term: test.leaderTerm, Fence: s.incarnation, Match: &wire.Position{Term: test.matchTerm, Index: test.matchIndex},
			})
			if !errors.Is(err, test.expected) {
				t.Errorf("%+v gave error %v", test, err)
			}
		}
	})
}

func TestRollbackIsContradictedByIncarnation(t *testing.T) {
	runClusterTest(t, 3, 25, nil, func(t *testing.T, c *testCluster) {
		image := c.copyDisk(1)
		c.crashNodes(1)
		c.startNodes(1)
		c.waitForConvergence()
		// The fences survive a restart of the peers, and no leader is left to contradict.
		c.crashNodes(1, 2, 3)
		c.nodes[1].disk = image
		c.startNodes(1, 2, 3)
		c.requireRejoined(1)
	})
}

func TestRollbackToReplacedRaftIDIsContradicted(t *testing.T) {
	runClusterTest(t, 3, 26, nil, func(t *testing.T, c *testCluster) {
		image := c.copyDisk(1)
		c.wipeNodes(1)
		c.waitForConvergence()
		c.rollBackNode(1, image)
		c.requireRejoined(1)
	})
}

// commitOnTwoOfThree acknowledges keys that the third node, stale, never sees,
// and then crashes all nodes and rolls back the disk of one of the two.
func (c *testCluster) commitOnTwoOfThree() (formerLeader, rolledBack, stale uint64) {
	formerLeader, followers := c.findRoles()
	rolledBack, stale = followers[0], followers[1]
	image := c.copyDisk(rolledBack)
	c.crashNodes(stale)
	c.writeKeys(formerLeader, 5)
	c.crashNodes(formerLeader, rolledBack)
	c.nodes[rolledBack].disk = image
	return formerLeader, rolledBack, stale
}

// No peer can contradict this rollback. Without the floor, rolledBack and
// stale elect each other and the acknowledged keys are lost.
func TestRolledBackNodeSupportsNoStaleCandidate(t *testing.T) {
	runClusterTest(t, 3, 27, nil, func(t *testing.T, c *testCluster) {
		formerLeader, rolledBack, stale := c.commitOnTwoOfThree()
		c.startNodes(rolledBack, stale)
		time.Sleep(recoveryGrace / 2)
		c.startNodes(formerLeader)
		c.waitForState(rolledBack, StateServing)
		c.waitForState(stale, StateServing)
		c.network.Isolate(c.nodes[formerLeader].address)
		require.ErrorIs(t, c.tryWrite(c.nodes[stale].Replica, recoveryGrace/2), context.DeadlineExceeded)
		c.network.Heal()
		c.waitForConvergence()
	})
}

func TestRestartedNodeAbstainsInHighestTerm(t *testing.T) {
	runClusterTest(t, 3, 33, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		image := c.copyDisk(followers[0])
		require.NoError(t, c.nodes[leader].TransferLeadership(c.newContext(time.Second)))
		c.waitForConvergence()
		term := c.nodes[leader].GetStatus().Term
		c.crashNodes(1, 2, 3)
		c.nodes[followers[0]].disk = image
		c.startNodes(1, 2, 3)
		c.waitForState(followers[0], StateServing)
		s := c.nodes[followers[0]].view.Load().session
		require.NoError(t, s.runOnLoop(s.ctx, func() error {
			if status := s.raft.BasicStatus(); status.GetTerm() != term || status.GetVote() != s.raftID {
				return fmt.Errorf("hard state is %v, expected no free vote in term %d", status.HardState, term)
			}
			return nil
		}))
	})
}

// A fixed floor would stall permanently here: the node that reported it crashes with an uncommitted entry.
func TestFloorFallsWhenItsReporterCrashes(t *testing.T) {
	runClusterTest(t, 4, 28, nil, func(t *testing.T, c *testCluster) {
		formerLeader, followers := c.findRoles()
		c.crashNodes(followers...)
		require.ErrorIs(t, c.tryWrite(c.nodes[formerLeader].Replica, 100*time.Millisecond), context.DeadlineExceeded)
		c.crashNodes(formerLeader)
		c.startNodes(1, 2, 3, 4)
		for _, nodeID := range followers {
			c.waitForState(nodeID, StateServing)
		}
		c.crashNodes(formerLeader)
		startTime := time.Now()
		c.writeKeys(followers[0], 1)
		if elapsed := time.Since(startTime); elapsed < recoveryGrace/2 {
			t.Fatalf("a leader was elected below the floor after only %v", elapsed)
		}
	})
}

// If the leader answered no poll within the grace period, its heartbeat is the first evidence.
func TestHeartbeatContradictsTrustedDisk(t *testing.T) {
	runClusterTest(t, 3, 30, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		status := c.nodes[leader].GetStatus()
		c.injectMessage(leader, followers[0], 1, &raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), Term: &status.Term, Commit: new(status.AppliedIndex + 1),
		})
		c.requireRejoined(followers[0])
	})
}

// injectMessage delivers message as if the network had delayed it.
func (c *testCluster) injectMessage(from, to, incarnationNumber uint64, message *raftpb.Message) {
	message.From, message.To = new(c.nodes[from].getRaftID()), new(c.nodes[to].getRaftID())
	data, err := encodeEnvelope(&wire.Envelope{IncarnationNumber: incarnationNumber}, []*raftpb.Message{message})
	require.NoError(c.t, err)
	c.nodes[to].receiveEnvelope(from, data)
}

func TestFenceDropsAcknowledgmentOfEarlierIncarnation(t *testing.T) {
	runClusterTest(t, 3, 31, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		c.crashNodes(followers[0])
		c.startNodes(followers[0])
		c.waitForConvergence()
		c.network.Isolate(c.nodes[leader].address)
		before := c.nodes[leader].GetStatus()
		require.ErrorIs(t, c.tryWrite(c.nodes[leader].Replica, 50*time.Millisecond), context.DeadlineExceeded)
		for _, incarnationNumber := range []uint64{1, 2} {
			c.injectMessage(followers[0], leader, incarnationNumber, &raftpb.Message{
				Type: raftpb.MsgAppResp.Enum(), Term: &before.Term, Index: new(before.AppliedIndex + 1),
			})
			time.Sleep(50 * time.Millisecond)
			if isCounted := c.nodes[leader].GetStatus().AppliedIndex > before.AppliedIndex; isCounted != (incarnationNumber == 2) {
				t.Fatalf("acknowledgment of incarnation %d counted: %v", incarnationNumber, isCounted)
			}
		}
	})
}

func TestLateReadReplyDoesNotSatisfyNextIncarnation(t *testing.T) {
	runClusterTest(t, 3, 32, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		node := c.nodes[followers[0]]
		earlierNonce := node.view.Load().session.incarnation.Nonce
		c.crashNodes(followers[0])
		c.startNodes(followers[0])
		c.waitForConvergence()
		c.network.Isolate(node.address)
		c.writeKeys(leader, 1)
		ctx, result := c.newContext(200*time.Millisecond), make(chan error)
		go func() { result <- node.WaitForRead(ctx) }()
		time.Sleep(50 * time.Millisecond)
		c.injectMessage(leader, followers[0], 1, &raftpb.Message{
			Type: raftpb.MsgReadIndexResp.Enum(), Term: new(node.GetStatus().Term), Index: new(node.GetStatus().AppliedIndex),
			Entries: []*raftpb.Entry{{Data: formatReadContext(earlierNonce, 1000)}},
		})
		require.ErrorIs(t, <-result, context.DeadlineExceeded)
	})
}
