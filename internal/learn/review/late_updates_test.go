package review

import (
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
)

// Updates that were accepted before a split was published name the parent.
func TestChildIsNotMergedBecauseItsLateUpdatesNameTheParent(t *testing.T) {
	g := newGenerator()
	dialect := g.drawCommunity(12, 1)
	r := newTestRound(t, g.drawSamples(60, nil), dialect)
	for _, sample := range dialect {
		sample.Group, sample.Winner = 1, 1
		r.Observe([]Sample{sample}, 0)
	}
	r.testGroup(r.pool.GetSeed(2))
	requireIntents(t, r, grouping.IntentRefit)
}
