package node

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestRestoreIsRejectedIfNodeRejoinsMeanwhile(t *testing.T) {
	runWithCluster(t, func(source *testCluster) {
		receipt := source.contributeUpdate(1, 0, 0)
		var file bytes.Buffer
		require.NoError(source, source.getCoordinator(1).WriteBackup(source.ctx, &file))

		c := startCluster(source.T)
		reader, writer := io.Pipe()
		result, restorer := make(chan error), c.getCoordinator(1)
		go func() {
			_, err := restorer.Restore(c.ctx, reader)
			result <- err
		}()
		require.Value(writer.Write(file.Bytes()[:file.Len()-1]))
		time.Sleep(time.Second)
		c.stopNode(2)
		require.NoError(c, c.options[2].FS.RemoveAll(c.options[2].DataDirectory))
		c.startNode(2)
		time.Sleep(startupDuration)
		require.NoError(c, c.nodes[2].CheckReady())
		require.Value(writer.Write(file.Bytes()[file.Len()-1:]))
		require.NoError(c, writer.Close())
		c.expectCode(<-result, api.CodeOperationRejected)

		_, err := restorer.Restore(c.ctx, &file)
		require.NoError(c, err)
		c.readWorkingModel(receipt.Group)
	})
}
