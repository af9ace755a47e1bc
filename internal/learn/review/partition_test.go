package review

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"gonum.org/v1/gonum/mat"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

const testSignatureSize = 1024

// generator makes samples of distinct clients in group 1.
type generator struct {
	*rand.Rand
	clientCount int
}

func newGenerator() *generator { return &generator{Rand: rand.New(rand.NewPCG(3, 4))} }

func (g *generator) drawVector(squaredNorm float64) []float32 {
	return tensor.DrawNormal(g.Rand, testSignatureSize, math.Sqrt(squaredNorm/testSignatureSize))
}

// drawSamples adds each client's offset, if getOffset is set, to noise of median squared norm 1.
func (g *generator) drawSamples(count int, getOffset func() []float32) []Sample {
	samples := make([]Sample, count)
	for index := range samples {
		g.clientCount++
		exampleCount := 1 + uint32(500*math.Exp(0.6*g.NormFloat64()))
		samples[index] = Sample{Signature: g.drawVector(500 / float64(exampleCount)), Update: grouping.Update{
			Client:  grouping.ClientKey{byte(g.clientCount), byte(g.clientCount >> 8), byte(g.clientCount >> 16)},
			Outcome: grouping.Outcome{Group: 1, Winner: 1, SquaredDistance: 500 / float32(exampleCount)}, Balance: grouping.BalanceOne, ExampleCount: exampleCount,
		}}
		if getOffset != nil {
			tensor.Axpy(1, getOffset(), samples[index].Signature)
		}
	}
	return samples
}

func (g *generator) drawCommunity(count int, squaredShift float64) []Sample {
	shift := g.drawVector(squaredShift)
	return g.drawSamples(count, func() []float32 { return shift })
}

// drawTail returns clients whose offsets are exponentially distributed multiples of direction, with the mean 1/4.
func (g *generator) drawTail(count int, direction []float32) []Sample {
	return g.drawSamples(count, func() []float32 {
		offset := slices.Clone(direction)
		tensor.Scale(float32(g.ExpFloat64()/4), offset)
		return offset
	})
}

// drawTopics returns clients in random order, of whom every four share a topic.
func (g *generator) drawTopics(topicCount int) (samples []Sample) {
	for range topicCount {
		samples = append(samples, g.drawCommunity(4, 0.5)...)
	}
	return g.shuffleSamples(samples)
}

func (g *generator) shuffleSamples(lists ...[]Sample) []Sample {
	samples := slices.Concat(lists...)
	g.Shuffle(len(samples), func(i, j int) { samples[i], samples[j] = samples[j], samples[i] })
	return samples
}

// buildTestCohort lets the clients arrive in the given order.
func buildTestCohort(samples ...[]Sample) *cohort {
	r := New(1)
	for index, sample := range slices.Concat(samples...) {
		r.Observe([]Sample{sample}, float64(index+1))
	}
	return newCohort(r.getSample(1).members)
}

// findSupported returns the candidates of a search that would cause a split.
func findSupported(c *cohort) []candidate {
	config := grouping.DefaultConfig()
	return c.searchCandidates(getSplitRequirement(config), config.MinGroupClients)
}

// requireSplitOfFirst fails unless the best candidate has at most maxErrorCount clients more or fewer than the first count.
func requireSplitOfFirst(t *testing.T, c *cohort, count, maxErrorCount int) {
	t.Helper()
	supported := findSupported(c)
	if len(supported) == 0 {
		t.Fatal("no candidate supports a split")
	}
	inside := supported[0].listInside()
	errorCount := len(excludeMembers(inside, c.members[:count])) + len(excludeMembers(c.members[:count], inside))
	if errorCount = min(errorCount, len(c.members)-errorCount); errorCount > maxErrorCount {
		t.Errorf("the candidate with %+v mislabels %d clients; expected at most %d", supported[0].evidence, errorCount, maxErrorCount)
	}
}

func TestScoresEqualExplicitLeaveOneOut(t *testing.T) {
	g := newGenerator()
	c := buildTestCohort(g.drawCommunity(12, 0.3), g.drawSamples(41, nil))
	p := c.newPartition(listRange(12))
	getKernel := func(row, column int) float64 {
		return float64(tensor.Dot(c.units[row], c.units[column])) + interceptVariance*c.interceptBasis[row]*c.interceptBasis[column]
	}
	for heldOut := range c.members {
		others := slices.Delete(listRange(len(c.members)), heldOut, heldOut+1)
		system, targets, products := mat.NewDense(len(others), len(others), nil), mat.NewVecDense(len(others), nil), mat.NewVecDense(len(others), nil)
		for row, index := range others {
			for column, other := range others {
				system.Set(row, column, getKernel(index, other))
			}
			system.Set(row, row, system.At(row, row)+ridge)
			if p.labels[index] == 1 {
				targets.SetVec(row, 1/c.radii[index])
			}
			products.SetVec(row, getKernel(heldOut, index))
		}
		var coefficients mat.VecDense
		require.NoError(t, coefficients.SolveVec(system, targets))
		if expected := c.radii[heldOut] * mat.Dot(products, &coefficients); math.Abs(p.scores[heldOut]-expected) > 1e-3 {
			t.Errorf("client %d has the score %v; expected %v", heldOut, p.scores[heldOut], expected)
		}
	}
}

