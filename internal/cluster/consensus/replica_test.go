package consensus

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestProposeFromEveryNode(t *testing.T) {
	for _, nodeCount := range []int{1, 2, 3, 12} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runClusterTest(t, nodeCount, 1, nil, func(t *testing.T, c *testCluster) {
				for index, nodeID := range c.listRunning() {
					isNew, err := c.nodes[nodeID].Propose(c.newContext(time.Second), []byte("shared=1"))
					if err != nil || isNew != (index == 0) {
						t.Fatalf("node %d returned %v, %v; expected %v", nodeID, isNew, err, index == 0)
					}
					c.writeKeys(nodeID, 3)
				}
				c.waitForConvergence()
				c.requireVoters(c.listRunning()...)
			})
		})
	}
}

func (c *testCluster) requireVoters(expected ...uint64) {
	c.t.Helper()
	for _, nodeID := range c.listRunning() {
		if voters, err := c.nodes[nodeID].Get([]byte(votersKey)); string(voters) != fmt.Sprint(expected) {
			c.t.Fatalf("node %d applied voters %s (error %v), expected %v", nodeID, voters, err, expected)
		}
	}
}

// The bound is in virtual time, so it checks the timeouts and not the machine.
func TestWritesResumeAfterLeaderLoss(t *testing.T) {
	faults := map[string]func(c *testCluster, leader uint64, followers []uint64){
		"crash": func(c *testCluster, leader uint64, _ []uint64) { c.crashNodes(leader) },
		"five crashes": func(c *testCluster, leader uint64, followers []uint64) {
			c.crashNodes(append(followers[7:], leader)...)
		},
		"isolation": func(c *testCluster, leader uint64, _ []uint64) { c.network.Isolate(c.nodes[leader].address) },
		"one-way partition": func(c *testCluster, leader uint64, followers []uint64) {
			c.network.PartitionOneWay(c.listAddresses(followers...), c.listAddresses(leader))
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, 12, 2, nil, func(t *testing.T, c *testCluster) {
				leader, followers := c.findRoles()
				leadership, err := c.nodes[leader].WaitForLeadership(c.newContext(time.Second))
				require.NoError(t, err)
				injectFault(c, leader, followers)
				startTime := time.Now()
				require.NoError(t, c.tryWrite(c.nodes[followers[0]].Replica, 2*time.Second))
				t.Logf("writes resumed after %v", time.Since(startTime))
				c.waitUntil("the old leadership ends", func() bool { return leadership.Err() != nil })
				c.network.Heal()
				c.waitForConvergence()
			})
		})
	}
}

func TestExitedLeaderIsReplacedBeforeTheElectionTimeout(t *testing.T) {
	runClusterTest(t, 12, 2, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		c.crashNodes(leader)
		require.NoError(t, c.tryWrite(c.nodes[followers[0]].Replica, electionTimeout-heartbeatInterval))
	})
}

// isSilentLeaderAbandoned reports whether a follower has timed out after silenceDuration.
func (c *testCluster) isSilentLeaderAbandoned(clientCount int, silenceDuration time.Duration) bool {
	leader, followers := c.findRoles()
	defer c.startLoad(clientCount, time.Millisecond)()
	time.Sleep(2 * electionTimeout)
	c.network.Partition(c.listAddresses(leader), c.listAddresses(followers...))
	defer c.network.Heal()
	time.Sleep(silenceDuration)
	return c.nodes[followers[0]].GetStatus().LeaderID != leader
}

func TestSilenceOfABusyLeaderTimesOutEarly(t *testing.T) {
	runClusterTest(t, 3, 2, nil, func(t *testing.T, c *testCluster) {
		if !c.isSilentLeaderAbandoned(4, electionTimeout-heartbeatInterval/2) {
			t.Error("the follower still waits for the leader")
		}
	})
}

func TestSilenceOfAnIdleLeaderTakesTheWholeTimeout(t *testing.T) {
	runClusterTest(t, 3, 2, nil, func(t *testing.T, c *testCluster) {
		if c.isSilentLeaderAbandoned(0, electionTimeout-heartbeatInterval*3/2) {
			t.Error("the follower has timed out before electionTimeout")
		}
	})
}

