package server

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestBackupOutlastsPausedReader(t *testing.T) {
	runInSimulatedTime(t, newStreamingCoordinator(), nil, func(t *testing.T, listener pipeListener) {
		backup, _ := listener.startDownload(t, "/v1/backup")
		time.Sleep(70 * time.Second)
		_, err := io.Copy(io.Discard, backup)
		require.NoError(t, err)
	})
}

func TestIdleConnectionsDoNotEvictBackup(t *testing.T) {
	const maxConnectionCount = 4
	configure := func(options *Options) { options.Limits.MaxConnections = maxConnectionCount }
	runInSimulatedTime(t, newStreamingCoordinator(), configure, func(t *testing.T, listener pipeListener) {
		backup, _ := listener.startDownload(t, "/v1/backup")
		var err error
		for chunkIndex := 0; chunkIndex < backupChunkCount && err == nil; chunkIndex++ {
			listener.startDownload(t, "/healthz")
			_, err = io.CopyN(io.Discard, backup, backupChunkBytes)
			synctest.Wait()
		}
		require.NoError(t, err)
	})
}
