package engine

import (
	"math"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestFoldedEntryOutlastsOutageAndPause(t *testing.T) {
	for _, foldType := range []api.EventType{api.EventMerge, api.EventRetire} {
		c := newTrainedGroups(t, []float32{10, 0}, []float32{0, 10})
		c.applyOperation(api.Operation{Type: foldType, Group: 2, Successor: 1})
		c.applyOperation(api.Operation{Type: api.EventPause})
		c.communities[1].group, c.TaskTime = 1, c.TaskTime+10*c.Pool.GetConfig().RetireAfterSeconds
		c.runEpoch(nil)
		for _, decides := range []bool{false, true} {
			offer := c.selectModel(1, registry.Client{Signature: c.communities[1].signature, Decides: decides}).Offer
			require.True(t, offer.ID.Group == 2, "after the %s, with Decides %t, the offer is %v, expected an entry of group 2", foldType, decides, offer.ID)
		}
	}
}

func TestChainOfMergesKeepsEveryEntry(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0}, []float32{0, 10}, []float32{-10, 0}, []float32{0, -10})
	for id := uint64(4); id > 1; id-- {
		c.communities[id-1].group = 1
		c.applyIntent(grouping.Intent{Type: api.EventMerge, Group: id, Successor: id - 1})
	}
	for index, m := range c.communities {
		c.expectModelOf(m, uint64(index+1))
	}
}

func TestSuccessorSupersedesTheEntryOfTheSameCommunity(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0}, []float32{10, 1})
	merged := c.addCommunity(2, 6, c.addCommunity(1, 12, nil, 10, 0).optimum, 10, 1)
	c.runRoutedEpochs(4)
	c.mergeGroups(2, 1)
	require.True(t, len(c.Groups[1].FormerEntries) == 1, "the merge left %d former entries, expected 1", len(c.Groups[1].FormerEntries))
	c.runRoutedEpochs(20)
	c.expectModelOf(merged, 1)
	require.True(t, len(c.Groups[1].FormerEntries) == 0, "%d former entries remain, expected 0", len(c.Groups[1].FormerEntries))
}

func TestSuccessorClientsKeepTrainedModelAfterMergeOfLargeMajority(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0}, []float32{0, 10})
	own, merged := c.addCommunity(1, 6, nil, 10, 0), c.addCommunity(2, 30, nil, 0, 10)
	c.runRoutedEpochs(20)
	mergeVersion := c.mergeGroups(2, 1).Version
	merged.lowestError = math.Inf(1)
	c.runRoutedEpochs(8)
	require.True(t, c.Groups[1].Check.LastResult.GetVersion() > mergeVersion, "no trial has ended since the merge")
	c.expectModelOf(own, 1)
}

func TestSuccessorClientsKeepServedModelThatHarmsMergedMajority(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0}, []float32{0, 10})
	own, merged := c.addCommunity(1, 6, nil, 10, 0), c.addCommunity(2, 10, nil, 0, 10)
	c.runRoutedEpochs(20)
	mergeVersion := c.mergeGroups(2, 1).Version
	c.runRoutedEpochs(8)
	require.True(t, c.Groups[1].Check.LastResult.GetVersion() > mergeVersion, "no trial has ended since the merge")
	c.expectModelOf(own, 1)
	c.expectModelOf(merged, 2)
}

func TestClientsThatLeaveAfterAWrongMergeKeepTheirEntry(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0}, []float32{0, 10}, []float32{1, 10})
	c.addCommunity(1, 12, nil, 10, 0)
	moved := c.addCommunity(2, 6, nil, 1, 10)
	c.runRoutedEpochs(20)
	c.applyIntent(grouping.Intent{Type: api.EventMerge, Group: 2, Successor: 1})
	moved.group, moved.clientCount, c.clientRate = 3, 2, 0.1
	if c.runRoutedEpochs(24); c.Groups[3].Check.CandidateVersion == 0 {
		t.Error("group 3 has no candidate")
	}
}

func TestRollbackOfChainedMergesKeepsEveryEntry(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0}, []float32{0, 10}, []float32{-10, 0}, []float32{0, -10})
	c.mergeGroups(1, 3)
	c.mergeGroups(4, 2)
	c.applyAndReassign(c.mergeGroups(3, 2))
	c.runEpoch(nil)
	loaded := require.Value(c.loadRegistry(t.Context()))
	for index, m := range c.communities {
		offer := loaded.SelectOffer(registry.ID{}, registry.Client{Signature: m.signature})
		require.True(t, offer != nil && offer.ID.Group == uint64(index+1), "the best entry for community %d is %v, expected its own", index, offer)
	}
}

func TestFormerEntriesAreLimitedToMaxGroups(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0}, []float32{0, 10}, []float32{-10, 0}, []float32{0, -10})
	for id := uint64(2); id <= 4; id++ {
		c.applyOperation(api.Operation{Type: api.EventRetire, Group: id, Successor: 1})
	}
	config := c.Pool.GetConfig()
	config.MaxGroups = 2
	c.Pool = grouping.NewPool(config, c.Pool.ListSeeds())
	entries := slices.SortedFunc(slices.Values(c.Groups[1].FormerEntries), func(left, right *registry.Entry) int { return left.ID.Compare(right.ID) })
	c.runEpoch(nil)
	actual := c.Groups[1].FormerEntries
	require.True(t, len(entries) == 3 && len(actual) == 2 && !slices.Contains(actual, entries[0]), "of %v, %v remain, expected the latest 2", entries, actual)
}

func TestForeignVotersReplaceNoEntryOfIdleClients(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0})
	own, foreign := c.addCommunity(1, 12, nil, 10, 0), c.addCommunity(1, 0, nil, 1, 10)
	c.runRoutedEpochs(40)
	own.clientCount, foreign.clientCount = 0, 12
	c.runRoutedEpochs(60)
	c.expectModelOf(own, 1)
	c.expectModelOf(foreign, 1)
}
