package node

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
)

// The clients' records are erased during the backup's flush, while their held updates postpone their removal from its groups.
func TestReplaceRepeatsErasuresThatWerePendingInTheBackup(t *testing.T) {
	runWithManyHeldGroups(t, func(*Options) {}, func(c *testCluster) {
		c.network.SetDelay(5*time.Millisecond, 5*time.Millisecond)
		var requests []api.UploadRequest
		for marker := range testParameterCount {
			requests = append(requests, c.prepareUpload(1, marker, marker))
			requests[marker].Sequence = 2
		}
		var backup []byte
		var running sync.WaitGroup
		running.Go(func() { backup = c.writeBackupBytes() })
		for marker, request := range requests {
			running.Go(func() {
				time.Sleep(time.Duration(marker) * 25 * time.Millisecond)
				c.sendUpload(1, request)
				require.NoError(c, c.getCoordinator(1).EraseClient(c.ctx, request.ClientID))
			})
		}
		running.Wait()
		require.Value(c.nodes[1].RestoreTask(c.ctx, "copy", bytes.NewReader(backup)))
		for source, backup := range map[string][]byte{"task": backup, "copy": c.selectTask("copy").writeBackupBytes()} {
			require.Value(c.tryReplace(backup, nil))
			laterBackup := c.writeBackupBytes()
			for marker := range testParameterCount {
				key := grouping.ComputeClientKey(fmt.Sprint("client", marker))
				if bytes.Contains(laterBackup, binary.LittleEndian.AppendUint64(nil, key.GetContributorID())) {
					c.Errorf("the backup of the %s has brought back client %d", source, marker)
				}
			}
		}
	})
}
