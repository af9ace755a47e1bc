package review

import (
	"math"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// copySamples gives the data of each sample to clientCount clients, whose signatures differ by rounding.
func (g *generator) copySamples(samples []Sample, clientCount int) (copies []Sample) {
	for _, sample := range samples {
		for _, other := range g.drawSamples(clientCount, nil) {
			duplicate := sample
			duplicate.Client, duplicate.Signature = other.Client, g.drawVector(1e-8)
			tensor.Axpy(1, sample.Signature, duplicate.Signature)
			copies = append(copies, duplicate)
		}
	}
	return copies
}

func TestScoreDoesNotDependOnLabelsOfCopies(t *testing.T) {
	g := newGenerator()
	c := buildTestCohort(g.copySamples(g.drawSamples(12, nil), 3))
	expected := c.newPartition([]int{3, 4, 5}).scores[0]
	for _, copies := range [][]int{{1}, {0, 1, 2}} {
		if score := c.newPartition(slices.Concat(copies, []int{3, 4, 5})).scores[0]; math.Abs(score-expected) > 1e-3 {
			t.Errorf("with the clients %v inside, client 0 has the score %v; expected %v", copies, score, expected)
		}
	}
}

func TestCopiesDoNotSplitCommunity(t *testing.T) {
	g := newGenerator()
	for _, clientCount := range []int{2, 3} {
		for _, dataSetCount := range []int{12, 30, 100} {
			samples := g.shuffleSamples(g.copySamples(g.drawSamples(dataSetCount, nil), clientCount))
			if supported := findSupported(buildTestCohort(samples)); len(supported) > 0 {
				t.Errorf("%d data sets of %d clients each support a split with %+v", dataSetCount, clientCount, supported[0].evidence)
			}
		}
	}
}

func TestFourCopiesDoNotSplitCommunity(t *testing.T) {
	g := newGenerator()
	supported := findSupported(buildTestCohort(g.shuffleSamples(g.copySamples(g.drawSamples(30, nil), 4))))
	require.True(xfail.Mark(t), len(supported) == 0, "%d candidates support a split; expected none", len(supported))
}

func TestSearchFindsDialectAmongCopies(t *testing.T) {
	g := newGenerator()
	requireSplitOfFirst(t, buildTestCohort(g.copySamples(g.drawCommunity(12, 0.3), 2), g.copySamples(g.drawSamples(30, nil), 2)), 24, 0)
}

func TestSearchFindsCommunityOfIdenticalClients(t *testing.T) {
	g := newGenerator()
	requireSplitOfFirst(t, buildTestCohort(g.copySamples(g.drawSamples(1, nil), 10), g.drawSamples(40, nil)), 10, 0)
}