func TestSearchFindsSmallDialect(t *testing.T) {
	g := newGenerator()
	requireSplitOfFirst(t, buildTestCohort(g.drawCommunity(20, 0.12), g.drawSamples(600, nil)), 20, 3)
}

func TestDiscriminantClassifiesLaterClients(t *testing.T) {
	g := newGenerator()
	origin := g.drawVector(9)
	center := slices.Clone(origin)
	tensor.Axpy(1, g.drawVector(0.1), center)
	dialect, parent := g.drawSamples(240, func() []float32 { return center }), g.drawSamples(600, func() []float32 { return origin })
	fit := buildTestCohort(dialect[:40], parent[:400]).fitPartition(listRange(40), false, maxRelabelPasses).makeFit(1, 0.1)
	for _, side := range []struct {
		samples  []Sample
		isInside bool
	}{{dialect[40:], true}, {parent[400:], false}} {
		errorCount := 0
		for _, sample := range side.samples {
			product := float64(tensor.Dot(sample.Signature, fit.Discriminant))
			logOdds := (product-fit.Boundary.Offset)/float64(tensor.SquaredDistance(sample.Signature, origin)) + fit.Boundary.LogPrior
			if (logOdds > 0) != side.isInside {
				errorCount++
			}
		}
		if errorCount > 4 {
			t.Errorf("%d of 200 clients with isInside %t are misclassified; expected at most 4", errorCount, side.isInside)
		}
	}
}

func TestVariationWithinCommunitySupportsNoSplit(t *testing.T) {
	g := newGenerator()
	directions := make([][]float32, 150)
	for index := range directions {
		directions[index] = g.drawVector(1)
	}
	combine := func(count int, getWeight func() float64, directionCount int) []float32 {
		offset := make([]float32, testSignatureSize)
		for _, index := range g.Perm(directionCount)[:count] {
			tensor.Axpy(float32(getWeight()), directions[index], offset)
		}
		return offset
	}
	for name, getOffset := range map[string]func() []float32{
		"noise":            nil,
		"a long axis":      func() []float32 { return combine(1, g.NormFloat64, 1) },
		"a skewed axis":    func() []float32 { return combine(1, func() float64 { return g.ExpFloat64() / 2 }, 1) },
		"personal offsets": func() []float32 { return combine(8, func() float64 { return 0.28 }, 150) },
	} {
		if supported := findSupported(buildTestCohort(g.drawSamples(700, getOffset))); len(supported) > 0 {
			t.Errorf("%s supports a split with %+v", name, supported[0].evidence)
		}
	}
}

// As in acfl bench, each client has three noise components, and a quarter of the clients share one with another.
func TestChainsOfSimilarPairsSupportNoSplit(t *testing.T) {
	const signatureSize, clientCount, componentCount = 4096, 500, 14_000
	g := newGenerator()
	noise := tensor.DrawNormal(g.Rand, componentCount+signatureSize, 1/math.Sqrt(3*signatureSize))
	for range 4 {
		samples := g.drawSamples(clientCount, nil)
		for index := range samples {
			samples[index].Signature, samples[index].ExampleCount = make([]float32, signatureSize), 100
			for range 3 {
				tensor.Axpy(1, noise[g.IntN(componentCount):][:signatureSize], samples[index].Signature)
			}
		}
		if supported := findSupported(buildTestCohort(samples)); len(supported) > 0 {
			t.Errorf("%d candidates support a split, the first with %+v; expected none", len(supported), supported[0].evidence)
		}
	}
}

func TestLateArrivalDistinguishesCommunityFromTopic(t *testing.T) {
	g := newGenerator()
	topical, cluster := g.drawTopics(150), g.drawCommunity(14, 0.2)
	if supported := findSupported(buildTestCohort(g.shuffleSamples(topical, cluster))); len(supported) > 0 {
		t.Errorf("clients that arrived among the topics support a split with %+v", supported[0].evidence)
	}
	supported := findSupported(buildTestCohort(topical[:540], g.shuffleSamples(topical[540:], cluster)))
	if len(supported) == 0 || supported[0].ClientCount != len(cluster) {
		t.Errorf("%d candidates support a split; expected one with the %d late clients", len(supported), len(cluster))
	}
}

