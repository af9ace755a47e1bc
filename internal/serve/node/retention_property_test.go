package node

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/testutil/require"
)

// injectRandomFaults restarts or isolates nodes 2 and 3, fails the blob stores of both, and moves the leadership.
// It calls beforeFault for the node of each fault.
func (c *smallDiskCluster) injectRandomFaults(random *rand.Rand, faultCount int, beforeFault func(nodeID uint64)) {
	for range faultCount {
		nodeID, duration := 2+random.Uint64N(2), drawDuration(random, 5*time.Second)
		beforeFault(nodeID)
		time.Sleep(drawDuration(random, 2*time.Second))
		switch random.IntN(4) {
		case 0:
			c.stopNode(nodeID)
			time.Sleep(duration)
			c.configureNode(nodeID, func(options *Options) { options.Registerer = nil })
			c.startNode(nodeID)
		case 1:
			c.network.Isolate(fmt.Sprint("host", nodeID))
			time.Sleep(duration)
			c.network.Heal()
		case 2:
			// The leader restarts the epoch, while node 1 has stored its blobs.
			for _, isFailing := range []bool{true, false} {
				c.areBlobsFailing[2].Store(isFailing)
				c.areBlobsFailing[3].Store(isFailing)
				time.Sleep(duration)
			}
		default:
			// The offer fails while there is no leader.
			if leader := c.nodes[c.nodes[1].ledger.Replica.GetHealth().LeaderID]; leader != nil {
				_ = leader.ledger.Replica.OfferLeadership(c.ctx, nodeID)
			}
		}
		require.WaitUntil(c, time.Minute, "the node serves again", func() bool { return c.nodes[nodeID].CheckReady() == nil })
	}
}

// startLoad has node 1 upload and flush until the result is called. Both can fail during a fault.
func (c *testCluster) startLoad(afterFlush func()) (stop func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	coordinator := c.getCoordinator(1)
	var requests []api.UploadRequest
	for marker := range 8 {
		requests = append(requests, c.prepareUpload(1, marker%2, marker))
	}
	var load sync.WaitGroup
	load.Go(func() {
		for index := 0; syncutil.Sleep(ctx, 70*time.Millisecond); index++ {
			request := requests[index%len(requests)]
			request.Sequence = uint64(1 + index)
			_, _ = coordinator.Upload(ctx, request)
		}
	})
	load.Go(func() {
		for syncutil.Sleep(ctx, 200*time.Millisecond) {
			_, _ = coordinator.Flush(ctx, api.FlushRequest{})
			afterFlush()
		}
	})
	return func() {
		cancel()
		load.Wait()
	}
}

// Slow backups run while epochs replace their blobs, and faults end some of them.
func TestBlobIsStoredExactlyWhileTheLedgerRetainsIt(t *testing.T) {
	runRandomSchedules(t, func(t *testing.T, random *rand.Rand) {
		runWithSmallDisks(t, func(c *smallDiskCluster) {
			c.network.SetDelay(time.Millisecond, 10*time.Millisecond)
			stable, isWritten := c.getCoordinator(1), map[blob.Digest]bool{}
			stopLoad := c.startLoad(func() {
				for _, digest := range catalog.ListDigests(stable.Ledger.GetView()) {
					isWritten[digest] = true
				}
			})
			var stableBackup bytes.Buffer
			var backups sync.WaitGroup
			hasStarted, faultsEnded := make(chan struct{}), make(chan struct{})
			signalStart := sync.OnceFunc(func() { close(hasStarted) })
			time.Sleep(time.Second + drawDuration(random, time.Second))
			backups.Go(func() {
				if err := stable.WriteBackup(c.ctx, writerFunc(func(data []byte) (int, error) {
					signalStart()
					<-faultsEnded
					return stableBackup.Write(data)
				})); err != nil {
					c.Errorf("the backup of the node without a fault failed: %v", err)
				}
				signalStart()
			})
			<-hasStarted
			c.injectRandomFaults(random, 5, func(nodeID uint64) {
				coordinator := c.getCoordinator(nodeID)
				backups.Go(func() {
					ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
					defer cancel()
					_ = coordinator.WriteBackup(ctx, writerFunc(func([]byte) (int, error) {
						<-ctx.Done()
						return 0, ctx.Err()
					}))
				})
			})
			close(faultsEnded)
			backups.Wait()
			stopLoad()
			for range ledger.RetainedVersionCount {
				c.flushEpoch(1)
			}
			time.Sleep(10 * time.Second)

			view := require.Value(stable.Ledger.ReadView(c.ctx))
			require.True(c, len(view.Control.Retentions) == 0, "the records %v outlast their backups", view.Control.Retentions)
			for _, digest := range catalog.ListDigests(view) {
				require.Value(stable.Catalog.ReadBlob(c.ctx, digest[:]))
			}
			for _, digest := range catalog.ComputeLiveSet(view).Digests {
				delete(isWritten, digest)
			}
			garbage := slices.Collect(maps.Keys(isWritten))
			for id := range c.nodes {
				absentCount := len(c.getCoordinator(id).Capacity.Blobs.SelectAbsent(garbage))
				require.True(c, absentCount == len(garbage) && absentCount > 0,
					"node %d has collected %d of %d replaced blobs", id, absentCount, len(garbage))
			}
			require.Value(c.nodes[1].RestoreTask(c.ctx, "copy", &stableBackup))
			status := c.selectTask("copy").getCoordinator(1).GetStatus()
			require.True(c, status.AcceptedUpdateCount == status.AppliedUpdateCount && status.AppliedUpdateCount > 0,
				"the backup deduplicates %d updates, and its models hold %d", status.AcceptedUpdateCount, status.AppliedUpdateCount)
		})
	})
}

// Each advance has its own bit in the task time, in hours. A loop of flushes competes with them.
func TestEachAdvanceIsAppliedAtMostOnceAndNoneStarves(t *testing.T) {
	const faultCount = 5
	runRandomSchedules(t, func(t *testing.T, random *rand.Rand) {
		runWithSmallDisks(t, func(c *smallDiskCluster) {
			c.network.SetDelay(time.Millisecond, 10*time.Millisecond)
			stopLoad := c.startLoad(func() {})
			var advances sync.WaitGroup
			var errs [2 * faultCount]error
			advanceCount := 0
			c.injectRandomFaults(random, faultCount, func(nodeID uint64) {
				for _, id := range []uint64{1, nodeID} {
					// Every second bit stays 0, unless an advance is applied twice.
					taskLedger, index, delay := c.getCoordinator(id).Ledger, advanceCount, drawDuration(random, 2*time.Second)
					advanceCount++
					advances.Go(func() {
						ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
						defer cancel()
						time.Sleep(delay)
						_, errs[index] = taskLedger.AdvanceTime(ctx, time.Hour<<(2*index))
					})
				}
			})
			advances.Wait()
			stopLoad()
			c.flushEpoch(1)
			hours := c.getCoordinator(1).Ledger.GetView().Catalog.TaskTimeMilliseconds / uint64(time.Hour.Milliseconds())
			for index, err := range errs {
				appliedCount := hours >> (2 * index) % 4
				require.True(c, appliedCount == 1 || appliedCount == 0 && err != nil,
					"advance %d was applied %d times, and ended with %v", index, appliedCount, err)
				require.True(c, index%2 == 1 || err == nil, "advance %d on the node without a fault failed: %v", index, err)
			}
		})
	})
}
