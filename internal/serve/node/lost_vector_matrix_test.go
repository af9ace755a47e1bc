// Under the race detector these clusters take many minutes. The other tests of lost blobs run the same concurrent code.

//go:build !race

package node

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/testutil/require"
)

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
		kinds: "buffer squares slots parallel sketches moments trailing prior snapshot_ region former_entry checkpoint",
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
	"trial": {kinds: "candidate frozen", buildGroup: (*testCluster).openTrial},
	"checked": {
		kinds:      "candidate lagging_ region",
		buildGroup: func(c *testCluster) uint64 { return c.passFirstTrial() },
	},
	"retaining": {
		kinds: "former_entry",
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
		kinds:     "candidate velocity served_velocity row_energies open_window checkpoint",
		isPrivate: true, buildGroup: func(c *testCluster) uint64 {
			for _, firstMarker := range []int{0, 10} {
				c.contributeWithCohort(firstMarker)
				c.closeWindows(1)
				c.flushEpoch(1)
				c.applyOperation(api.Operation{Type: api.EventPause})
			}
			return c.contributeUpdates(0, 20, 2)
		},
	},
	"closed window": {
		kinds:     "closed_window",
		isPrivate: true, buildGroup: func(c *testCluster) uint64 {
			group := c.contributeWithCohort(0)
			c.closeWindows(1)
			return group
		},
	},
}

// contributeWithCohort uploads 10 updates, and returns their group. Only the signatures of the cohort locate a centroid.
func (c *testCluster) contributeWithCohort(firstMarker int) (group uint64) {
	for marker := range 10 {
		request := c.prepareUpload(1, 0, firstMarker+marker)
		request.IsCohortMember = marker < 5
		group = c.sendUpload(1, request).Group
	}
	return group
}

func (c *testCluster) passFirstTrial() (group uint64) {
	group = c.openTrial()
	for index := range 8 {
		c.reportLosses(index)
	}
	c.flushEpoch(1)
	return group
}

var lossSubsetCount = flag.Uint64("loss-subsets", 4, "number of random sets of lost blobs for each scenario, besides each single blob")

// Any blobs are lost, before the seal of an epoch with an update or after it. One discard then removes only the updates of lost
// buffers, applies the intact payload, and leaves a catalog that can be backed up, restarted and trained.
func TestOneDiscardRecoversFromLossOfAnyBlobs(t *testing.T) {
	const maxBlobCount = 24
	for _, name := range slices.Sorted(maps.Keys(lossScenarios)) {
		scenario := lossScenarios[name]
		for caseIndex := range maxBlobCount + *lossSubsetCount {
			t.Run(fmt.Sprint(name, "/", caseIndex), func(t *testing.T) {
				t.Parallel()
				test := func(c *testCluster) {
					group, random := scenario.buildGroup(c), rand.New(rand.NewPCG(caseIndex, 0))
					if counters := c.getCoordinator(1).Ledger.GetView().Counters; counters.Applied < counters.Accepted {
						c.flushEpoch(1)
					}
					c.requireVectorKinds(group, scenario.kinds)
					digests := c.listGroupDigests(group)
					require.True(c, len(digests) <= maxBlobCount,
						"group %d has %d blobs, expected at most %d", group, len(digests), maxBlobCount)
					if caseIndex >= maxBlobCount {
						random.Shuffle(len(digests), func(left, right int) {
							digests[left], digests[right] = digests[right], digests[left]
						})
						c.checkRecovery(group, digests[random.IntN(len(digests)):], random)
					} else if caseIndex < uint64(len(digests)) {
						c.checkRecovery(group, digests[caseIndex:][:1], random)
					}
				}
				if scenario.isPrivate {
					runWithPrivateCluster(t, 2, api.PrivacyOptions{ClipNorm: 1, Epsilon: 1e6}, test)
				} else {
					runWithCluster(t, test)
				}
			})
		}
	}
}