func TestFollowerThatCannotReachTheLeaderCausesNoElection(t *testing.T) {
	runClusterTest(t, 3, 2, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		leadership, err := c.nodes[leader].WaitForLeadership(c.newContext(time.Second))
		require.NoError(t, err)
		c.network.Partition(c.listAddresses(leader), c.listAddresses(followers[0]))
		time.Sleep(10 * electionTimeout)
		require.NoError(t, leadership.Err())
	})
}

func TestMinorityNeitherReadsNorWrites(t *testing.T) {
	runClusterTest(t, 4, 3, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		c.network.Partition(c.listAddresses(leader, followers[0]), c.listAddresses(followers[1:]...))
		for _, node := range []*testNode{c.nodes[leader], c.nodes[followers[0]], c.nodes[followers[1]]} {
			require.ErrorIs(t, node.WaitForRead(c.newContext(2*time.Second)), context.DeadlineExceeded)
			require.ErrorIs(t, c.tryWrite(node.Replica, 2*time.Second), context.DeadlineExceeded)
			if status := node.GetStatus(); status.LeaderID != 0 || status.LeaderlessSince.IsZero() {
				t.Fatalf("status is %+v, expected no leader", status)
			}
		}
		c.network.Heal()
		c.writeKeys(leader, 1)
		c.waitForConvergence()
	})
}

func TestTransferLeadership(t *testing.T) {
	runClusterTest(t, 3, 4, nil, func(t *testing.T, c *testCluster) {
		leader, _ := c.findRoles()
		stopLoad := c.startLoad(4, time.Millisecond)
		require.NoError(t, c.nodes[leader].TransferLeadership(c.newContext(electionTimeout/2)))
		if next := c.nodes[leader].GetStatus().LeaderID; next == leader || next == 0 {
			t.Fatalf("the leader is %d after a transfer from %d", next, leader)
		}
		stopLoad()
		c.waitForConvergence()
	})
}

func TestOnlyLeaderOffersLeadership(t *testing.T) {
	runClusterTest(t, 3, 4, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		for _, test := range []struct{ caller, expected uint64 }{{followers[0], leader}, {leader, followers[1]}} {
			require.NoError(t, c.nodes[test.caller].OfferLeadership(t.Context(), followers[1]))
			time.Sleep(electionTimeout / 2)
			if current, _ := c.findRoles(); current != test.expected {
				t.Fatalf("the leader is %d after the call on node %d, expected %d", current, test.caller, test.expected)
			}
		}
	})
}

func TestEveryReplicaCommitsAfterEachCommandOfProposeAndCommit(t *testing.T) {
	const commandCount = 50
	runClusterTest(t, 3, 5, nil, func(t *testing.T, c *testCluster) {
		var committed sync.Map
		for id, node := range c.nodes {
			node.options.StateMachine.(*testMachine).onCommit.Store(new(func() {
				value, _ := node.Get([]byte("shared"))
				committed.Store(fmt.Sprint(id, "/", string(value)), nil)
			}))
		}
		var proposers sync.WaitGroup
		for index := range commandCount {
			ctx := c.newContext(time.Second)
			proposers.Go(func() {
				if _, err := c.nodes[1].ProposeAndCommit(ctx, fmt.Append(nil, "shared=", index)); err != nil {
					t.Error(err)
				}
			})
		}
		proposers.Wait()
		time.Sleep(time.Second)
		for id := range c.nodes {
			for index := range commandCount {
				if _, isCommitted := committed.Load(fmt.Sprint(id, "/", index)); !isCommitted {
					t.Errorf("node %d did not commit the state after command %d", id, index)
				}
			}
		}
	})
}

func TestLaggingNodeReceivesSnapshot(t *testing.T) {
	runClusterTest(t, 3, 6, useSmallLog, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		raftID := c.nodes[followers[0]].getRaftID()
		c.crashNodes(followers[0])
		// Several pages, and a command larger than a page.
		for index := range 3 {
			_, err := c.nodes[leader].Propose(c.newContext(time.Second),
				append(fmt.Append(nil, "large", index, "="), make([]byte, 3<<20)...))
			require.NoError(t, err)
		}
		c.writeKeys(leader, 200)
		stopLoad := c.startLoad(2, 10*time.Millisecond)
		c.startNodes(followers[0])
		time.Sleep(3 * time.Second)
		stopLoad()
		c.waitForConvergence()
		if count := testutil.ToFloat64(c.nodes[leader].metrics.sentSnapshots); count != 1 || c.nodes[followers[0]].getRaftID() != raftID {
			t.Fatalf("the leader sent %v snapshots, expected 1 to the same Raft ID", count)
		}
		c.crashNodes(followers[0])
		c.startNodes(followers[0])
		c.waitForConvergence()
	})
}

