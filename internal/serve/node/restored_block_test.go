package node

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestRestoreOfDefaultTaskOrdersBlockAndUnblockByTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, target := startCluster(t), startCluster(t)
		source.createTask("w")
		target.addNamedTask("emoji")
		require.NoError(t, target.nodes[1].SetClientBlocked(target.ctx, "client0", true))
		require.NoError(t, target.nodes[1].SetClientBlocked(target.ctx, "client0", false))
		time.Sleep(time.Second)
		require.NoError(t, source.nodes[1].SetClientBlocked(source.ctx, "client0", true))
		require.NoError(t, source.nodes[1].SetClientBlocked(source.ctx, "client1", true))
		time.Sleep(time.Second)
		require.NoError(t, target.nodes[1].SetClientBlocked(target.ctx, "client1", false))

		require.Value(target.nodes[1].RestoreTask(target.ctx, api.DefaultTaskName, bytes.NewReader(source.writeBackupBytes())))
		target.task = require.Value(target.getCoordinator(1).GetTask(target.ctx))
		_, err := target.getCoordinator(1).CheckIn(target.ctx, api.CheckInRequest{
			ClientID: "client0", TaskID: target.task.TaskID, Encoding: api.EncodingF32,
		})
		target.expectCode(err, api.CodeClientBlocked)
		target.contributeUpdate(1, 0, 1)
	})
}
