package review

import (
	"math"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/tensor"
)

func TestFaintRegionIsFoundByItsPrincipalComponent(t *testing.T) {
	g := newGenerator()
	for range 4 {
		requireSplitOfFirst(t, buildTestCohort(g.drawCommunity(160, 0.029), g.drawSamples(500, nil)), 160, 30)
	}
}

// Small, distinct clusters take the leading components and the best neighborhoods.
func TestRegionIsFoundFromTheNeighborhoodsOfOrdinaryClients(t *testing.T) {
	g := newGenerator()
	samples := slices.Concat(g.drawCommunity(100, 0.06), g.drawSamples(100, nil))
	for range 2 * neighborhoodStarts {
		samples = append(samples, g.drawCommunity(startClients, 2)...)
	}
	c := buildTestCohort(samples)
	c.designEffect = 1
	isRegion := func(found candidate) bool {
		return found.ClientCount >= 90 && len(excludeMembers(found.listInside(), c.members[:100])) <= 10
	}
	if supported := findSupported(c); !slices.ContainsFunc(supported, isRegion) {
		t.Errorf("none of %d candidates is the region", len(supported))
	}
}

func TestExhaustiveSearchFindsMoreRareDialects(t *testing.T) {
	const dialectCount, dialectSize = 12, 9
	g := newGenerator()
	var dialects []Sample
	for range dialectCount {
		dialects = append(dialects, g.drawCommunity(dialectSize, 0.11)...)
	}
	c := buildTestCohort(g.drawSamples(1000, nil), dialects)
	countFound := func(required requirement) (count int) {
		candidates := c.searchCandidates(required, minSideClients)
		for dialect := range slices.Chunk(c.members[1000:], dialectSize) {
			if slices.ContainsFunc(candidates, func(found candidate) bool { return isMostlyWithin(found.listInside(), dialect) }) {
				count++
			}
		}
		return count
	}
	if exhaustive, covering := countFound(requirement{isProvisional: true}), countFound(requirement{}); exhaustive < dialectCount*3/4 || covering > exhaustive-3 {
		t.Errorf("a provisional search finds %d of %d dialects, and another %d; expected at least 9, and 3 fewer", exhaustive, dialectCount, covering)
	}
}

func TestManyEqualCommunitiesAreSplit(t *testing.T) {
	g := newGenerator()
	for _, signatureSize := range []int{16, 64} {
		var samples []Sample
		for range 3 {
			samples = append(samples, g.drawCommunity(200, 30)...)
		}
		if len(findSupported(buildTestCohort(g.shuffleSamples(truncateSignatures(samples, signatureSize))))) == 0 {
			t.Errorf("no candidate supports a split at the signature size %d", signatureSize)
		}
	}
}

func truncateSignatures(samples []Sample, signatureSize int) []Sample {
	for index := range samples {
		samples[index].Signature = samples[index].Signature[:signatureSize]
	}
	return samples
}

func TestOverfittedLabelsHaveAHigherChanceGain(t *testing.T) {
	g := newGenerator()
	samples := slices.Concat(g.drawCommunity(50, 0.1), g.drawSamples(50, nil))
	getChanceGain := func(p *partition) float64 { return p.measureEvidence(requirement{}).chanceGain }
	c := buildTestCohort(samples)
	soft, hard := getChanceGain(c.newPartition(listRange(50))), getChanceGain(c.fitHardPartition(listRange(50)))
	short := getChanceGain(buildTestCohort(truncateSignatures(samples, 99)).newPartition(listRange(50)))
	if min(hard, short) < 1.5*soft {
		t.Errorf("the chance gain is %v with hard labels and %v with short signatures; expected about twice %v", hard, short, soft)
	}
}

func TestCutAlongADominantAxisHasAHigherChanceGain(t *testing.T) {
	g := newGenerator()
	axis := g.drawVector(1)
	samples := g.drawSamples(800, nil)
	for index, sample := range samples {
		tensor.Axpy(float32(index)/400, axis, sample.Signature)
	}
	e := buildTestCohort(samples).newPartition(listRange(400)).measureEvidence(requirement{})
	if expected := computeCutGain(minCutShare); e.chanceGain != expected {
		t.Errorf("two halves have the chance gain %v; expected %v, as for a tail", e.chanceGain, expected)
	}
}

