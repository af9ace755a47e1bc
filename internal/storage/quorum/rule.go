package quorum

import (
	"fmt"
	"slices"

	"github.com/acfl/acfl/internal/storage/erasure"
)

// A cluster is degraded while at least 1/degradedDivisor of its voters are unreachable.
const degradedDivisor = 4

// A rule says how many storage nodes make an encoding durable.
//
// The ledger survives the loss of any minority of the voters, so data must too: with k data shards, k + minority
// voters each sync a different one. An even number of voters has a majority that exceeds the minority by 2, and then
// one more storage node is required, as a margin for a disk that is damaged undetected. A degraded cluster waives that margin,
// because it would otherwise store whole copies, and so the most bytes, when it has the fewest nodes.
// It does not before a change of the voters, which uses up the margin.
type rule struct {
	majority int
	// toleratedLossCount storage nodes can be lost, and k shards remain.
	toleratedLossCount int
	isDegraded         bool
}

func newRule(voterCount, reachableCount int, requiresMargin bool) rule {
	majority, isDegraded := voterCount/2+1, degradedDivisor*(voterCount-reachableCount) >= voterCount
	if isDegraded && !requiresMargin {
		return rule{majority, voterCount - majority, true}
	}
	return rule{majority, majority - 1, isDegraded}
}

// CanWaiveMargin reports whether a write to voterCount voters can succeed with fewer holders than CountNodesForChange.
func CanWaiveMargin(voterCount int) bool {
	return CountRequiredNodes(voterCount, voterCount/2) < CountNodesForChange(voterCount, voterCount/2)
}

// countStorageNodes returns the number of voters that must each sync a different shard.
func (r rule) countStorageNodes(dataShardCount int) int {
	return max(r.majority, dataShardCount+r.toleratedLossCount)
}

// countMarginNodes returns the number of further voters that are asked, but not waited for. An odd
// number of voters has no spare one to wait for, and would otherwise have no margin even while all are healthy.
func countMarginNodes(voterCount int) int { return voterCount % 2 }

// CountRequiredNodes returns the number of voters that hold a shard of any acknowledged write, which survives the loss of any minority.
func CountRequiredNodes(voterCount, dataShardCount int) int {
	return newRule(voterCount, voterCount/2+1, false).countStorageNodes(dataShardCount)
}

// CountSufficientNodes is CountRequiredNodes once the write has its deferred margin.
func CountSufficientNodes(voterCount, dataShardCount int) int {
	count := CountRequiredNodes(voterCount, dataShardCount)
	if count < voterCount {
		count += countMarginNodes(voterCount)
	}
	return count
}

// CountNodesForChange returns the number of holders with which the data survives the loss of half the voters, rounded down,
// and so that of any minority after one change of the voters.
func CountNodesForChange(voterCount, dataShardCount int) int { return dataShardCount + voterCount/2 }

// HasDeferredMargin reports whether a write to voterCount voters can succeed before Layout.TargetNodeCount of them have synced.
func HasDeferredMargin(voterCount int) bool {
	return voterCount > 1 && countMarginNodes(voterCount) > 0
}

// NewLayout returns the layout of an encoding with dataShardCount data shards while all of sortedVoters are reachable.
func NewLayout(sortedVoters []uint64, dataShardCount int) Layout {
	return newRule(len(sortedVoters), len(sortedVoters), false).newLayout(sortedVoters, dataShardCount)
}

func (r rule) newLayout(sortedVoters []uint64, dataShardCount int) Layout {
	return Layout{
		Voters:          sortedVoters,
		TargetNodeCount: min(r.countStorageNodes(dataShardCount)+countMarginNodes(len(sortedVoters)), len(sortedVoters)),
	}
}

// countDataShards returns the most data shards that storageNodeCount nodes make durable, and at least 1.
func (r rule) countDataShards(storageNodeCount int) int {
	return max(r.majority, storageNodeCount) - r.toleratedLossCount
}

// sortVoters returns a sorted copy of voters, which must be distinct for their acknowledgments to be counted.
func sortVoters(voters []uint64) ([]uint64, error) {
	sorted := slices.Clone(voters)
	slices.Sort(sorted)
	if len(voters) == 0 || len(voters) > erasure.MaxShards || len(slices.Compact(sorted)) != len(voters) {
		return nil, fmt.Errorf("voter list %v must have 1 to %d distinct nodes", voters, erasure.MaxShards)
	}
	return sorted, nil
}
