package node

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
)

func formatEvaluatorID(index int) string { return fmt.Sprint("evaluator", index) }

func (c *testCluster) checkInEvaluator(index int) api.CheckInReply {
	return require.Value(c.getCoordinator(uint64(1+index%testNodeCount)).CheckIn(c.ctx, api.CheckInRequest{
		ClientID: formatEvaluatorID(index), TaskID: c.task.TaskID, Encoding: api.EncodingF32, Body: encodeBody(0, -1), IsEvaluator: true,
	}))
}

// buildReport returns losses by which the middle point of a trial wins.
func buildReport(reply api.CheckInReply) api.EvaluationReport {
	return api.EvaluationReport{
		Ticket: reply.Evaluation.Ticket, ServedLoss: new(1.0),
		Losses: []*float64{new(0.9), new(0.8), new(0.9), new(0.1)}[:len(reply.Evaluation.URLs)],
	}
}

func (c *testCluster) reportLosses(index int) api.CheckInReply {
	reply := c.checkInEvaluator(index)
	require.NoError(c, c.getCoordinator(1).ReportEvaluation(c.ctx, formatEvaluatorID(index), buildReport(reply)))
	return reply
}

// openTrial returns a group whose first candidate is in a trial.
func (c *testCluster) openTrial() (group uint64) {
	for index := range 5 {
		upload := api.UploadRequest{
			ClientID: formatEvaluatorID(index), Sequence: 1,
			Ticket: c.reportLosses(index).Ticket, ExampleCount: 1, Body: encodeBody(0, index),
		}
		group = c.sendUpload(1, upload).Group
	}
	c.flushEpoch(1)
	return group
}

func (c *testCluster) expectReportCount(group uint64, expected int) {
	c.Helper()
	c.flushEpoch(1)
	groups := require.Value(c.getCoordinator(2).ListGroups(c.ctx)).Groups
	actual := groups[slices.IndexFunc(groups, func(candidate api.Group) bool { return candidate.ID == group })]
	if actual.Release.State != api.ReleaseEvaluating || actual.Release.ReportCount != expected || actual.ReleasedVersion != 0 {
		c.Fatalf("the group is %+v, expected no release and a trial with %d reports", actual, expected)
	}
}

func TestTrialSurvivesARestartAndARestore(t *testing.T) {
	runWithCluster(t, func(source *testCluster) {
		group := source.openTrial()
		source.reportLosses(0)
		source.expectReportCount(group, 1)
		source.reportLosses(0)
		source.reportLosses(1)
		source.stopNodes()
		source.startNodes()
		source.reportLosses(2)
		var file bytes.Buffer
		require.NoError(source, source.getCoordinator(1).WriteBackup(source.ctx, &file))

		c := startCluster(source.T)
		c.task = source.task
		require.Value(c.getCoordinator(1).Restore(c.ctx, &file))
		c.expectReportCount(group, 3)
		c.reportLosses(3)
		before := c.reportLosses(4)
		evaluated := require.Value(c.getCoordinator(3).GetNamedModel(c.ctx,
			strings.TrimPrefix(before.Evaluation.URLs[1], api.ModelsPath), ""))
		c.flushEpoch(1)
		if after := c.checkInEvaluator(5); !bytes.Equal(after.Body, evaluated.Body) ||
			bytes.Equal(after.Body, before.Body) || after.Version <= before.Version {
			t.Errorf("version %d serves %v, expected the winning point %v",
				after.Version, c.decodeModel(after.Model, nil), c.decodeModel(evaluated, nil))
		}
	})
}

