package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// sendAsk checks in without a signature. header alternates names and values.
func (c *testClient) sendAsk(header ...string) httpReply {
	header = append(header, api.HeaderTask, c.cluster.taskID, api.HeaderAsk, api.HeaderTrue)
	return c.cluster.sendRequest(c.nodeIndex, c.token, "POST /v1/clients/"+c.id+"/checkins", nil, header...)
}

// requireDeferral takes "" for an invitation, and returns the delay.
func (c *testCluster) requireDeferral(reply httpReply, expected api.DeferralReason) (seconds int) {
	c.t.Helper()
	seconds, _ = strconv.Atoi(reply.Header.Get(api.HeaderNextUpload))
	if reply.StatusCode != http.StatusNoContent ||
		reply.Header.Get(api.HeaderDeferral) != string(expected) || (seconds > 0) != (expected != "") ||
		(reply.Header.Get(api.HeaderInvitation) == "") != (expected != "") ||
		(reply.Header.Get("Retry-After") != "") != expected.LimitsRequests() {
		c.t.Fatalf("got status %d with %v, expected the deferral %q", reply.StatusCode, reply.Header, expected)
	}
	return seconds
}

func TestClusterInvitesOrDefersEachClient(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, nil)
	c.createTask()
	alice, receipt := c.contributeUpdate(0, "alice")
	bob := c.newClient("bob")
	c.requireDeferral(alice.sendAsk(), "")

	c.requireOutput("set pacing.min_upload_interval_s to 3600", "settings", "set", "pacing.min_upload_interval_s=3600")
	c.requireOutput("pacing.min_upload_interval_s 3600", "settings", "get")
	reply := alice.sendAsk()
	if seconds := c.requireDeferral(reply, api.DeferralInterval); seconds < 3000 ||
		reply.Header.Get(api.HeaderGroup) != fmt.Sprint(receipt.Group) {
		t.Errorf("the deferral has %v, expected about an hour and group %d", reply.Header, receipt.Group)
	}
	c.requireDeferral(bob.sendAsk(), "")
	reply = c.sendRequest(0, alice.token, "POST /v1/clients/alice/checkins", nil, api.HeaderTask, c.taskID)
	if len(reply.body) == 0 || reply.Header.Get(api.HeaderGroup) != fmt.Sprint(receipt.Group) ||
		reply.Header.Get(api.HeaderNextUpload) == "" {
		t.Errorf("an empty check-in got %v, expected the model of group %d and a deferral", reply.Header, receipt.Group)
	}
	// A library of 0.3 sends its signature at once, and then skips its upload.
	if header := alice.checkIn(newSignature(0)).Header; header.Get(api.HeaderNextUpload) == "" || alice.ticket == "" {
		t.Errorf("a check-in without an invitation got %v, expected a deferral and a ticket", header)
	}

	// These two have no invitation yet, which a repeated ask would keep.
	carol, _ := c.contributeUpdate(0, "carol")
	dave, _ := c.contributeUpdate(0, "dave")
	c.requireOutput("operator", "settings", "set", "pacing.min_upload_interval_s=0", "pacing.max_group_updates_per_hour=1")
	c.requireDeferral(carol.sendAsk(), "")
	c.requireDeferral(dave.sendAsk(), api.DeferralGroup)
	c.requireDeferral(carol.sendAsk(), "")

	c.requireOutput("operator", "settings", "set", "pacing.max_group_updates_per_hour=0", "quota.max_updates_per_second=0.001")
	clientCount := 0
	require.WaitUntil(t, testTimeout, "the quota defers a client", func() bool {
		clientCount++
		other := c.newClient(fmt.Sprint("client", clientCount))
		return other.sendAsk().Header.Get(api.HeaderNextUpload) != ""
	})
	c.requireDeferral(dave.sendAsk(), api.DeferralQuota)

	c.requireOutput("operator", "settings", "set", "quota.max_updates_per_second=0", "quota.max_check_ins_per_second=0.001")
	c.requireOutput("GROUP", "groups") // The quota applies once the node has loaded this version.
	invitation := bob.sendAsk().Header.Get(api.HeaderInvitation)
	var problem api.Problem
	if require.NoError(t, json.Unmarshal(bob.sendAsk().body, &problem)); problem.Code != api.CodeRateLimited ||
		problem.NextUploadSeconds < 60 {
		t.Errorf("a check-in beyond the quota got %+v, expected a delay of minutes", problem)
	}
	for participant, expected := range map[testClient]api.Code{bob: "", alice: api.CodeRateLimited} {
		c.requireCode(c.sendRequest(0, participant.token, "POST /v1/clients/"+participant.id+"/checkins", encodeTensors(newSignature(0)),
			api.HeaderTask, c.taskID, api.HeaderInvitation, invitation), expected)
	}
	// An invitation exempts a check-in and three repetitions.
	for _, expected := range []api.Code{"", "", "", api.CodeRateLimited} {
		c.requireCode(c.sendRequest(0, bob.token, "POST /v1/clients/bob/checkins", encodeTensors(newSignature(0)),
			api.HeaderTask, c.taskID, api.HeaderInvitation, invitation), expected)
	}
}