// requireVectorKinds fails unless group has each of kinds, which are names without a numeric suffix.
func (c *testCluster) requireVectorKinds(group uint64, kinds string) {
	record := c.getCoordinator(1).Ledger.GetView().FindSeed(group)
	isPresent := map[string]bool{
		"region": record.Head.GetRegion() != nil, "former_entry": len(record.FormerEntries) > 0, "checkpoint": len(record.Checkpoints) > 0,
	}
	for _, vector := range record.Vectors {
		isPresent[strings.TrimRight(vector.Name, "0123456789")] = true
	}
	for kind := range strings.FieldsSeq(kinds) {
		require.True(c, isPresent[kind], "group %d has the vectors %v, expected one of kind %q", group, isPresent, kind)
	}
}

// listGroupDigests returns the distinct blobs of group and of its checkpoints.
func (c *testCluster) listGroupDigests(group uint64) (digests []blob.Digest) {
	record := c.getCoordinator(1).Ledger.GetView().FindSeed(group)
	view := &ledger.View{Control: &ledgerpb.Control{}, Catalog: &ledgerpb.Catalog{Seeds: []*ledgerpb.Seed{record}}}
	for _, digest := range catalog.ListDigests(view) {
		if !slices.Contains(digests, digest) {
			digests = append(digests, digest)
		}
	}
	return digests
}

func (c *testCluster) checkRecovery(group uint64, lost []blob.Digest, random *rand.Rand) {
	getView := func() *ledger.View { return c.getCoordinator(1).Ledger.GetView() }
	var expectedRemovedCount uint64
	for _, vector := range getView().FindSeed(group).Vectors {
		if engine.IsBufferPart(vector.Name) && slices.Contains(lost, blob.Digest(vector.Digest)) {
			expectedRemovedCount = getView().FindSeed(group).BufferedUpdateCount
		}
	}
	var contents [][]byte
	for _, digest := range lost {
		contents = append(contents, require.Value(c.getCoordinator(1).Catalog.ReadBlob(c.ctx, digest[:])))
	}
	if random.IntN(3) > 0 {
		actual := c.contributeUpdates(0, firstUnusedMarker, 1)
		require.True(c, actual == group, "the update is in group %d, expected %d", actual, group)
		// The third voter gets its fragment after the receipt.
		time.Sleep(time.Second)
	}
	c.stopNodes()
	for _, content := range contents {
		c.corruptBlobCopies(content)
	}
	c.startNodes()
	for _, digest := range lost {
		_, err := c.getCoordinator(1).Catalog.ReadBlob(c.ctx, digest[:])
		require.ErrorIs(c, err, blob.ErrNotFound)
	}
	// The flush seals the epoch, which then stalls, defers the group's step or resets its learner.
	if random.IntN(2) == 0 {
		_ = c.tryFlush(api.FlushRequest{})
	}
	isLive := func(digest blob.Digest) bool { return slices.Contains(lost, digest) }
	if err := c.discardNextEpoch(); err != nil && slices.ContainsFunc(c.listGroupDigests(group), isLive) {
		// An epoch can store the same content again.
		require.ErrorContains(c, err, "no blob is lost")
	}
	require.NoError(c, c.tryFlush(api.FlushRequest{}))
	require.NoError(c, c.tryBackup())

	c.stopNodes()
	c.startNodes()
	actual := c.contributeUpdates(0, firstUnusedMarker+1, testParameterCount-firstUnusedMarker-1)
	require.True(c, actual == group, "the later updates are in group %d, expected %d", actual, group)
	if c.task.Privacy != nil {
		c.closeWindows(1)
	}
	require.NoError(c, c.tryBackup())
	record, counters := getView().FindSeed(group), getView().Counters
	require.True(c, record.BufferedUpdateCount == 0 &&
		record.RemovedUpdateCount == expectedRemovedCount && counters.Applied == counters.Accepted,
		"%d updates are buffered, %d removed and %d of %d applied, expected 0, %d and all",
		record.BufferedUpdateCount, record.RemovedUpdateCount, counters.Applied, counters.Accepted, expectedRemovedCount)
}
