package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func (c *testCluster) sendAsk(nodeID uint64, marker int) api.CheckInReply {
	return require.Value(c.getCoordinator(nodeID).CheckIn(c.ctx, api.CheckInRequest{
		ClientID: fmt.Sprint("client", marker), TaskID: c.task.TaskID, Encoding: api.EncodingF32, IsAsk: true, IsEvaluator: true,
	}))
}

func TestEveryNodeDefersUntilTheIntervalEndsWithoutWriting(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"pacing":{"min_upload_interval_s":3600}}`)})
		require.Value(c.getCoordinator(1).Flush(c.ctx, api.FlushRequest{AdvanceSeconds: 10_000}))
		group := c.contributeUpdate(1, 1, 0).Group
		for _, expected := range []api.DeferralReason{api.DeferralInterval, api.DeferralInterval, ""} {
			// Every node has applied the flush.
			time.Sleep(time.Second)
			appliedIndex := c.getCoordinator(1).GetStatus().AppliedIndex
			for id := range c.nodes {
				if reply := c.sendAsk(id, 0); reply.Deferral != expected || reply.Group != group || reply.Ticket != "" {
					c.Errorf("node %d returned group %d with the deferral %q, expected %d with %q",
						id, reply.Group, reply.Deferral, group, expected)
				}
			}
			if actual := c.getCoordinator(1).GetStatus().AppliedIndex; actual != appliedIndex {
				c.Errorf("the check-ins advanced the log from %d to %d", appliedIndex, actual)
			}
			require.Value(c.getCoordinator(1).Flush(c.ctx, api.FlushRequest{AdvanceSeconds: 2000}))
		}
	})
}

func TestPrivateTaskRefusesWhatHasNoNoise(t *testing.T) {
	runWithPrivateCluster(t, 1, api.PrivacyOptions{ClipNorm: 1}, func(c *testCluster) {
		for _, settings := range []string{`{"metrics":["top_1"]}`, `{"pacing":{"max_group_updates_per_hour":10}}`} {
			_, err := c.getCoordinator(1).Operate(c.ctx, api.Operation{Type: api.EventSettings, Settings: []byte(settings)})
			c.expectCode(err, api.CodeInvalidSettings)
			require.ErrorContains(c, err, "a private task cannot have")
		}
		c.contributeUpdate(1, 0, 0)
		time.Sleep(time.Second)
		for marker, expected := range []api.DeferralReason{api.DeferralPrivacy, ""} {
			if reply := c.sendAsk(2, marker); reply.Deferral != expected ||
				reply.MetricsTicket+reply.Evaluation.Ticket != "" || reply.SkipsLocal {
				c.Errorf("client %d got %+v, expected the deferral %q and no sampling", marker, reply, expected)
			}
		}
	})
}
