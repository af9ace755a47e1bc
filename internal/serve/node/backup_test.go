package node

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/testutil/require"
)

type writerFunc func([]byte) (int, error)

func (write writerFunc) Write(data []byte) (int, error) { return write(data) }

// Every epoch replaces the groups' buffers, of which node 6 has only fragments.
func TestSlowBackupFinishesWhileEpochsReplaceItsBlobs(t *testing.T) {
	const backupNode, stepDuration, timeout = 6, 5 * time.Second, 5 * time.Minute
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 6)
		var isDiskSlow atomic.Bool
		options := c.options[backupNode]
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isDiskSlow.Load() && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, blobDirectory) {
				time.Sleep(6 * stepDuration)
			}
			return nil
		}))
		c.options[backupNode] = options
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
		var receipt api.Receipt
		var sequence uint64
		publishUpdates := func() {
			sequence++
			for community := range 16 {
				request := c.prepareUpload(1, community, community)
				request.Sequence = sequence
				receipt = c.sendUpload(1, request)
			}
			c.flushEpoch(1)
		}
		publishUpdates()
		expected := c.readWorkingModel(receipt.Group)

		isDiskSlow.Store(true)
		ctx, cancel := context.WithTimeout(c.ctx, timeout)
		defer cancel()
		var file bytes.Buffer
		result := make(chan error, 1)
		go func() {
			result <- c.getCoordinator(backupNode).WriteBackup(ctx, writerFunc(func(data []byte) (int, error) {
				time.Sleep(stepDuration / 10)
				return file.Write(data)
			}))
		}()
		for time.Sleep(2 * stepDuration); len(result) == 0; time.Sleep(stepDuration) {
			publishUpdates()
		}
		isDiskSlow.Store(false)
		require.NoError(t, <-result)

		c.taskName = "copy"
		require.Value(c.nodes[1].RestoreTask(c.ctx, c.taskName, &file))
		if actual := c.readWorkingModel(receipt.Group); sequence < 3 || !slices.Equal(actual, expected) {
			t.Errorf("after %d epochs, the backup has the working model %v, expected %v", sequence, actual, expected)
		}
	})
}

func TestThirdConcurrentBackupIsRefused(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		reader, writer := io.Pipe()
		for _, id := range []uint64{1, 2} {
			isBlocked := make(chan struct{})
			go func() {
				_ = c.getCoordinator(id).WriteBackup(c.ctx, writerFunc(func(data []byte) (int, error) {
					close(isBlocked)
					return reader.Read(data)
				}))
			}()
			<-isBlocked
		}
		c.expectCode(c.getCoordinator(3).WriteBackup(c.ctx, io.Discard), api.CodeOverloaded)
		require.NoError(c, writer.Close())
		time.Sleep(time.Second)
		require.NoError(c, c.getCoordinator(3).WriteBackup(c.ctx, io.Discard))
	})
}

func TestBackupsOfCrashedNodeDoNotRefuseNewBackup(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runWithCluster(t, func(c *testCluster) {
			leaderID := c.getCoordinator(1).GetStatus().LeaderID
			crashedID, otherID := leaderID%testNodeCount+1, (leaderID+1)%testNodeCount+1
			for range ledger.MaxBackupCount {
				require.Value(c.getCoordinator(crashedID).Ledger.AddRetention(c.ctx, crashedID, true))
			}
			c.expectCode(c.getCoordinator(otherID).WriteBackup(c.ctx, io.Discard), api.CodeOverloaded)
			if c.stopNode(crashedID); isRestarted {
				c.startNode(crashedID)
			}
			require.NoError(c, c.getCoordinator(otherID).WriteBackup(c.ctx, io.Discard))
		})
	}
}

func TestBackupOfUnreachableNodeRetainsItsBlobsForAMinute(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		leader := c.getCoordinator(c.getCoordinator(1).GetStatus().LeaderID)
		isolatedID := leader.NodeID%testNodeCount + 1
		retention := require.Value(c.getCoordinator(isolatedID).Ledger.AddRetention(c.ctx, isolatedID, true))
		defer retention.Close(c.ctx)
		time.Sleep(5 * time.Minute)
		c.network.Isolate(fmt.Sprint("host", isolatedID))
		for _, isExpected := range []bool{true, false} {
			time.Sleep(45 * time.Second)
			isRetained := leader.Ledger.GetView().FindRetention(retention.ID) != nil
			require.True(c, isRetained == isExpected, "the presence of the record is %v, expected %v", isRetained, isExpected)
		}
	})
}