func TestWeakerCandidatesDoNotExcludeOneThatTheyCross(t *testing.T) {
	c := buildTestCohort(newGenerator().drawSamples(40, nil))
	dialect, topic := candidate{partition: c.newPartition(listRange(10))}, candidate{partition: c.newPartition(listRange(16)[6:])}
	dialect.leastSeparation, topic.leastSeparation = 6, 4
	if kept := excludeCrossedCandidates([]candidate{topic, dialect}); len(kept) != 1 || kept[0] != dialect {
		t.Errorf("%d candidates remain; expected only the one with the higher gain", len(kept))
	}
}

func TestLateArrivalToleratesMislabeledClientsAndIgnoresASlightDelay(t *testing.T) {
	c := buildTestCohort(newGenerator().drawSamples(400, nil))
	if !c.newPartition(append(listRange(400)[380:], 0, 1)).hasArrivedLate() {
		t.Error("the last 20 clients and 2 early ones have not arrived late")
	}
	if c.newPartition(listRange(400)[100:300]).hasArrivedLate() {
		t.Error("200 clients that missed only the first quarter have arrived late")
	}
}

func TestBoundaryFavorsTheSmallerGroup(t *testing.T) {
	g := newGenerator()
	p := buildTestCohort(g.drawCommunity(20, 1), g.drawSamples(40, nil)).newPartition(listRange(20))
	for priorOdds, expected := range map[float64]float64{0.01: 0.04, 0.5: 1, 100: 25} {
		if actual := math.Exp(p.makeFit(1, priorOdds).Boundary.LogPrior); math.Abs(actual/expected-1) > 1e-9 {
			t.Errorf("the boundary has the odds %v for populations in the ratio %v; expected %v", actual, priorOdds, expected)
		}
	}
}

func TestBoundaryDoesNotMemorizeMislabeledClients(t *testing.T) {
	g := newGenerator()
	samples := slices.Concat(g.drawCommunity(40, 0.15), g.drawSamples(200, nil))
	fit := buildTestCohort(samples).newPartition(listRange(50)).makeFit(1, 1)
	mislabeled := slices.DeleteFunc(samples[40:50], func(sample Sample) bool { return computeMargin(fit, sample.Signature) < 0 })
	if len(mislabeled) > 1 {
		t.Errorf("%d of the 10 mislabeled clients are inside the boundary; expected at most 1", len(mislabeled))
	}
}

func TestClientAtTheCenterHasBoundedWeight(t *testing.T) {
	samples := newGenerator().drawSamples(50, nil)
	samples[0].Signature = buildTestCohort(samples[1:]).center
	if weight := buildTestCohort(samples).weights[0]; weight > 17 {
		t.Errorf("the client has %v times the median weight; expected at most 16", weight)
	}
}

// Most of these fits decay to equal labels. Without the correction for the labels' feedback, the mean separation is 1.05.
func TestCutThroughOneAxisDoesNotConfirmItself(t *testing.T) {
	g, total := newGenerator(), 0.0
	for range 8 {
		axis := g.drawVector(0.01)
		samples := g.drawSamples(300, nil)
		for _, sample := range samples {
			tensor.Axpy(float32(g.NormFloat64()), axis, sample.Signature)
		}
		c := buildTestCohort(samples)
		total += c.fitPartition(c.sortByComponent(0, principalIterations)[:150], true, maxRelabelPasses).measureEvidence(requirement{}).Separation
	}
	if mean := total / 8; mean > 0.7 {
		t.Errorf("the mean separation is %v; expected at most 0.7", mean)
	}
}

func TestSmallCandidateHasFewOfItsParentsClients(t *testing.T) {
	foreignCount := 0
	for _, squaredShift := range []float64{0.045, 0.055, 0.08} {
		g := newGenerator()
		c := buildTestCohort(g.drawCommunity(45, squaredShift), g.drawSamples(600, nil))
		foreignCount += len(excludeMembers(findSupported(c)[0].listInside(), c.members[:45]))
	}
	if foreignCount > 3 {
		t.Errorf("three dialects have %d of their parents' clients; expected at most 3, where broad fits have 6", foreignCount)
	}
}