func TestTasksSelectTheirClientsAndCompareTheirMetrics(t *testing.T) {
	t.Parallel()
	const clientCount, attributes = 40, "app_version=5.10"
	c := startTestCluster(t, 1, nil)
	c.createTask()
	c.contributeUpdate(0, "first")
	c.requireOutput("operator", "settings", "set", `metrics=["top_1"]`, `eligibility=["app_version >= 5.2"]`, "traffic_share=0.5")
	c.requireOutput(`eligibility ["app_version >= 5.2"] metrics [{"name":"top_1","min":0,"max":1}]`, "settings", "get")
	path := filepath.Join(t.TempDir(), "backup")
	require.Value(c.tryCommand("backup", path))
	require.Value(c.tryCommand("restore", path, "--task", "trial"))
	c.requireOutput("operator", "settings", "set", "traffic_offset=0.5", "--task", "trial")
	c.requireFailure("no metric in common", "task", "compare", "default", "trial")

	outdated := c.newClient("outdated")
	c.requireDeferral(outdated.sendAsk(api.HeaderAttributes, "app_version=5.1"), api.DeferralIneligible)
	c.requireCode(outdated.sendAsk(api.HeaderAttributes, "app_version=%"), api.CodeInvalidRequest)
	if outdated.checkIn(newSignature(0)); outdated.ticket != "" {
		t.Error("an ineligible client got a ticket")
	}
	var modelID string
	for index := range clientCount {
		participant := c.newClient(fmt.Sprint("client", index))
		var list api.ClientTaskList
		reply := c.sendRequest(0, participant.token, "GET /v1/clients/"+participant.id+"/tasks", nil, api.HeaderAttributes, attributes)
		if require.NoError(t, json.Unmarshal(reply.body, &list)); len(list.Tasks) != 1 {
			t.Fatalf("client %d has the tasks %+v, expected one arm", index, list.Tasks)
		}
		task := list.Tasks[0]
		modelID = cmp.Or(modelID, task.ModelID)
		require.True(t, task.ModelID == modelID && modelID != "", "client %d has the task %+v, expected the model %q", index, task, modelID)
		target := "POST " + api.FormatTaskURL("", task.Name) + "/v1/clients/" + participant.id
		reply = c.sendRequest(0, participant.token, target+"/checkins",
			encodeTensors(newSignature(0)), api.HeaderTask, task.TaskID, api.HeaderAttributes, attributes)
		report := api.MetricsReport{
			Ticket: reply.Header.Get(api.HeaderMetricsTicket), Metrics: map[string]api.MetricValue{"top_3": {Sum: 1, Count: 1}},
		}
		sendReport := func() httpReply {
			return c.sendRequest(0, participant.token, target+"/metrics", require.Value(json.Marshal(report)))
		}
		c.requireCode(sendReport(), api.CodeInvalidMetadata)
		if report.Metrics = map[string]api.MetricValue{"top_1": {Sum: 2, Count: 10}}; task.Name == "trial" {
			report.Metrics["top_1"], report.Failure = api.MetricValue{Sum: 30, Count: 100}, api.FailureUpload
		}
		c.requireCode(sendReport(), "")
	}
	for _, name := range []string{"default", "trial"} {
		c.requireOutput("Published version", "epoch", "flush", "--task", name)
	}
	c.requireOutput("1 (100.0%) 0s upload:100.0% 0.300", "groups", "--task", "trial")
	compared := queryCluster[taskComparison](c, "task", "compare", "default", "trial").Metrics[0]
	if reportCount := compared.A.ClientCount + compared.B.ClientCount; math.Abs(compared.Difference-0.1) > 1e-9 ||
		reportCount < 30 || reportCount > clientCount {
		t.Errorf("the comparison is %+v, expected a difference of 0.1 among about %d clients", compared, clientCount)
	}
	require.Value(c.tryCommand("epoch", "flush"))
	for _, group := range queryCluster[api.GroupList](c, "groups").Groups {
		if group.AppliedUpdateCount == 0 {
			continue
		}
		expected := fmt.Sprintf(`acfl_group_metric{group="%d",metric="top_1"} 0.2`, group.ID)
		if body := c.sendRequest(0, c.Credentials.AdminToken, "GET /metrics", nil).body; !strings.Contains(string(body), expected) {
			t.Errorf("/metrics lacks %s", expected)
		}
		c.sendRequest(0, c.Credentials.AdminToken, "POST /v1/flush", []byte(`{"advance_s": 10}`))
		c.requireOutput("- 0.200", "group", "history", group.ID)
	}
}
