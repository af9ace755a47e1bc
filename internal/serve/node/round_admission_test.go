package node

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// sendUninvitedCheckIn begins a round without an ask.
func (c *testCluster) sendUninvitedCheckIn(nodeID uint64, clientID string) error {
	_, err := c.getCoordinator(nodeID).CheckIn(c.ctx, api.CheckInRequest{
		ClientID: clientID, TaskID: c.task.TaskID, Encoding: api.EncodingF32, Body: encodeBody(0, -1),
	})
	return err
}

// publishSlowEpochs publishes two epochs of 15 s, on disks with room for a few hundred updates.
func (c *smallDiskCluster) publishSlowEpochs() {
	c.contributeUpdate(1, 0, 0)
	c.flushEpoch(1)
	appliedCount := c.getCoordinator(1).GetStatus().AppliedUpdateCount
	for id := range c.nodes {
		c.setFreeBytes(id, c.getCoordinator(id).Capacity.Reserve.GetPublicationBytes()+(256<<10))
	}
	setFailing := func(isFailing bool) {
		for id := range c.nodes {
			c.areBlobsFailing[id].Store(isFailing)
		}
	}
	for marker := 1; marker <= 2; marker++ {
		c.contributeUpdate(1, 0, marker)
		setFailing(true)
		require.Value(c.getCoordinator(1).Ledger.RequestSeal(c.ctx, 0, false))
		time.Sleep(15 * time.Second)
		setFailing(false)
		for c.getCoordinator(1).GetStatus().AppliedUpdateCount < appliedCount+uint64(marker) {
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func runAfterSlowEpochs(t *testing.T, test func(*smallDiskCluster)) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		c.publishSlowEpochs()
		test(c)
	})
}

func TestUninvitedRoundsAreLimitedBeforeTheirUploadsArrive(t *testing.T) {
	runAfterSlowEpochs(t, func(c *smallDiskCluster) {
		const checkInCount = 300
		rate, admittedCount := c.getCoordinator(1).Capacity.GetLimit().UpdatesPerSecond, 0
		for index := range checkInCount {
			if err := c.sendUninvitedCheckIn(1, fmt.Sprint("uninvited", index)); err == nil {
				admittedCount++
			} else {
				c.expectCode(err, api.CodeOverloaded)
			}
		}
		require.True(c, rate < checkInCount/2 && 0 < admittedCount && float64(admittedCount) <= 3+rate,
			"%d of %d simultaneous check-ins were admitted at a limit of %.0f a second", admittedCount, checkInCount, rate)
		require.Value(c.getCoordinator(1).AdmitUpload(c.ctx, "uninvited0", 1))
	})
}

func TestRestartedNodeAdmitsNoMoreThanTheOthers(t *testing.T) {
	runAfterSlowEpochs(t, func(c *smallDiskCluster) {
		leader, restarted, other := c.listNodes()
		c.stopNode(restarted)
		c.configureNode(restarted, func(options *Options) { options.Registerer = nil })
		c.startNode(restarted)
		time.Sleep(3 * time.Second)
		getRate := func(nodeID uint64) float64 { return c.getCoordinator(nodeID).Capacity.GetLimit().UpdatesPerSecond }
		expected := max(getRate(leader), getRate(other))
		require.True(c, getRate(restarted) <= 1.2*expected,
			"the restarted node admits %.0f updates a second, and the others %.0f", getRate(restarted), expected)
	})
}

// A longer round trip is no queue, so fewer rounds would not shorten it.
func TestSlowUploadsAloneLimitNoRound(t *testing.T) {
	const uploadCount = 70
	runWithCluster(t, func(c *testCluster) {
		nodeID := c.getCoordinator(1).Ledger.Replica.GetHealth().LeaderID%testNodeCount + 1
		var requests []api.UploadRequest
		for marker := range 1 + uploadCount {
			clientID, body := fmt.Sprint("client", marker), encodeBody(0, 0)
			ticket := c.checkInWithLocale(clientID, "", encodeBody(0, -1)).Ticket
			requests = append(requests, api.UploadRequest{ClientID: clientID, Sequence: 1, Ticket: ticket, ExampleCount: 1, Body: body})
		}
		c.sendUpload(nodeID, requests[0])
		c.network.SetDelay(250*time.Millisecond, 250*time.Millisecond)
		var uploads sync.WaitGroup
		for _, request := range requests[1:] {
			uploads.Go(func() { c.sendUpload(nodeID, request) })
		}
		// The ask is decided a round trip after its start.
		time.Sleep(200 * time.Millisecond)
		var deferral api.DeferralReason
		uploads.Go(func() { deferral = c.sendAsk(nodeID, 2*uploadCount).Deferral })
		time.Sleep(500 * time.Millisecond)
		err := c.sendUninvitedCheckIn(nodeID, "uninvited")
		uploads.Wait()
		require.True(c, deferral == "" && err == nil, "the ask has the deferral %q, and the uninvited check-in the error %v", deferral, err)
		c.network.SetDelay(0, 0)
	})
}

