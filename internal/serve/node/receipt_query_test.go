package node

import (
	"testing"
	"testing/synctest"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// expectQueriedReceipt queries each node for the upload of client0 with sequence and declaredDigest.
func (c *testCluster) expectQueriedReceipt(sequence uint64, declaredDigest uint32, isExpected bool) {
	c.Helper()
	for nodeID := range c.nodes {
		query := api.UploadRequest{ClientID: "client0", Sequence: sequence, DeclaredDigest: declaredDigest}
		receipt := require.Value(c.getCoordinator(nodeID).FindReceipt(c.ctx, query))
		require.True(c, (receipt != nil) == isExpected,
			"node %d has the receipt %+v for sequence %d and digest %d", nodeID, receipt, sequence, declaredDigest)
	}
}

func (c *testCluster) sendDeclaredUpload(sequence uint64, declaredDigest uint32) {
	request := c.prepareUpload(1, 0, 0)
	request.Sequence, request.DeclaredDigest = sequence, declaredDigest
	c.sendUpload(1, request)
}

func TestQueryGetsAReceiptOnlyForTheLastAcceptedUpload(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.sendDeclaredUpload(1, 7)
		c.expectQueriedReceipt(1, 7, true)
		c.expectQueriedReceipt(1, 8, false)
		c.expectQueriedReceipt(2, 7, false)
		c.sendDeclaredUpload(2, 0)
		c.expectQueriedReceipt(1, 7, false)
		c.expectQueriedReceipt(2, 7, false)
		c.expectQueriedReceipt(2, 0, false)
	})
}

func TestReplaceGivesNoReceiptToAnEarlierBodyUnderTheBackupsSequence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := startCluster(t)
		origin.createTask("w")
		origin.sendDeclaredUpload(2, 8)
		backup := origin.writeBackupBytes()
		origin.stopNodes()

		c := startCluster(t)
		c.createTask("w")
		c.sendDeclaredUpload(1, 7)
		c.replaceTask(backup, 1)
		c.expectQueriedReceipt(2, 7, false)
	})
}
