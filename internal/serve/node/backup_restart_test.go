package node

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestBackupOutlastsRollingRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 6)
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
		var sequence uint64
		publishUpdates := func() {
			sequence++
			for community := range 16 {
				request := c.prepareUpload(1, community, community)
				request.Sequence = sequence
				c.sendUpload(1, request)
			}
			c.flushEpoch(1)
		}
		publishUpdates()

		var file bytes.Buffer
		var isReaderResumed atomic.Bool
		result, streaming := make(chan error, 1), c.getCoordinator(1)
		go func() {
			result <- streaming.WriteBackup(c.ctx, writerFunc(func(data []byte) (int, error) {
				for !isReaderResumed.Load() && c.ctx.Err() == nil {
					time.Sleep(time.Second)
				}
				return file.Write(data)
			}))
		}()
		time.Sleep(time.Second)
		for range 4 {
			publishUpdates()
		}
		for id := uint64(2); id <= 6; id++ {
			c.stopNode(id)
			c.startNode(id)
			time.Sleep(startupDuration)
			publishUpdates()
		}
		isReaderResumed.Store(true)
		require.NoError(t, <-result)
		require.Value(c.nodes[1].RestoreTask(c.ctx, "copy", &file))
	})
}
