package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
)

// The first two values wait in a named vector, which must outlast garbage collection and a restart of every node.
func TestRunningMeanIncludesValuesFromBeforeARestart(t *testing.T) {
	const clientCount = 5
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.createTaskWithStatistics("w", map[string]api.Statistic{"w": api.StatisticMean})
		c.applyOperation(api.Operation{
			Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true,"grouping":{"min_release_clients":5}}`),
		})
		contributeValue := func(nodeID uint64, client int) api.Receipt {
			request := c.prepareUpload(nodeID, 0, client)
			request.Body = encodeBody(0, 0)
			return c.sendUpload(nodeID, request)
		}
		group := contributeValue(1, 0).Group
		contributeValue(2, 1)
		c.flushEpoch(1)
		c.stopNodes()
		c.startNodes()
		// Collection comes last, because a restart finds collected blobs again until their file is compacted.
		for range 6 {
			c.flushEpoch(1)
			time.Sleep(startupDuration)
		}
		for client := 2; client < clientCount; client++ {
			contributeValue(3, client)
			c.flushEpoch(1)
			if actual, expected := c.readServedModel(group)[0], float32((client+1)/clientCount); actual != expected {
				c.Errorf("after %d clients the served mean is %v, expected %v", client+1, actual, expected)
			}
		}
	})
}
