package node

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

const (
	successorName           = "successor"
	successorParameterCount = 48
	successorSignatureSize  = 128
)

func encodeSuccessorTask() []byte {
	return require.Value(client.EncodeTask(client.TaskSpec{
		Parameters: client.Parameters{"w": make([]float32, successorParameterCount)}, Options: api.TaskOptions{
			SignatureSize: successorSignatureSize,
		},
	}))
}

func (c *testCluster) createSuccessor(nodeID uint64, name string) *testCluster {
	successor := c.selectTask(name)
	var err error
	successor.task, _, err = c.nodes[nodeID].CreateSuccessor(c.ctx, name, c.taskName, encodeSuccessorTask(), api.WithAudit)
	require.NoError(c, err)
	return successor
}

// migrateClient sends a successor an update with a delta of 1 at marker, and returns its group.
// The signatures of all clients have one distribution, so only the former group can tell them apart.
func (c *testCluster) migrateClient(clientID string, marker int) uint64 {
	c.Helper()
	signature := tensor.DrawNormal(rand.New(rand.NewPCG(grouping.ComputeClientKey(clientID).GetContributorID(), 0)),
		successorSignatureSize, 0.1)
	signature[0]++
	var builder tensor.Builder
	builder.AddFloats(api.SignatureTensor, []int{successorSignatureSize}, signature, tensor.F32)
	reply := c.checkInWithLocale(clientID, "", builder.Encode())
	delta := make([]float32, successorParameterCount)
	delta[marker] = 1
	builder.AddFloats("w", []int{successorParameterCount}, delta, tensor.F32)
	receipt := c.sendUpload(2, api.UploadRequest{
		ClientID: clientID, Sequence: reply.LastSequence + 1, Ticket: reply.Ticket, ExampleCount: 1, Body: builder.Encode(),
	})
	if receipt.Group != reply.Group {
		c.Errorf("client %q is served by group %d, and its update is in group %d", clientID, reply.Group, receipt.Group)
	}
	return receipt.Group
}

func (c *testCluster) readFormerGroup(clientID string) uint64 {
	key, ledger := grouping.ComputeClientKey(clientID), c.getCoordinator(1).Ledger
	return require.Value(require.Value(ledger.ReadView(c.ctx)).ReadClient(ledger.Replica, key[:])).FormerGroup
}

func TestSuccessorKeepsGroupsThroughRestartAndRestore(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		english, german := c.contributeWithLocale("en-US", 0, 60), c.contributeWithLocale("de-CH", 1, 40)
		c.applyOperation(api.Operation{Type: api.EventRename, Group: german, Name: "Swiss"})
		c.applyOperation(api.Operation{Type: api.EventPin, Group: german})
		successor := c.createSuccessor(2, successorName)
		if group := successor.findLiveGroup(german); group.Name != "Swiss" || !group.Pinned ||
			successor.checkInWithLocale("new", "de-CH", nil).Group != german {
			c.Errorf("the inherited group is %+v, expected its name, pin and locale", group)
		}
		groups := []uint64{
			successor.migrateClient("de-CH0", 40), successor.migrateClient("de-CH0", 41),
			successor.migrateClient("en-US0", 42), successor.migrateClient("new", 43),
		}
		c.contributeUpdate(1, 1, 5)
		c.stopNodes()
		c.startNodes()
		c.expectMarkers(1, german, 0, 5)

		var backup bytes.Buffer
		require.NoError(c, successor.getCoordinator(1).WriteBackup(c.ctx, &backup))
		require.NoError(c, c.nodes[1].DeleteTask(c.ctx, successorName))
		require.Value(c.nodes[1].RestoreTask(c.ctx, successorName, &backup))
		groups = append(groups, successor.migrateClient("de-CH1", 44))
		successor.expectMarkers(1, german, 40, 41, 44)
		if actual, expected := *successor.findLiveGroup(german).Transition, (api.Transition{FormerClientCount: 40, MigratedClientCount: 2, RequiredClientCount: 30}); actual != expected {
			c.Errorf("the transition is %+v, expected %+v", actual, expected)
		}
		// This client skips one base model.
		groups = append(groups, successor.createSuccessor(1, "third").migrateClient("de-CH2", 0))
		if expected := []uint64{german, german, english, english, german, german}; !slices.Equal(groups, expected) {
			c.Errorf("the groups are %v, expected %v", groups, expected)
		}
	})
}

func TestReviewerRemovesNoGroupInTransition(t *testing.T) {
	for _, test := range []struct {
		migratedCount int
		expected      api.EventType
	}{{0, api.EventRetire}, {100, api.EventMerge}} {
		runWithCluster(t, func(c *testCluster) {
			_, dialect := c.contributeWithLocale("en-US", 0, 160), c.contributeWithLocale("de-CH", 1, 140)
			successor := c.createSuccessor(1, successorName)
			successor.applyOperation(api.Operation{
				Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":false,"grouping":{"retire_after_s":600}}`),
			})
			sendUpdates := func() {
				for epoch := range 16 {
					for index := 40 * (epoch % 4); index < 40*(epoch%4+1); index++ {
						if successor.migrateClient(fmt.Sprint("en-US", index), 0); index < test.migratedCount {
							successor.migrateClient(fmt.Sprint("de-CH", index), 0)
						}
					}
					require.Value(successor.getCoordinator(1).Flush(c.ctx, api.FlushRequest{AdvanceSeconds: 100}))
				}
			}
			if sendUpdates(); successor.findLiveGroup(dialect).Transition == nil {
				c.Fatalf("group %d is not in transition with %d of 140 clients", dialect, test.migratedCount)
			}
			change := successor.applyOperation(api.Operation{
				Type: api.EventSettings, Settings: []byte(`{"grouping":{"transition_share":0}}`),
			})
			// A new leader tests every group again.
			c.stopNodes()
			c.startNodes()
			sendUpdates()
			if events := require.Value(successor.getCoordinator(1).ListEvents(c.ctx,
				api.EventQuery{After: change.Sequence, Group: dialect})).Events; len(events) != 1 || events[0].Type != test.expected {
				c.Errorf("after its transition, group %d has the events %+v, expected one %s", dialect, events, test.expected)
			}
		})
	}
}

