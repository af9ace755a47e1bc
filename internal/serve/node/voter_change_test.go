package node

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/serve/coordinator"
	"github.com/acfl/acfl/internal/testutil/require"
)

// A voterChange begins while the last isolatedCount of voterCount voters are isolated.
type voterChange struct {
	voterCount, isolatedCount uint64
	// addsVoter replaces the removal of the last voter that is not isolated.
	addsVoter bool
	// stepBytes is Options.StepBytes. A large value holds the updates, and with 0 every epoch writes blobs.
	stepBytes int
	// healDelay is the time after which the isolation ends. With 0 it outlasts the change.
	healDelay time.Duration
}

// Updates arrive throughout the change. At the moment when it takes effect, a minority of the new voters lose their disks.
func TestAnyMinorityCanBeLostAtTheMomentOfVoterChange(t *testing.T) {
	const held = 1 << 30
	for _, change := range []voterChange{
		{4, 1, false, held, 0}, {4, 1, false, 0, 0}, {4, 1, false, held, 400 * time.Millisecond}, {4, 1, true, held, 0},
		{6, 2, false, held, 0}, {5, 1, false, held, 0},
	} {
		t.Run(fmt.Sprintf("%+v", change), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, change.voterCount)
				c.configureNodes(func(options *Options) {
					options.EpochInterval, options.StepBytes = 100*time.Millisecond, change.stepBytes
				})
				c.formatNodes()
				c.startNodes()
				c.createTask("w")
				voters, updateCount := c.changeVotersUnderLoad(change)
				for _, id := range voters[:(len(voters)-1)/2] {
					c.configureNode(id, func(options *Options) { options.FS = vfs.NewMem() })
				}
				c.configureNodes(func(options *Options) { options.EpochInterval = time.Hour })
				c.startNodes()
				c.waitForClusterStatus()
				require.NoError(c, c.tryFlush(api.FlushRequest{}))
				appliedCount := c.getCoordinator(1).GetStatus().AppliedUpdateCount
				require.True(c, updateCount > 0 && appliedCount >= updateCount, "%d of %d updates are applied", appliedCount, updateCount)
				// A backup reads every blob.
				c.writeBackupBytes()
			})
		})
	}
}

// changeVotersUnderLoad stops all nodes as soon as every connected voter has applied the change.
func (c *testCluster) changeVotersUnderLoad(change voterChange) (voters []uint64, acknowledgedCount uint64) {
	for index := range change.isolatedCount {
		c.network.Isolate(fmt.Sprint("host", change.voterCount-index))
	}
	time.Sleep(3 * time.Second)
	c.network.SetDelay(10*time.Millisecond, 10*time.Millisecond)
	ctx, cancel := context.WithCancel(c.ctx)
	var requests sync.WaitGroup
	var receiptCount atomic.Uint64
	ingress, removedID := c.getCoordinator(1), change.voterCount-change.isolatedCount
	requests.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			requests.Go(func() {
				if c.tryContribution(ctx, ingress, index) == nil {
					receiptCount.Add(1)
				}
			})
			time.Sleep(20 * time.Millisecond)
		}
	})
	time.Sleep(500 * time.Millisecond)
	if change.addsVoter {
		options, id := c.options[1], change.voterCount+1
		host := fmt.Sprint("host", id)
		options.NodeID, options.PeerListenAddress, options.Network, options.FS = id, host+":1", c.network.GetHost(host), vfs.NewMem()
		c.options[id] = options
		c.startNode(id)
		require.NoError(c, ingress.AddMember(ctx, api.Member{NodeID: id, PeerAddress: options.PeerListenAddress}))
	} else {
		requests.Go(func() { _ = ingress.RemoveMember(ctx, removedID) })
	}
	if change.healDelay > 0 {
		time.AfterFunc(change.healDelay, c.network.Heal)
	}
	isChanged := func(view *ledger.View) bool {
		return len(view.Control.Voters) > 0 && uint64(len(view.Control.Voters)) != change.voterCount
	}
	voters = require.Value(c.nodes[1].ledger.WaitForView(ctx, isChanged)).Control.Voters
	for _, id := range voters {
		if isIsolated := id > removedID && id <= change.voterCount; !isIsolated {
			require.Value(c.nodes[id].ledger.WaitForView(ctx, isChanged))
		}
	}
	for id := range c.nodes {
		c.network.Isolate(fmt.Sprint("host", id))
	}
	cancel()
	requests.Wait()
	c.stopNodes()
	c.network.Heal()
	c.network.SetDelay(0, 0)
	return voters, receiptCount.Load()
}

// tryContribution checks in a new client and uploads its update, whose community and marker follow from index.
func (c *testCluster) tryContribution(ctx context.Context, ingress *coordinator.Coordinator, index int) error {
	clientID := fmt.Sprint("client", index)
	reply, err := ingress.CheckIn(ctx, api.CheckInRequest{
		ClientID: clientID, TaskID: c.task.TaskID, Encoding: api.EncodingF32, Body: encodeBody(index%2, -1),
	})
	if err == nil {
		_, err = ingress.Upload(ctx, api.UploadRequest{
			ClientID: clientID, Sequence: 1, Ticket: reply.Ticket, ExampleCount: 1, Body: encodeBody(index%2, index%testParameterCount),
		})
	}
	return err
}