func TestLogIsRetainedDuringSlowSnapshot(t *testing.T) {
	configure := func(options *Options) { options.LogRetentionBytes = 32 << 10 }
	runClusterTest(t, 3, 11, configure, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		c.nodes[followers[0]].setDiskFault(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpMkdirAll && strings.Contains(operation.Path, "incoming") {
				time.Sleep(3 * time.Second)
			}
			return nil
		})
		c.wipeNodes(followers[0])
		// The transfer outlasts the ordinary retention about twice.
		for range 300 {
			c.writeKeys(leader, 1)
			time.Sleep(10 * time.Millisecond)
		}
		c.waitForConvergence()
		if count := testutil.ToFloat64(c.nodes[leader].metrics.sentSnapshots); count != 1 {
			t.Fatalf("the leader sent %v snapshots, expected 1", count)
		}
		c.waitUntil("the log is compacted again", func() bool {
			firstIndex, _ := c.nodes[leader].view.Load().session.store.Log.FirstIndex()
			return firstIndex > 100
		})
	})
}

func TestLeaderCoalescesMessagesUnderLoad(t *testing.T) {
	runClusterTest(t, 12, 7, nil, func(t *testing.T, c *testCluster) {
		leader, _ := c.findRoles()
		envelopes := c.nodes[leader].metrics.sentEnvelopes
		stopLoad := c.startLoad(200, time.Millisecond)
		// The followers first have to measure the load.
		time.Sleep(300 * time.Millisecond)
		const window = 300 * time.Millisecond
		before := testutil.ToFloat64(envelopes)
		time.Sleep(window)
		count := testutil.ToFloat64(envelopes) - before
		stopLoad()
		if limit := float64(window/flushIntervalPerPeer + 11*(flushBurst+1)); count > limit || len(c.listAcknowledged()) < 500 {
			t.Fatalf("the leader sent %v envelopes for %d writes, expected at most %v", count, len(c.listAcknowledged()), limit)
		}
		c.waitForConvergence()
	})
}

func TestLightlyLoadedFollowerWaitsForOneFlushOnly(t *testing.T) {
	runClusterTest(t, 12, 12, nil, func(t *testing.T, c *testCluster) {
		const delay = 1500 * time.Microsecond
		c.network.SetDelay(delay, delay)
		_, followers := c.findRoles()
		const timeout = 4*delay + 11*flushIntervalPerPeer + time.Microsecond
		for range 100 {
			require.NoError(t, c.tryWrite(c.nodes[followers[0]].Replica, timeout))
			require.NoError(t, c.nodes[followers[1]].WaitForRead(c.newContext(timeout)))
		}
	})
}

func TestLeaderWithoutOwnRequestsWorksInRoundsForBusyFollowers(t *testing.T) {
	runClusterTest(t, 12, 12, nil, func(t *testing.T, c *testCluster) {
		const roundInterval, roundCount, maxDelay = 20 * time.Millisecond, 50, 2 * time.Millisecond
		leader, followers := c.findRoles()
		var requests sync.WaitGroup
		var envelopeCount float64
		for round := -2 * roundCount; round < roundCount; round++ {
			if round == 0 {
				envelopeCount = -testutil.ToFloat64(c.nodes[leader].metrics.sentEnvelopes)
			}
			for _, follower := range followers {
				// A request waits only for the leader's flush, and takes four hops.
				replica, timeout := c.nodes[follower].Replica, roundInterval+4*maxDelay
				if round < 0 {
					timeout = time.Second
				}
				requests.Go(func() { require.NoError(t, c.tryWrite(replica, timeout)) })
				requests.Go(func() { require.NoError(t, replica.WaitForRead(c.newContext(timeout))) })
				time.Sleep(roundInterval / time.Duration(len(followers)))
			}
		}
		envelopeCount += testutil.ToFloat64(c.nodes[leader].metrics.sentEnvelopes)
		requests.Wait()
		if limit := float64(2 * len(followers) * (roundCount + 1)); envelopeCount > limit {
			t.Errorf("the leader sent %v envelopes in %d rounds, expected at most %v", envelopeCount, roundCount, limit)
		}
	})
}

