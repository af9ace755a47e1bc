package capacity

import (
	"math/rand/v2"
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestBusyNodesDivideOneRateWhateverTheEpochsSize(t *testing.T) {
	const nodeCount, epochCount = 12, 2000
	for _, busyCount := range []uint64{1, 2, 4, nodeCount} {
		for _, updateCount := range []int{2, 8, 100, 1000} {
			random, updates := rand.New(rand.NewPCG(busyCount, 0)), make([]*ledgerpb.Update, updateCount)
			for index := range updates {
				updates[index] = &ledgerpb.Update{}
			}
			shares, meanSum := make([]ingressShare, busyCount), 0.0
			for epoch := range 2 * epochCount {
				for _, update := range updates {
					update.Ingress = random.Uint64N(busyCount)
				}
				for nodeID := range busyCount {
					shares[nodeID].addUpdates(nil, nodeID)
					if shares[nodeID].addUpdates(updates, nodeID); epoch >= epochCount {
						meanSum += max(1.0/nodeCount, shares[nodeID].computeLowerBound()) / epochCount
					}
				}
			}
			require.True(t, 0.8 < meanSum && meanSum < 1.01,
				"%d busy nodes with epochs of %d updates admit %.3f of the rate, expected 0.8 to 1.01", busyCount, updateCount, meanSum)
		}
	}
}
