package node

import (
	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

const checkedTaskName, privateTaskName = "checked", "private"

// namedTaskManifest describes the named tasks of a fixture, which releases since 0.3.0 have.
type namedTaskManifest struct {
	Contents map[string]publishedContent
	// TrialGroup has a trial with two published reports and an unpublished one. The successor has inherited that group.
	TrialGroup uint64
	// PrivateReceipt belongs to an update that is in an accumulator.
	PrivateReceipt api.Receipt
}

func (c *testCluster) createFixtureTasks() *namedTaskManifest {
	checked, private := c.addNamedTask(checkedTaskName), c.selectTask(privateTaskName)
	manifest := &namedTaskManifest{Contents: map[string]publishedContent{}, TrialGroup: checked.openTrial()}
	checked.reportLosses(0)
	checked.reportLosses(1)
	checked.flushEpoch(1)
	successor := checked.createSuccessor(1, successorName)
	checked.reportLosses(2)

	var err error
	private.task, _, err = c.nodes[1].CreateTask(c.ctx, privateTaskName,
		encodePrivateTask(testParameterCount, &api.PrivacyOptions{ClipNorm: 1}), api.WithAudit)
	require.NoError(c, err)
	manifest.PrivateReceipt = require.Value(private.uploadWithSequence(1, 0, 1))
	private.flushEpoch(1)
	for _, named := range []*testCluster{checked, private, successor} {
		manifest.Contents[named.taskName] = named.readPublishedContent()
	}
	return manifest
}

func (c *testCluster) expectFixtureTasks(manifest *namedTaskManifest, defaultGroups []groupContent) {
	checked, private, successor := c.selectTask(checkedTaskName), c.selectTask(privateTaskName), c.selectTask(successorName)
	for _, named := range []*testCluster{checked, private, successor} {
		named.expectContent(manifest.Contents[named.taskName], defaultGroups)
	}
	checked.expectReportCount(manifest.TrialGroup, 3)
	if group := successor.readFormerGroup(formatEvaluatorID(0)); group != manifest.TrialGroup {
		c.Errorf("the former group of a client is %d, expected %d", group, manifest.TrialGroup)
	}

	private.expectReceipts(map[int]api.Receipt{0: manifest.PrivateReceipt})
	_, err := private.uploadWithSequence(1, 0, 2)
	private.expectCode(err, api.CodeWindowExhausted)
	for _, expected := range []uint64{1, 0} {
		if count := private.findLiveGroup(manifest.PrivateReceipt.Group).UnreleasedUpdateCount; count != expected {
			c.Errorf("the private group has %d unreleased updates, expected %d", count, expected)
		}
		private.closeWindows(1)
		private.flushEpoch(1)
	}
}
