package review

import (
	"fmt"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

func TestRefitWithOneLargeSignatureMovesNoClient(t *testing.T) {
	for _, factor := range []float32{10, 300, 65536, -65536, 1e8, 1e15} {
		for faultyIndex := range 2 {
			t.Run(fmt.Sprint(factor, " in group ", faultyIndex+1), func(t *testing.T) {
				g := newGenerator()
				communities := [][]Sample{g.drawCommunity(20, 2), g.drawCommunity(16, 2)}
				tensor.Scale(factor, communities[faultyIndex][0].Signature)
				r := newTestRound(t, communities...)
				r.testGroup(r.pool.GetSeed(2))
				requireIntents(t, r, grouping.IntentRefit)
				pool := r.applyIntents(t).pool
				for index, samples := range communities {
					if slices.ContainsFunc(samples[1:], func(sample Sample) bool { return pool.Compete(sample.Signature).Group != uint64(index+1) }) {
						t.Errorf("a client of group %d goes to the other group", index+1)
					}
				}
			})
		}
	}
}
