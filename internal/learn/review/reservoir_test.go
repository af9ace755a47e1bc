package review

import (
	"math"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/tensor"
)

func TestFullSampleAccumulatesRareDialect(t *testing.T) {
	g, r := newGenerator(), New(1)
	dialect := g.drawCommunity(100, 0.08)
	samples := g.shuffleSamples(dialect, g.drawSamples(12*maxCohortClients, nil))
	for index := range samples {
		samples[index].SquaredDistance = tensor.Dot(samples[index].Signature, samples[index].Signature)
	}
	r.Observe(samples, 0)
	var totalCount, retainedCount float64
	for _, sample := range dialect {
		if totalCount += float64(sample.ExampleCount); r.members[sample.Client] != nil {
			retainedCount += float64(sample.ExampleCount)
		}
	}
	if share := retainedCount / totalCount; share < 0.6 {
		t.Errorf("a sample of a twelfth of the clients has %.2f of the dialect's examples; expected at least 0.6", share)
	}
}

func TestPriorityRisesWithRelativeDistanceAndWithPrecision(t *testing.T) {
	var sample groupSample
	for index := range 100 {
		factor := float32(math.Exp(0.1 - 0.2*float64(index%2)))
		sample.addDistance(10*factor, 100)
		sample.addDistance(2*factor, 1000)
	}
	compute := func(squaredDistance float32, exampleCount uint32) float64 {
		return sample.computePriority(&member{logDistance: computeLogDistance(squaredDistance), meanLogDistance: sample.getDistanceMean(exampleCount).value})
	}
	priorities := []float64{compute(11, 100), compute(2, 1000), compute(15, 100), compute(3, 1000)}
	if !slices.IsSorted(priorities) {
		t.Errorf("the priorities are %v; expected ascending order", priorities)
	}
}

func TestOutliersAreRetainedInProportionToSupport(t *testing.T) {
	const signatureSize, groupCount = 1 << 16, 30
	g, r := newGenerator(), New(1)
	signature := make([]float32, signatureSize)
	r.getSample(1).size = 100
	for index, sample := range g.drawSamples(4000, nil) {
		sample.Signature, sample.Group = signature, uint64(1+index%groupCount)
		r.Observe([]Sample{sample}, 0)
	}
	if large, small := len(r.getSample(1).members), len(r.getSample(2).members); large != r.getCohortLimit() || small < r.getLatestLimit() || small >= large {
		t.Errorf("the large group has %d members and a small one %d; expected %d, and fewer but at least %d", large, small, r.getCohortLimit(), r.getLatestLimit())
	}
}

func TestLargeGroupStaysIncompleteWhileOnlyASmallOneReports(t *testing.T) {
	r, samples := New(1), truncateSignatures(newGenerator().drawSamples(maxCohortClients+500, nil), 8)
	samples[0].Group = 2
	r.Observe(slices.Concat(samples, slices.Repeat(samples[:1], 500)), 0)
	if large, small := r.isComplete(r.getSample(1)), r.isComplete(r.getSample(2)); large || !small {
		t.Errorf("the large sample is complete: %t, and the small one: %t; expected only the small one", large, small)
	}
}

func TestReviewRecordsSupportsForEviction(t *testing.T) {
	if support := newTestRound(t, newGenerator().drawSamples(20, nil)).getSample(1).size; support != 20 {
		t.Errorf("the sample has the support %v; expected 20", support)
	}
}

func TestOutliersDoNotMoveTheCentroidOfASplitParent(t *testing.T) {
	g := newGenerator()
	r := newTestRound(t, slices.Concat(g.drawCommunity(300, 1), g.drawSamples(maxCohortClients/latestDivisor, nil), g.drawCommunity(20, 1)))
	r.evictionRate = 1
	found := r.searchSample(r.getSample(1), 100)[0]
	if centroid := r.makeSplit(r.pool.GetSeed(1), found, 0.01, nil).Estimate.Centroid; tensor.Dot(centroid, centroid) > 0.01 {
		t.Errorf("the parent's centroid has the squared error %v; expected at most 0.01", tensor.Dot(centroid, centroid))
	}
}
