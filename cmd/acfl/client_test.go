package main

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestClientShowFollowsUploadsPacingBlocksAndErasure(t *testing.T) {
	c := startTestCluster(t, 1, nil)
	c.createTask()
	c.requireOutput("Group - Last receipt - Blocked false Next upload now", "client", "show", "alice")

	_, receipt := c.contributeUpdate(0, "alice")
	c.requireOutput("operator settings", "settings", "set", "pacing.max_group_updates_per_hour=0.1")
	status := queryCluster[api.ClientStatus](c, "client", "show", "alice")
	require.True(t, *status.Receipt == receipt && status.Group.ID == receipt.Group, "got %+v, expected the receipt %+v", status, receipt)
	require.True(t, status.NextUploadSeconds == 0, "got %+v, expected no deferral", status)

	c.requireOutput("operator settings", "settings", "set", "pacing.min_upload_interval_s=3600")
	status = queryCluster[api.ClientStatus](c, "client", "show", "alice")
	intervalSeconds := status.ReceiptAgeSeconds + status.NextUploadSeconds
	require.True(t, status.Deferral == api.DeferralInterval && intervalSeconds == 3600, "got %+v, expected the rest of an hour", status)

	successor := receipt.Group%testInitialSeeds + 1
	c.requireOutput("merge", "group", "merge", receipt.Group, "--into", successor)
	status = queryCluster[api.ClientStatus](c, "client", "show", "alice")
	require.True(t, status.Group.ID == successor, "the group is %v after a merge, expected %d", status.Group, successor)

	for _, test := range [][2]string{
		{`eligibility=["os == ios"]`, "(interval), if its attributes meet the task's eligibility"},
		{"traffic_share=0", "Next upload not while traffic_share excludes it (ineligible)"},
		{"ended=true", "Next upload not while the task is ended"},
	} {
		c.requireOutput("operator settings", "settings", "set", test[0])
		c.requireOutput(test[1], "client", "show", "alice")
	}
	c.requireOutput("blocked", "client", "block", "alice")
	c.requireOutput("Blocked true Next upload not while it is blocked", "client", "show", "alice")
	c.requireOutput("erased", "client", "erase", "alice")
	c.requireOutput("Group - Last receipt sequence 1; the rest was erased", "client", "show", "alice")
	c.requireFailure("(request ID ", "client", "show", "alice", "--task", "absent")
}
