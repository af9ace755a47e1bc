// The race detector takes over 20 s for the log of this test.

//go:build !race

package node

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestRestoreWhoseCommitArrivesInSnapshotSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t)
		source.createTask("w")
		backup := bytes.NewBuffer(source.writeBackupBytes())
		source.stopNodes()

		c := startCluster(t)
		leaderID, followerID := c.selectFollower()
		reader, writer := io.Pipe()
		result := make(chan error, 1)
		go func() {
			_, err := c.nodes[followerID].RestoreTask(c.ctx, c.taskName, reader)
			result <- err
		}()
		require.Value(writer.Write(backup.Next(backup.Len() - 1)))
		time.Sleep(time.Second)
		c.holdIncomingTraffic(followerID)
		require.Value(backup.WriteTo(writer))
		require.NoError(t, writer.Close())
		time.Sleep(100 * time.Millisecond)
		require.True(t, c.nodes[leaderID].ledger.GetView().HasTask(), "the leader has no task, expected a committed restore")
		c.network.Isolate(fmt.Sprint("host", followerID))
		c.network.ResetConnections(fmt.Sprint("host", followerID))

		// The leader compacts its log beyond 80 MiB. Commands for an absent task fill it without changing the state.
		const absentTaskNumber, commandBytes = 99, 4 << 20
		report := &ledgerpb.Report{Client: make([]byte, commandBytes)}
		for range (84 << 20) / commandBytes {
			require.ErrorContains(t, c.nodes[leaderID].ledger.SelectTask(absentTaskNumber).ProposeReport(c.ctx, report), "rejected")
		}
		time.Sleep(10 * time.Second)
		c.network.Heal()
		require.NoError(t, <-result)
	})
}
