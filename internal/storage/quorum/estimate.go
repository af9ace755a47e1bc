package quorum

import (
	"github.com/acfl/acfl/internal/storage/erasure"
	"github.com/acfl/acfl/internal/storage/placement"
)

// EstimateCode returns the code of a write with FanoutMinimal while reachableCount voters are healthy, and the others down.
func EstimateCode(voterCount, reachableCount int, omitsSpare bool) (dataShardCount, storageNodeCount int) {
	w, rule := write{request: Request{OmitsSpare: omitsSpare}}, newRule(voterCount, reachableCount, false)
	ranking := placement.Ranking{HealthyCount: reachableCount, ReachableCount: reachableCount}
	dataShardCount = w.chooseDataShardCount(rule, ranking, erasure.MaxDataShards)
	askedCount := rule.countStorageNodes(dataShardCount) + max(countMarginNodes(voterCount), reachableCount/nodesPerSurplusRequest)
	return dataShardCount, min(askedCount, reachableCount)
}