func TestFollowerDoesNotForwardTheReadOfAnotherFollower(t *testing.T) {
	runClusterTest(t, 3, 13, nil, func(t *testing.T, c *testCluster) {
		_, followers := c.findRoles()
		require.NoError(t, c.nodes[followers[0]].WaitForRead(c.newContext(time.Second)))
		s, senderID := c.nodes[followers[0]].view.Load().session, c.nodes[followers[1]].view.Load().session.raftID
		require.NoError(t, s.runOnLoop(t.Context(), func() error {
			s.processReady()
			s.reads.forwarded[senderID] = &raftpb.Message{Type: raftpb.MsgReadIndex.Enum(), From: new(senderID), To: new(s.raftID)}
			if s.reads.flushReads(); s.raft.HasReady() {
				t.Error("the follower passed the MsgReadIndex to Raft")
			}
			return nil
		}))
	})
}

func TestDivergedReplicaStops(t *testing.T) {
	runClusterTest(t, 3, 8, nil, func(t *testing.T, c *testCluster) {
		// The leader diverges: its followers must not be the ones to stop.
		leader, followers := c.findRoles()
		c.nodes[leader].machine.isFaulty.Store(true)
		c.writeKeys(followers[0], 1)
		c.waitForState(leader, StateFailed)
		require.ErrorIs(t, <-c.nodes[leader].Failed(), errDiverged)
		c.writeKeys(followers[0], 1)
		c.crashNodes(leader)
		c.startNodes(leader)
		c.waitForConvergence()
	})
}

func TestStateMachineErrorIsFatal(t *testing.T) {
	runClusterTest(t, 1, 9, nil, func(t *testing.T, c *testCluster) {
		_, err := c.nodes[1].Propose(c.newContext(time.Second), make([]byte, MaxCommandBytes+1))
		require.ErrorIs(t, err, ErrRejected)
		if _, err := c.nodes[1].Propose(c.newContext(time.Second), []byte("invalid")); err == nil {
			t.Fatal("a command that the state machine refused was acknowledged")
		}
		require.ErrorContains(t, <-c.nodes[1].Failed(), "lacks '='")
	})
}

func TestFormatRefusesBadInput(t *testing.T) {
	disk, first := vfs.NewMem(), Member{NodeID: 1, PeerAddress: "a"}
	for expected, members := range map[string][]Member{
		"not among":       {{NodeID: 2, PeerAddress: "b"}},
		"twice":           {first, first},
		"already belongs": {first, {NodeID: 2, PeerAddress: "a"}},
		"is empty":        {{NodeID: 1}},
		"expected 1 to":   {first, {NodeID: MaxNodeID + 1, PeerAddress: "b"}},
	} {
		require.ErrorContains(t, Format(disk, testDirectory, testClusterID, 1, members), expected)
	}
	require.NoError(t, Format(disk, testDirectory, testClusterID, 1, []Member{first}))
	require.ErrorContains(t, Format(disk, testDirectory, testClusterID, 1, []Member{first}), "already holds")
}

func TestOpenRefusesForeignOrLockedDirectory(t *testing.T) {
	runClusterTest(t, 1, 10, nil, func(t *testing.T, c *testCluster) {
		options := c.nodes[1].options
		_, err := Open(options)
		require.ErrorContains(t, err, "in use by another process")
		options.FS, options.NodeID = c.copyDisk(1), 2
		_, err = Open(options)
		require.ErrorContains(t, err, "belongs to node 1")
		options.NodeID, options.ClusterID = 1, "other"
		_, err = Open(options)
		require.ErrorContains(t, err, `of cluster "test"`)
		c.writeKeys(1, 1)
	})
}

// A restart loses the commit index, which Raft uses to answer the reads of a sole voter.
func TestSoleVoterReadsAcknowledgedKeysAfterRestart(t *testing.T) {
	runClusterTest(t, 1, 1, nil, func(t *testing.T, c *testCluster) {
		node := c.nodes[1]
		for range 10 {
			c.writeKeys(1, 1)
			c.crashNodes(1)
			c.startNodes(1)
			require.NoError(t, node.WaitForRead(c.newContext(waitTimeout)))
			for _, key := range c.listAcknowledged() {
				if value, err := node.Get([]byte(key)); value == nil {
					t.Fatalf("acknowledged key %s is absent after WaitForRead (error %v)", key, err)
				}
			}
		}
	})
}