func TestLateCommunityIsFoundAmongTighterTopics(t *testing.T) {
	g := newGenerator()
	var topical []Sample
	for range 100 {
		topical = append(topical, g.drawCommunity(7, 2)...)
	}
	topical, late := g.shuffleSamples(topical), g.drawCommunity(14, 0.3)
	supported := findSupported(buildTestCohort(topical[:680], g.shuffleSamples(topical[680:], late)))
	if !slices.ContainsFunc(supported, func(c candidate) bool { return c.ClientCount == len(late) }) {
		t.Errorf("none of %d candidates consists of the %d late clients", len(supported), len(late))
	}
}

func TestProvisionalLossGainOfATailIsBelowTheCost(t *testing.T) {
	g := newGenerator()
	topic := g.drawVector(2)
	samples := slices.Concat(g.drawTail(200, topic), g.drawSamples(800, nil))
	getProjection := func(index int) float64 { return float64(tensor.Dot(samples[index].Signature, topic)) }
	c := buildTestCohort(samples)
	e := c.newPartition(selectLargest(len(samples), 60, getProjection)).measureEvidence(getProvisionalRequirement(grouping.DefaultConfig(), 0))
	if e.PredictedLossGain <= 0 || e.LossGainBound > 0 {
		t.Errorf("the evidence is %+v; expected a predicted loss gain, and a bound of 0", e)
	}
}

func TestSparseFeatureWithLittleShiftIsNotWorthItsCost(t *testing.T) {
	const signatureSize, featureClientCount, squaredShift = 4096, 200, 0.012
	g := newGenerator()
	samples := g.drawSamples(500, nil)
	for index := range samples {
		if samples[index].Signature = tensor.DrawNormal(g.Rand, signatureSize, 1/math.Sqrt(signatureSize)); index < featureClientCount {
			samples[index].Signature[0] += float32(math.Sqrt(squaredShift))
		}
	}
	e := buildTestCohort(samples).newPartition(listRange(featureClientCount)).measureEvidence(getSplitRequirement(grouping.DefaultConfig()))
	if e.Separation < 4 || e.meetsRequirement() {
		t.Errorf("the evidence is %+v; expected a separation of at least 4, and a loss gain below the cost", e)
	}
}

// Each client has three of 200 topics, and the extremes of the popular ones are more alike than the dialect's clients.
func TestSearchFindsDialectAmongTighterTopics(t *testing.T) {
	g := newGenerator()
	topics := make([][]float32, 200)
	for index := range topics {
		topics[index] = g.drawVector(0.1)
	}
	samples := slices.Concat(g.drawCommunity(14, 0.2), g.drawSamples(1000, nil))
	for _, sample := range samples {
		for range 3 {
			tensor.Axpy(float32(g.ExpFloat64()), topics[int(math.Pow(200, g.Float64()))], sample.Signature)
		}
	}
	isDialect := func(c candidate) bool {
		return !slices.ContainsFunc(c.listInside(), func(m *member) bool { return m.client[0] > 14 || m.client[1] > 0 })
	}
	if supported := findSupported(buildTestCohort(g.shuffleSamples(samples))); !slices.ContainsFunc(supported, isDialect) {
		t.Errorf("none of %d candidates is the dialect", len(supported))
	}
}

// Each of 200 features changes at its own position along the chain, so adjacent clients hardly differ.
func TestDialectChainIsCutNearItsMiddle(t *testing.T) {
	g := newGenerator()
	var samples []Sample
	offset := make([]float32, testSignatureSize)
	for range 200 {
		tensor.Axpy(1, g.drawVector(0.3/200), offset)
		samples = append(samples, g.drawSamples(4, func() []float32 { return offset })...)
	}
	requireSplitOfFirst(t, buildTestCohort(samples), len(samples)/2, len(samples)/4)
}

func TestLargeDistinctCommunityIsFound(t *testing.T) {
	g := newGenerator()
	requireSplitOfFirst(t, buildTestCohort(g.drawCommunity(900, 2), g.drawCommunity(1100, 2)), 900, 0)
}

func TestRegionIsSplitOffWithItsMostDistinctPart(t *testing.T) {
	g := newGenerator()
	region := g.drawCommunity(150, 0.04)
	core := g.drawVector(0.06)
	for _, sample := range region[:40] {
		tensor.Axpy(1, core, sample.Signature)
	}
	requireSplitOfFirst(t, buildTestCohort(region, g.drawSamples(600, nil)), len(region), 50)
}

func TestNoiseOfShortSignaturesSupportsNoSplit(t *testing.T) {
	samples := newGenerator().drawSamples(1000, nil)
	for index := range samples {
		samples[index].Signature = samples[index].Signature[:256]
	}
	if supported := findSupported(buildTestCohort(samples)); len(supported) > 0 {
		t.Errorf("noise supports a split with %+v", supported[0].evidence)
	}
}