func TestInvitedRoundsTakeTheRateOfTheUninvited(t *testing.T) {
	runAfterSlowEpochs(t, func(c *smallDiskCluster) {
		// Each check-in of an invited client passes.
		invitation := c.sendAsk(1, 100).Invitation
		for range 50 {
			require.Value(c.getCoordinator(1).CheckIn(c.ctx, api.CheckInRequest{
				ClientID: "client100", TaskID: c.task.TaskID, Encoding: api.EncodingF32, Body: encodeBody(0, -1), Invitation: invitation,
			}))
		}
		c.expectCode(c.sendUninvitedCheckIn(1, "uninvited"), api.CodeOverloaded)
		time.Sleep(3 * time.Second)
		require.NoError(c, c.sendUninvitedCheckIn(1, "uninvited"))
	})
}

func TestCheckInsThatBeginNoRoundUseNoRate(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		const checkInCount = 100
		c.applyOperation(api.Operation{
			Type: api.EventSettings, Settings: []byte(`{"traffic_share":0.95,"pacing":{"min_upload_interval_s":3600}}`),
		})
		ineligibleMarker := 100
		for c.sendAsk(1, ineligibleMarker).Deferral != api.DeferralIneligible {
			ineligibleMarker++
		}
		require.NoError(c, c.getCoordinator(1).SetClientBlocked(c.ctx, "blocked", true))
		c.publishSlowEpochs()
		for name, request := range map[string]api.CheckInRequest{
			"blocked":    {ClientID: "blocked", TaskID: c.task.TaskID},
			"mismatched": {ClientID: "mismatched", TaskID: "other"},
			"ineligible": {ClientID: fmt.Sprint("client", ineligibleMarker), TaskID: c.task.TaskID},
			"deferred":   {ClientID: "client1", TaskID: c.task.TaskID},
		} {
			request.Encoding, request.Body = api.EncodingF32, encodeBody(0, -1)
			for range checkInCount {
				reply, err := c.getCoordinator(1).CheckIn(c.ctx, request)
				require.True(c, err != nil || reply.Deferral != "", "the %s client began a round", name)
			}
			limit := c.getCoordinator(1).Capacity.GetLimit()
			require.True(c, limit.UpdatesPerSecond < checkInCount/2 && limit.EarlyPressure == 0, "the %s client left the limit %+v", name, limit)
		}
	})
}

// A client may know only one endpoint.
func TestNodeThatGetsAllUploadsAdmitsTheWholeRate(t *testing.T) {
	const secondCount, requestsPerSecond = 4, 250
	for name, beginRound := range map[string]func(c *smallDiskCluster, nodeID uint64, marker int) bool{
		"uninvited": func(c *smallDiskCluster, nodeID uint64, marker int) bool {
			return c.sendUninvitedCheckIn(nodeID, fmt.Sprint("client", marker)) == nil
		},
		"invited": func(c *smallDiskCluster, nodeID uint64, marker int) bool {
			return c.sendAsk(nodeID, marker).Deferral == ""
		},
	} {
		runWithSmallDisks(t, func(c *smallDiskCluster) {
			for batch := range 6 {
				var uploads sync.WaitGroup
				for index := range 100 {
					clientID := fmt.Sprint("earlier", batch, "-", index)
					ticket := c.checkInWithLocale(clientID, "", encodeBody(0, -1)).Ticket
					uploads.Go(func() {
						c.sendUpload(1, api.UploadRequest{ClientID: clientID, Sequence: 1, Ticket: ticket, ExampleCount: 1, Body: encodeBody(0, 0)})
					})
				}
				uploads.Wait()
			}
			c.publishSlowEpochs()
			var admittedCounts [2]float64
			var allowedCount float64
			// The first second fills the bursts.
			for index := -requestsPerSecond; index < secondCount*requestsPerSecond; index++ {
				if index == 0 {
					admittedCounts, allowedCount = [2]float64{}, 0
				}
				for nodeIndex := range admittedCounts {
					if beginRound(c, uint64(1+nodeIndex), 1000+index) {
						admittedCounts[nodeIndex]++
					}
				}
				allowedCount += c.getCoordinator(1).Capacity.GetLimit().UpdatesPerSecond / requestsPerSecond
				time.Sleep(time.Second / requestsPerSecond)
			}
			busyShare, idleShare := admittedCounts[0]/allowedCount, admittedCounts[1]/allowedCount
			require.True(c, 0.8 < busyShare && busyShare < 1.5 && 0.2 < idleShare && idleShare < 0.6,
				"nodes 1 and 2 admitted %v %s rounds of %.0f, expected all and a third", admittedCounts, name, allowedCount)
		})
	}
}
