package quorum

import (
	"errors"
	"math/bits"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/storage/erasure"
	"github.com/acfl/acfl/internal/storage/placement"
)

// A fakeCluster has the voters 0 to voterCount - 1, of which the first reachableCount acknowledge at once.
type fakeCluster struct {
	voterCount, reachableCount int
	omitsSpare                 bool
	// The remaining fields describe the round that succeeded. storageNodeMask has the
	// shard indexes of only those acknowledgments that Write had counted when it returned.
	askedCount      int
	storageNodeMask uint64
}

func (c *fakeCluster) RankNodes(nodes []uint64) placement.Ranking {
	return placement.Ranking{Nodes: nodes, HealthyCount: c.reachableCount, ReachableCount: c.reachableCount}
}
func (*fakeCluster) MarkSlow(uint64)                     {}
func (*fakeCluster) MarkUnhealthy(uint64, time.Duration) {}

type fakeTransfer struct {
	cluster      *fakeCluster
	round        *Round
	acknowledged []uint64
}

func (t *fakeTransfer) SendFragments(nodes []uint64) {
	for _, node := range nodes {
		if int(node) >= t.cluster.reachableCount {
			t.round.ReportOutcome(node, errors.New("unreachable"))
			continue
		}
		t.acknowledged = append(t.acknowledged, node)
		t.round.ReportOutcome(node, nil)
	}
}

func (t *fakeTransfer) Close(isDurable bool) {
	if !isDurable {
		return
	}
	t.cluster.askedCount = len(t.acknowledged)
	for _, node := range t.acknowledged {
		t.cluster.storageNodeMask |= 1 << t.round.GetShardIndex(node)
	}
	for unread := t.round.write.outcomes; len(unread) > 0; {
		t.cluster.storageNodeMask &^= 1 << t.round.GetShardIndex((<-unread).node)
	}
}

func (c *fakeCluster) writeData(t *testing.T, fanout Fanout, maxDataShardCount int) (Result, error) {
	request := Request{DataBytes: 1000, MaxDataShardCount: maxDataShardCount, Fanout: fanout, OmitsSpare: c.omitsSpare}
	for node := range uint64(c.voterCount) {
		request.Voters = append(request.Voters, node)
	}
	request.StartTransfer = func(round *Round) (Transfer, error) { return &fakeTransfer{cluster: c, round: round}, nil }
	return NewWriter(nil, c, func() time.Duration { return time.Hour }).Write(t.Context(), request)
}

// countSurvivingShards returns the fewest shards that remain after the loss of lostCount voters.
// It enumerates the sets of lost voters in a small cluster, and otherwise loses storage nodes only.
func (c *fakeCluster) countSurvivingShards(lostCount int) int {
	count := bits.OnesCount64(c.storageNodeMask)
	if c.voterCount > 14 {
		return count - lostCount
	}
	for lostMask := range uint64(1) << c.voterCount {
		if bits.OnesCount64(lostMask) == lostCount {
			count = min(count, bits.OnesCount64(c.storageNodeMask&^lostMask))
		}
	}
	return count
}

func checkDurability(t *testing.T, c *fakeCluster, fanout Fanout, maxDataShardCount int) {
	result, err := c.writeData(t, fanout, maxDataShardCount)
	if hasMajority := 2*c.reachableCount > c.voterCount; hasMajority != (err == nil) {
		t.Fatalf("cluster %+v, fanout %d: Write returned %v", c, fanout, err)
	} else if !hasMajority {
		return
	}
	lostCount := c.voterCount / 2
	if 4*c.reachableCount <= 3*c.voterCount {
		lostCount = (c.voterCount - 1) / 2
	}
	if 2*bits.OnesCount64(c.storageNodeMask) <= c.voterCount ||
		c.countSurvivingShards(lostCount) < result.DataShardCount || result.DataShardCount > maxDataShardCount {
		t.Fatalf("cluster %+v, fanout %d: %d data shards are not on a majority, or do not survive %d losses",
			c, fanout, result.DataShardCount, lostCount)
	}
}

func TestEveryWriteSurvivesEveryMinorityLoss(t *testing.T) {
	for voterCount := 1; voterCount <= 64; voterCount++ {
		for reachableCount := 1; reachableCount <= voterCount; reachableCount++ {
			for _, fanout := range []Fanout{FanoutMinimal, FanoutRedundant, FanoutAll} {
				for _, maxDataShardCount := range []int{1, 2, erasure.MaxDataShards} {
					for _, omitsSpare := range []bool{false, true} {
						c := &fakeCluster{voterCount: voterCount, reachableCount: reachableCount, omitsSpare: omitsSpare}
						checkDurability(t, c, fanout, maxDataShardCount)
					}
				}
			}
		}
	}
}

func TestEncodingFollowsReachableCount(t *testing.T) {
	type plan struct{ dataShardCount, askedCount, storageNodeCount int }
	for counts, expected := range map[[2]int]plan{
		{3, 2}: {1, 2, 2}, {3, 3}: {1, 3, 2}, {5, 5}: {2, 5, 4}, {6, 4}: {2, 4, 4}, {6, 6}: {2, 5, 5},
		{12, 7}: {2, 7, 7}, {12, 8}: {2, 7, 7}, {12, 9}: {3, 8, 8}, {12, 10}: {3, 9, 9}, {12, 11}: {4, 10, 10}, {12, 12}: {5, 11, 11},
		{24, 24}: {10, 23, 22}, {48, 48}: {16, 43, 40},
	} {
		c := &fakeCluster{voterCount: counts[0], reachableCount: counts[1]}
		result, err := c.writeData(t, FanoutMinimal, erasure.MaxDataShards)
		if actual := (plan{result.DataShardCount, c.askedCount, bits.OnesCount64(c.storageNodeMask)}); err != nil || actual != expected {
			t.Errorf("%d voters, %d reachable: got %+v and error %v, expected %+v", counts[0], counts[1], actual, err, expected)
		}
	}
}
