// Under the race detector these clusters take many minutes. The other tests of lost blobs run the same concurrent code.

//go:build !race

package node

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/testutil/require"
)

// listDigestsByKind returns one blob of group for each name of a vector, without the name's numeric suffix.
func (c *testCluster) listDigestsByKind(group uint64) map[string][]byte {
	record := c.getCoordinator(1).Ledger.GetView().FindSeed(group)
	digests := map[string][]byte{"centroid": record.Centroid, engine.ReleasedSum: record.WorkingModel, engine.ServedModel: record.ServedModel}
	for _, vector := range record.Vectors {
		digests[strings.TrimRight(vector.Name, "0123456789")] = vector.Digest
	}
	digests["served_region"] = record.Head.GetRegion()
	for _, former := range record.FormerEntries {
		digests["former_model_"], digests["former_region"] = former.Model, former.Entry.Region
	}
	for _, checkpoint := range record.Checkpoints {
		if digests["checkpoint_model_"] = checkpoint.ServedModel; checkpoint.Merged != nil {
			digests["checkpoint_folded_model_"], digests["checkpoint_folded_centroid_"] = checkpoint.Merged.ServedModel, checkpoint.Merged.Centroid
			digests["checkpoint_centroid_"] = checkpoint.Successor.Centroid
		}
	}
	return digests
}

// contributeUpdates uploads count updates of community, from firstMarker on, and returns their group.
func (c *testCluster) contributeUpdates(community, firstMarker, count int) (group uint64) {
	for marker := range count {
		group = c.contributeUpdate(1, community, firstMarker+marker).Group
	}
	return group
}

// lossScenario builds a group that has the vectors kinds. It uses only markers below firstUnusedMarker.
type lossScenario struct {
	isPrivate  bool
	kinds      string
	buildGroup func(*testCluster) (group uint64)
}

const firstUnusedMarker = 22

var lossScenarios = map[string]lossScenario{
	"unchecked": {
		kinds: "centroid working served buffer squares slots parallel sketches moments trailing prior snapshot_ " +
			"checkpoint_model_ checkpoint_folded_model_ checkpoint_folded_centroid_ checkpoint_centroid_",
		buildGroup: func(c *testCluster) uint64 {
			group, folded := c.contributeUpdates(0, 0, 6), c.contributeUpdates(1, 6, 6)
			c.flushEpoch(1)
			c.applyOperation(api.Operation{Type: api.EventMerge, Group: folded, Successor: group})
			c.releaseSixUpdates(12)
			c.contributeUpdates(0, 18, 2)
			require.Value(c.uploadWithSequence(1, 18, 2))
			return group
		},
	},
	"trial": {kinds: "served candidate frozen", buildGroup: (*testCluster).openTrial},
	"checked": {
		kinds:      "served candidate served_region lagging_",
		buildGroup: func(c *testCluster) uint64 { return c.passFirstTrial() },
	},
	"retaining": {
		kinds: "former_model_ former_region",
		buildGroup: func(c *testCluster) uint64 {
			folded := c.passFirstTrial()
			return c.applyOperation(api.Operation{Type: api.EventMerge, Group: folded, Successor: folded%2 + 1}).Successor
		},
	},
	"paused": {
		kinds: "passed",
		buildGroup: func(c *testCluster) uint64 {
			c.applyOperation(api.Operation{Type: api.EventPause})
			return c.releaseSixUpdates(0)
		},
	},
	"private": {
		isPrivate: true, kinds: "centroid working served candidate velocity served_velocity row_energies open_window checkpoint_model_",
		buildGroup: func(c *testCluster) uint64 {
			for _, firstMarker := range []int{0, 10} {
				for marker := range 10 {
					// Only the signatures of the cohort locate a centroid.
					request := c.prepareUpload(1, 0, firstMarker+marker)
					request.IsCohortMember = marker < 5
					c.sendUpload(1, request)
				}
				c.closeWindows(1)
				c.flushEpoch(1)
				c.applyOperation(api.Operation{Type: api.EventPause})
			}
			return c.contributeUpdates(0, 20, 2)
		},
	},
	"closed window": {
		isPrivate: true, kinds: "closed_window",
		buildGroup: func(c *testCluster) uint64 {
			group := c.contributeUpdates(0, 0, privateClientCount)
			c.closeWindows(1)
			return group
		},
	},
}

