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

// The backup's records say that the clients are erased, while a later held update postpones their removal from its groups.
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
		require.Value(c.tryReplace(backup, nil))
		laterBackup := c.writeBackupBytes()
		for marker := range testParameterCount {
			key := grouping.ComputeClientKey(fmt.Sprint("client", marker))
			if bytes.Contains(laterBackup, binary.LittleEndian.AppendUint64([]byte{0x09}, key.GetContributorID())) {
				c.Errorf("the restore has brought back client %d", marker)
			}
		}
	})
}