func TestInvalidReportsAreRefused(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group, reply := c.openTrial(), c.checkInEvaluator(0)
		expectRefusal := func(code api.Code, modify func(*api.EvaluationReport)) {
			c.Helper()
			report := buildReport(reply)
			modify(&report)
			c.expectCode(c.getCoordinator(2).ReportEvaluation(c.ctx, formatEvaluatorID(0), report), code)
		}
		expectRefusal(api.CodeInvalidTicket, func(report *api.EvaluationReport) { report.Ticket = reply.Ticket })
		expectRefusal(api.CodeInvalidTicket, func(report *api.EvaluationReport) { report.Ticket = c.checkInEvaluator(1).Evaluation.Ticket })
		expectRefusal(api.CodeInvalidRequest, func(report *api.EvaluationReport) { report.ServedLoss = nil })
		expectRefusal(api.CodeInvalidRequest, func(report *api.EvaluationReport) { report.Losses = report.Losses[1:] })
		require.NoError(c, c.getCoordinator(1).SetClientBlocked(c.ctx, formatEvaluatorID(0), true))
		expectRefusal(api.CodeClientBlocked, func(*api.EvaluationReport) {})
		c.expectReportCount(group, 0)
	})
}

func TestErasureRemovesAClientsReports(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group := c.openTrial()
		isInBackup := func(index int) bool {
			var file bytes.Buffer
			require.NoError(c, c.getCoordinator(1).WriteBackup(c.ctx, &file))
			return bytes.Contains(file.Bytes(), binary.LittleEndian.AppendUint64(nil,
				grouping.ComputeClientKey(formatEvaluatorID(index)).GetContributorID()))
		}
		c.reportLosses(10)
		c.reportLosses(11)
		c.expectReportCount(group, 2)
		c.reportLosses(12)
		for _, index := range []int{12, 11} {
			require.NoError(c, c.getCoordinator(1).EraseClient(c.ctx, formatEvaluatorID(index)))
		}
		c.expectReportCount(group, 1)
		if !isInBackup(10) || isInBackup(11) || isInBackup(12) {
			t.Error("expected a backup with the vote of client 10 only")
		}
	})
}

func TestUncoveredClientIsOfferedTheInitialModelAndTheHead(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group := c.openTrial()
		for index := range 5 {
			c.reportLosses(index)
		}
		c.flushEpoch(1)
		checkIn := func(decides bool) api.CheckInReply {
			return require.Value(c.getCoordinator(2).CheckIn(c.ctx, api.CheckInRequest{
				ClientID: "foreign", TaskID: c.task.TaskID, Encoding: api.EncodingF32, Body: encodeBody(2, -1), Decides: decides,
			}))
		}
		for reply := checkIn(false); reply.Group != group; reply = checkIn(false) {
			c.applyOperation(api.Operation{Type: api.EventRetire, Group: reply.Group, Successor: group})
		}
		c.stopNodes()
		options, registry := c.options[2], prometheus.NewRegistry()
		options.Registerer = registry
		c.options[2] = options
		c.startNodes()
		if reply := checkIn(false); reply.ModelGroup != 0 || slices.Max(c.decodeModel(reply.Model, nil)) != 0 {
			t.Fatalf("the client got the model of group %d, expected the initial one", reply.ModelGroup)
		}
		reply := checkIn(true)
		require.True(c, reply.Offer.Entry == api.InitialEntry && reply.Evaluation.Ticket == "",
			"the reply has %+v and %+v, expected the initial entry and no evaluation", reply.Offer, reply.Evaluation)
		candidate := require.Value(c.getCoordinator(3).GetCandidateModel(c.ctx, group))
		require.True(c, reply.Evaluation.TrainingURL == candidate.Location,
			"the client trains from %q, expected the candidate", reply.Evaluation.TrainingURL)
		head := require.Value(c.getCoordinator(3).GetNamedModel(c.ctx, strings.TrimPrefix(reply.Offer.HeadURL, api.ModelsPath), ""))
		require.True(c, slices.Equal(c.decodeModel(head, nil), c.readServedModel(group)), "the head URL does not name the served model")
		require.True(c, c.checkInEvaluator(1).ModelGroup == group, "a covered client is not offered the head")
		counts := map[string]float64{}
		for _, family := range require.Value(registry.Gather()) {
			for _, metric := range family.Metric {
				if family.GetName() == "acfl_deployments_total" {
					counts[metric.Label[0].GetValue()] = metric.Counter.GetValue()
				}
			}
		}
		if expected := map[string]float64{"initial": 2, "own": 1}; !maps.Equal(counts, expected) {
			t.Errorf("acfl_deployments_total is %v, expected %v", counts, expected)
		}
	})
}
