package conformance

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/localcluster/clustertest"
)

const (
	rowLength  = 64
	frozenData = "the frozen tensor"
)

// cluster has TLS, authentication, and a task with the matrix "w" and a frozen tensor.
type cluster struct {
	*localcluster.Cluster
	admin      *client.Admin
	task       *task.Task
	definition []byte
	// receiptCount is the number of updates that were acknowledged to a client.
	receiptCount atomic.Uint64
}

// startCluster checks, when the test ends, that the cluster has applied one update for each receipt.
func startCluster(t *testing.T, executable string, nodeCount, rowCount int) *cluster {
	c := &cluster{Cluster: clustertest.Start(t, localcluster.Options{NodeCount: nodeCount, Secure: true, Executable: executable})}
	c.admin = require.Value(client.NewAdmin(client.Options{Endpoints: c.GetEndpoints(), RootCAs: c.Credentials.RootCAs},
		c.Credentials.AdminToken))
	t.Cleanup(c.admin.Close)
	definition := require.Value(client.EncodeTask(client.TaskSpec{
		Parameters: client.Parameters{"w": tensor.DrawNormal(rand.New(rand.NewPCG(1, 1)), rowCount*rowLength, 0.1)},
		Shapes:     map[string][]int{"w": {rowCount, rowLength}},
		Frozen:     map[string]client.Tensor{"vocabulary": {DType: "U8", Shape: []int{len(frozenData)}, Data: []byte(frozenData)}},
		Options:    api.TaskOptions{SignatureSize: 64},
	}))
	c.task, c.definition = require.Value(task.Parse(definition)), definition
	require.Value(c.admin.CreateTask(t.Context(), definition))
	t.Cleanup(func() {
		require.Value(c.admin.Flush(context.Background(), api.FlushRequest{}))
		var appliedCount uint64
		for _, group := range require.Value(c.admin.ListGroups(context.Background())).Groups {
			appliedCount += group.AppliedUpdateCount
		}
		if expected := c.receiptCount.Load(); appliedCount != expected {
			t.Errorf("the cluster applied %d updates, expected %d", appliedCount, expected)
		}
	})
	return c
}

func (c *cluster) issueToken(clientID string) string {
	return require.Value(c.Credentials.Signer.IssueToken(clientID, time.Hour))
}
