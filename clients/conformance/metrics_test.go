package conformance

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/testutil/require"
)

const metricSettings = `{"metrics":["top_1"],"grouping":{"min_release_clients":1}}`

// getMetricsReport requires that the last round sent exactly one report.
func (d *device) getMetricsReport() (report api.MetricsReport) {
	d.t.Helper()
	attempts := d.listAttempts(kindMetrics)
	require.True(d.t, len(attempts) == 1, "the round sent %d metrics reports, expected 1", len(attempts))
	require.NoError(d.t, json.Unmarshal(attempts[0].body, &report))
	return report
}

func (d *device) requireGroup(admin *client.Admin, description string, isExpected func(api.Group) bool) {
	d.t.Helper()
	require.Value(admin.Flush(d.t.Context(), api.FlushRequest{}))
	groups := require.Value(admin.ListGroups(d.t.Context())).Groups
	require.True(d.t, slices.ContainsFunc(groups, isExpected), "no group has %s: %+v", description, groups)
}

func checkMetrics(t *testing.T, d *device) {
	admin := d.createOwnTask()
	r := d.requireInvitedRound()
	require.True(t, r.metricCallCount == 0 && len(d.getMetricsReport().Metrics) == 0, "the round measured undeclared metrics")

	d.changeSettings(admin, metricSettings)
	r = d.requireInvitedRound()
	require.True(t, r.metricCallCount == 1 && r.metricsError == "", "the round is %+v, expected one measurement", r)
	d.requireGroup(admin, "top_1 = 0.25", func(group api.Group) bool { return group.Metrics["top_1"].Mean == 0.25 })

	for arguments, expectedText := range map[string]string{
		"none top_9 1": "top_9", "none top_1 5": "top_1", "none top_1 NaN": "top_1", "metrics top_1 1": "injected",
	} {
		r = d.runPacedRound(arguments)
		require.True(t, r.sequence > 0 && strings.Contains(r.metricsError, expectedText),
			"%s: the round is %+v, expected an upload and a metrics error with %q", arguments, r, expectedText)
	}

	d.injectFaults(kindMetrics, sendProblem(api.CodeUnavailable))
	r = d.requireInvitedRound()
	require.True(t, r.metricsError == "" && d.getMetricsReport().Failure == "", "the round is %+v after a lost report", r)

	d.injectFaults(kindCheckIn, setReplyHeaders(api.HeaderMetricsTicket, ""))
	r = d.requireInvitedRound()
	require.True(t, r.metricCallCount == 0, "a round that is not sampled measured its metrics")
	d.requireMaxAttemptCount(kindMetrics, 0)
}

func checkFailureReports(t *testing.T, d *device) {
	admin := d.createOwnTask()
	d.changeSettings(admin, metricSettings)
	d.requireInvitedRound()
	requireFailure := func(failingCallback string, expected api.FailureReason) {
		d.clearAttempts()
		d.requireError("paced "+failingCallback+" top_1 1", "injected")
		report := d.getMetricsReport()
		require.True(t, report.Failure == expected && len(report.Metrics) == 0, "the report is %+v, expected failure %q", report, expected)
	}
	requireFailure("training", api.FailureTraining)
	d.requireGroup(admin, "failed training", func(group api.Group) bool { return group.FailureShares[api.FailureTraining] > 0 })
	requireFailure("signature", api.FailureSignature)
	requireFailure("evaluation", api.FailureEvaluation)
	d.injectFaults(kindCheckIn, sendProblem(api.CodeInvalidRequest))
	requireFailure("none", api.FailureDownload)
	// The refusal of the report must not hide the round's error.
	d.injectFaults(kindMetrics, sendText(http.StatusBadGateway, ""))
	d.injectFaults(kindUpload, sendProblem(api.CodeTicketExpired))
	requireFailure("none", api.FailureUpload)
}