func (c *testCluster) passFirstTrial() (group uint64) {
	group = c.openTrial()
	for index := range 8 {
		c.reportLosses(index)
	}
	c.flushEpoch(1)
	return group
}

func TestOneDiscardRecoversFromLossOfAnyVector(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(lossScenarios)) {
		scenario := lossScenarios[name]
		for kind := range strings.FieldsSeq(scenario.kinds) {
			for _, fault := range []vectorLoss{{kind, false, false}, {kind, true, false}, {kind, false, true}, {kind, true, true}} {
				// TestDiscardResetsLostCentroidOnceEveryVoterAnswers covers this case.
				if kind == "centroid" && fault.isVoterDown {
					continue
				}
				t.Run(fmt.Sprintf("%s/%+v", name, fault), func(t *testing.T) {
					t.Parallel()
					test := func(c *testCluster) { c.checkRecovery(scenario.buildGroup(c), fault) }
					if scenario.isPrivate {
						runWithPrivateCluster(t, 2, api.PrivacyOptions{ClipNorm: 1, Epsilon: 1e6}, test)
					} else {
						runWithCluster(t, test)
					}
				})
			}
		}
	}
}

type vectorLoss struct {
	kind string
	// isActive gives the group an unpublished update at the time of the loss.
	isActive, isVoterDown bool
}

func (c *testCluster) checkRecovery(group uint64, loss vectorLoss) {
	getView := func() *ledger.View { return c.getCoordinator(1).Ledger.GetView() }
	if counters := getView().Counters; counters.Applied < counters.Accepted {
		c.flushEpoch(1)
	}
	digests := c.listDigestsByKind(group)
	require.True(c, digests[loss.kind] != nil, "group %d has only the vectors %q", group, slices.Sorted(maps.Keys(digests)))
	var expectedRemovedCount, expectedDiscardedCount uint64
	if aggregator.IsUpdateSum(loss.kind) {
		expectedRemovedCount = getView().FindSeed(group).BufferedUpdateCount
		// See TestDiscardKeepsStalledUpdateOfLostBufferWhileVoterIsDown.
		if loss.isActive && loss.isVoterDown && loss.kind != aggregator.ClosedSum {
			expectedDiscardedCount = 1
		}
	}
	if loss.isActive {
		actual := c.contributeUpdates(0, firstUnusedMarker, 1)
		require.True(c, actual == group, "the update is in group %d, expected %d", actual, group)
		// The third voter gets its fragment after the receipt.
		time.Sleep(time.Second)
	}
	c.restartWithoutBlob(digests[loss.kind])
	_, err := c.getCoordinator(1).Catalog.ReadBlob(c.ctx, digests[loss.kind])
	require.ErrorIs(c, err, blob.ErrNotFound)
	if loss.isVoterDown {
		c.stopNode(3)
		time.Sleep(startupDuration)
	}
	require.NoError(c, c.discardNextEpoch())
	require.NoError(c, c.tryFlush(api.FlushRequest{}))
	if loss.isVoterDown {
		c.startNode(3)
		time.Sleep(startupDuration)
	}
	require.NoError(c, c.tryBackup())

	c.stopNodes()
	c.startNodes()
	actual := c.contributeUpdates(0, firstUnusedMarker+1, testParameterCount-firstUnusedMarker-1)
	require.True(c, actual == group, "the later updates are in group %d, expected %d", actual, group)
	if c.task.Privacy != nil {
		c.closeWindows(1)
	}
	require.NoError(c, c.tryBackup())
	record, discardedCount := getView().FindSeed(group), getView().Counters.Discarded
	require.True(c, record.BufferedUpdateCount == 0 && record.RemovedUpdateCount == expectedRemovedCount && discardedCount == expectedDiscardedCount,
		"%d updates are buffered, %d removed and %d discarded, expected 0, %d and %d",
		record.BufferedUpdateCount, record.RemovedUpdateCount, discardedCount, expectedRemovedCount, expectedDiscardedCount)
}