func TestGroupIsAnchoredUntilItsFirstRefit(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		region, dialect := c.contributeWithLocale("en-US", 0, 40), c.contributeWithLocale("de-CH", 1, 20)
		c.applyOperation(api.Operation{Type: api.EventPin, Group: dialect})
		successor := c.createSuccessor(1, successorName)
		for index := range 40 {
			successor.migrateClient(fmt.Sprint("en-US", index), 0)
			successor.migrateClient(fmt.Sprint("de-CH", index%20), 0)
		}
		if successor.flushEpoch(1); successor.findLiveGroup(dialect).Transition == nil {
			c.Fatalf("group %d has left its transition while the reviewer is paused", dialect)
		}
		// The new leader must assign the stored samples by their clients' former groups.
		c.stopNodes()
		c.startNodes()
		successor.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":false}`)})
		successor.flushEpoch(1)
		for _, id := range []uint64{region, dialect} {
			if group := successor.findLiveGroup(id); group.ID != id || group.Transition != nil {
				c.Errorf("group %d is %+v, expected a live one without a transition", id, group)
			}
		}
	})
}

func TestTransitionCountsOnlyActiveClients(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		advanceOneMonth := func() {
			require.Value(c.getCoordinator(1).Flush(c.ctx, api.FlushRequest{AdvanceSeconds: 30 * 24 * 3600}))
		}
		english, silent := c.contributeWithLocale("en-US", 0, 5), c.contributeWithLocale("de-CH", 1, 4)
		advanceOneMonth()
		c.contributeWithLocale("en-GB", 0, 3)
		advanceOneMonth()
		successor := c.createSuccessor(1, successorName)
		for group, expected := range map[uint64]uint64{english: 3, silent: 4} {
			if actual := successor.findLiveGroup(group).Transition.FormerClientCount; actual != expected {
				c.Errorf("group %d has %d former clients, expected %d", group, actual, expected)
			}
		}
		if actual := successor.readFormerGroup("en-US0"); actual != english {
			c.Errorf("an inactive client has the former group %d, expected %d", actual, english)
		}
	})
}

func TestEndedTaskAppliesAcknowledgedUpdatesAndRefusesOthers(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		acknowledged, late := c.prepareUpload(1, 0, 1), c.prepareUpload(1, 0, 2)
		group := c.sendUpload(1, acknowledged).Group
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"ended":true}`)})
		for id := range c.nodes {
			_, err := c.getCoordinator(id).CheckIn(c.ctx, api.CheckInRequest{ClientID: "client1", TaskID: c.task.TaskID})
			c.expectCode(err, api.CodeTaskEnded)
			c.expectCode(c.serveUpload(id, late), api.CodeTaskEnded)
			if !c.sendUpload(id, acknowledged).Duplicate {
				c.Errorf("node %d did not answer the resend with its receipt", id)
			}
		}
		c.expectMarkers(1, group, 1)
		c.createSuccessor(1, successorName).migrateClient("client1", 0)
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"ended":false}`)})
		c.contributeUpdate(1, 0, 2)
	})
}

// The creation takes tens of round trips. Each delay interrupts another of its steps.
func TestCreationOfSuccessorSurvivesLeaderFailureAndErasure(t *testing.T) {
	for delay := time.Millisecond; delay < 40*time.Millisecond; delay += 4 * time.Millisecond {
		runWithCluster(t, func(c *testCluster) {
			group := c.contributeWithLocale("en-US", 0, 2)
			leader := c.getCoordinator(1).GetStatus().LeaderID
			followerID := 1 + leader%testNodeCount
			follower, done := c.nodes[followerID], make(chan error)
			c.network.SetDelay(time.Millisecond, time.Millisecond)
			startCreation := func(name string) {
				go func() {
					_, _, err := follower.CreateSuccessor(c.ctx, name, api.DefaultTaskName, encodeSuccessorTask(), api.WithAudit)
					done <- err
				}()
				time.Sleep(delay)
			}
			startCreation("erasure")
			require.NoError(c, follower.EraseClient(c.ctx, "en-US1"))
			require.NoError(c, <-done)
			startCreation("failure")
			c.stopNode(leader)
			c.Log("repeating the request, which returned:", <-done)
			c.startNode(leader)
			time.Sleep(startupDuration)
			for _, successor := range []*testCluster{c.selectTask("erasure"), c.createSuccessor(followerID, "failure")} {
				if kept, erased := successor.readFormerGroup("en-US0"), successor.readFormerGroup("en-US1"); kept != group || erased != 0 {
					c.Errorf("after %v, task %q has the former groups %d and %d, expected %d and 0",
						delay, successor.taskName, kept, erased, group)
				}
			}
		})
	}
}
