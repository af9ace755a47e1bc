package node

import (
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestOverloadRefusesCheckInsAndRecentClientsFirst(t *testing.T) {
	const maxRequestCount = 2000
	runWithCluster(t, func(c *testCluster) {
		receipt, coordinator := c.contributeUpdate(1, 0, 0), c.getCoordinator(1)
		// In the expected order of refusal.
		admissions := []func() (int64, error){
			func() (int64, error) { return coordinator.AdmitCheckIn(c.ctx, "client0") },
			func() (int64, error) { return coordinator.AdmitCheckIn(c.ctx, "new client") },
			func() (int64, error) { return coordinator.AdmitUpload(c.ctx, "client0", receipt.Sequence+1) },
			func() (int64, error) { return coordinator.AdmitUpload(c.ctx, "new client", 1) },
		}
		// With a delay, no check-in ends until the simulated clock advances.
		c.network.SetDelay(time.Millisecond, time.Millisecond)
		var requests sync.WaitGroup
		defer requests.Wait()
		admittedCounts := make([]int, len(admissions))
		for range maxRequestCount {
			for index, admit := range admissions {
				if _, err := admit(); err == nil {
					admittedCounts[index]++
				} else {
					c.expectCode(err, api.CodeOverloaded)
				}
			}
			if _, err := admissions[1](); (err == nil) != (coordinator.ShedCheckIn() == nil) {
				c.Fatalf("ShedCheckIn disagrees with the admission of a new client, which returned %v", err)
			}
			requests.Go(func() {
				_, _ = coordinator.CheckIn(c.ctx, api.CheckInRequest{ClientID: "load", TaskID: c.task.TaskID, Encoding: api.EncodingF32})
			})
			synctest.Wait()
		}
		if !slices.IsSorted(admittedCounts) || admittedCounts[0] == admittedCounts[1] || admittedCounts[2] == admittedCounts[3] ||
			admittedCounts[0] == 0 || admittedCounts[3] == maxRequestCount {
			c.Errorf("refusals start at %v requests in progress, expected ascending counts from 1 to below %d",
				admittedCounts, maxRequestCount)
		}
		_, err := coordinator.AdmitUpload(c.ctx, "client0", receipt.Sequence)
		require.NoError(c, err)
	})
}

func TestCongestionLimitsTheInvitationsUntilTheNodeIsIdle(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.contributeUpdate(1, 0, 0)
		clientCount := 0
		countInvitations := func(askCount int) (count int) {
			for range askCount {
				clientCount++
				request := api.CheckInRequest{ClientID: strconv.Itoa(clientCount), TaskID: c.task.TaskID, Encoding: api.EncodingF32, IsAsk: true}
				if reply := require.Value(c.getCoordinator(1).CheckIn(c.ctx, request)); reply.Deferral != api.DeferralCapacity {
					count++
				}
			}
			return count
		}
		require.True(c, countInvitations(200) == 200, "an idle node defers clients")

		c.network.SetDelay(10*time.Millisecond, 10*time.Millisecond)
		var requests sync.WaitGroup
		endTime := time.Now().Add(300 * time.Millisecond)
		for range 380 {
			requests.Go(func() {
				for time.Now().Before(endTime) {
					_, _ = c.getCoordinator(1).CheckIn(c.ctx, api.CheckInRequest{
						ClientID: "load", TaskID: c.task.TaskID, Encoding: api.EncodingF32,
					})
				}
			})
		}
		time.Sleep(100 * time.Millisecond)
		countInvitations(2)
		requests.Wait()
		c.network.SetDelay(0, 0)
		count := countInvitations(200)
		require.True(c, 0 < count && count < 150,
			"%d of 200 clients were invited just after the congestion, expected a limited rate", count)

		time.Sleep(2 * time.Minute)
		require.True(c, countInvitations(200) == 200, "the limit has outlasted the congestion")
	})
}
