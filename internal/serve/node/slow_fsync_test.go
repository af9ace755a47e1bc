package node

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func TestNodesWithFsyncsOverOneSecondStayReadyWithDefaultTimeout(t *testing.T) {
	err := uploadWithSlowFsyncs(t, 2500*time.Millisecond, 0)
	require.NoError(xfail.Mark(t), err)
}

// Uploads may time out until the nodes have measured their disks. Later only a node refuses whose syncs end over a second
// after the majority's, and the clients then use another.
func TestUploadsResumeAfterFsyncsSlowDown(t *testing.T) {
	const adaptationDuration, uploadInterval = 90 * time.Second, 330 * time.Millisecond
	for syncDelay, maxRefusingCount := range map[time.Duration]int{1200 * time.Millisecond: 0, 2500 * time.Millisecond: 1} {
		t.Run(fmt.Sprint(syncDelay), func(t *testing.T) {
			runWithSlowDisksAndTimeout(t, 0, func(c *testCluster, setSyncDelay func(uint64, time.Duration)) {
				for id := range c.nodes {
					setSyncDelay(id, syncDelay+time.Duration(20*id)*time.Millisecond)
					defer setSyncDelay(id, 0)
				}
				errs := make([]error, adaptationDuration/uploadInterval+testParameterCount)
				var uploads sync.WaitGroup
				for index := range errs {
					coordinator := c.getCoordinator(uint64(1 + index%testNodeCount))
					uploads.Go(func() {
						errs[index] = errors.Join(c.tryContribution(c.ctx, coordinator, index), coordinator.CheckReady())
					})
					time.Sleep(uploadInterval)
				}
				uploads.Wait()
				nodeErrors := map[int]error{}
				for index := len(errs) - testParameterCount; index < len(errs); index++ {
					if errs[index] != nil {
						nodeErrors[1+index%testNodeCount] = errs[index]
					}
				}
				require.True(c, len(nodeErrors) <= maxRefusingCount, "the errors by node are %v", nodeErrors)
				require.Value(c.getCoordinator(1).Flush(c.ctx, api.FlushRequest{}))
			})
		})
	}
}
