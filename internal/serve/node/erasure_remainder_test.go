package node

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// uploadDistinctSignature uploads an update of the client "alice" with losses, and returns its group and the bytes of its signature.
func (c *testCluster) uploadDistinctSignature() (group uint64, signatureBytes []byte) {
	signature := tensor.DrawNormal(rand.New(rand.NewPCG(1, 1)), testSignatureSize, 1)
	var builder tensor.Builder
	builder.AddFloats(api.SignatureTensor, []int{testSignatureSize}, signature, tensor.F32)
	reply := c.checkInWithLocale("alice", "", builder.Encode())
	builder.AddFloats("w", []int{testParameterCount}, slices.Repeat([]float32{1}, testParameterCount), tensor.F32)
	builder.Metadata = map[string]string{"served_loss": "2.5", "local_loss": "3.5"}
	receipt := c.sendUpload(1, api.UploadRequest{
		ClientID: "alice", Sequence: 1, Ticket: reply.Ticket, ExampleCount: 1, Body: builder.Encode(),
	})
	c.flushEpoch(1)
	return receipt.Group, require.Value(binary.Append(nil, binary.LittleEndian, signature))
}

func TestErasureRemovesSignatureOfOnlyClient(t *testing.T) {
	for _, operationType := range []api.EventType{api.EventPin, api.EventRetire} {
		t.Run(string(operationType), func(t *testing.T) {
			runWithCluster(t, func(c *testCluster) {
				group, signature := c.uploadDistinctSignature()
				c.applyOperation(api.Operation{Type: operationType, Group: group})
				require.NoError(c, c.getCoordinator(1).EraseClient(c.ctx, "alice"))
				require.True(c, !c.isInBackup(signature), "a backup after the erasure contains the signature")
			})
		})
	}
}

func TestErasureRemovesLossesOfOnlyClient(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group, _ := c.uploadDistinctSignature()
		loss := require.Value(binary.Append(nil, binary.LittleEndian, 2.5))
		require.True(c, c.findLiveGroup(group).ServedLoss == nil, "group %d shows the served loss of its only client", group)
		require.True(c, c.isInBackup(loss), "a backup before the erasure lacks the row with the served loss")
		require.NoError(c, c.getCoordinator(1).EraseClient(c.ctx, "alice"))
		require.True(c, !c.isInBackup(loss), "a backup after the erasure contains the served loss")
	})
}

// The centroid shares its segment file with the data of other groups, which stays live.
func TestErasedSignatureLeavesTheBlobFilesWithinAMinute(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		_, signature := c.uploadDistinctSignature()
		require.True(c, c.isInBackup(signature), "no centroid is the signature before the erasure")
		require.NoError(c, c.getCoordinator(1).EraseClient(c.ctx, "alice"))
		for range ledger.RetainedVersionCount {
			c.flushEpoch(1)
		}
		time.Sleep(45 * time.Second)
		c.expectAbsentFromFiles(blobDirectory, signature)
	})
}

// The restart moves the first loss into a table. The second is only in the write-ahead log.
func TestErasedLossesLeaveTheLedgerFiles(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.openTrial()
		losses := []float64{0.87654321, 0.76543219}
		encodeLoss := func(loss float64) []byte { return tensor.AliasFloats([]float32{float32(loss)}) }
		for index, loss := range losses {
			if index > 0 {
				c.stopNodes()
				c.startNodes()
			}
			report := buildReport(c.checkInEvaluator(10 + index))
			report.ServedLoss = &loss
			require.NoError(c, c.getCoordinator(1).ReportEvaluation(c.ctx, formatEvaluatorID(10+index), report))
			require.True(c, len(c.findFiles(ledgerDirectory, encodeLoss(loss))) > 0, "no file holds the loss %g before the erasure", loss)
		}
		for index := range losses {
			require.NoError(c, c.getCoordinator(1).EraseClient(c.ctx, formatEvaluatorID(10+index)))
		}
		for range ledger.RetainedVersionCount {
			c.flushEpoch(1)
		}
		time.Sleep(consensus.PurgeInterval)
		for _, loss := range losses {
			c.expectAbsentFromFiles(ledgerDirectory, encodeLoss(loss))
		}
		c.contributeUpdate(1, 0, 0)
	})
}
