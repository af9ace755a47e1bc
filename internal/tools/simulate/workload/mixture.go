package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/acfl/acfl/internal/tools/simulate/model"
)

// Mixture describes a generated workload. Divergences are in nats a token, and shares are of all clients.
type Mixture struct {
	Traffic
	ClientCount int
	// CommunityCount includes the dialects, which are small communities close to the three largest.
	CommunityCount, DialectCount int
	// MinCommunitySize is the size of a dialect, and the floor of the other, Zipf-distributed sizes.
	MinCommunitySize int
	VocabularySize   int
	// CommunityDivergence is from the public language; DialectDivergence is from the dialect's parent.
	CommunityDivergence, DialectDivergence float64
	Shape                                  Shape
	// MedianTokenCount and TokenCountSpread are the parameters of the log-normal training data size.
	MedianTokenCount int
	TokenCountSpread float64
	// QuirkShare is the share of a client's tokens that come from its personal vocabulary.
	QuirkShare float64
	// A community has TopicCount topics, which its dialects share. A client takes TopicShare of its tokens from ClientTopicCount of them.
	TopicCount, ClientTopicCount int
	TopicShare                   float64
	// DriftShare is the share of clients that move to another community.
	DriftShare, FaultyShare float64
}

// DefaultMixture returns 30 communities, 8 of them dialects, over three days.
func DefaultMixture() Mixture {
	return Mixture{
		Traffic: Traffic{
			CheckInCount: 60_000, DurationHours: 72, StaleShare: 0.25, MaxStaleHours: 6, DropOutShare: 0.08,
			NightHours: hoursPerDay, TimeZoneCount: 11, SlowCommunityCount: 3, LateCommunityCount: 2,
		},
		ClientCount: 6000, CommunityCount: 30, DialectCount: 8, MinCommunitySize: 30, VocabularySize: 512,
		CommunityDivergence: 0.4, DialectDivergence: 0.2, Shape: ShapeDense,
		MedianTokenCount: 600, TokenCountSpread: 0.7, QuirkShare: 0.02, ClientTopicCount: 3, TopicShare: 0.2,
	}
}

// ResizeMixture returns the default mixture with communityCount communities, in the same proportions.
func ResizeMixture(communityCount int) Mixture {
	m := DefaultMixture()
	for _, count := range []*int{&m.DialectCount, &m.SlowCommunityCount, &m.LateCommunityCount} {
		*count = *count * communityCount / m.CommunityCount
	}
	if clientCount := communityCount * minMeanCommunitySize; clientCount > m.ClientCount {
		m.ClientCount, m.CheckInCount = clientCount, m.CheckInCount/m.ClientCount*clientCount
	}
	m.CommunityCount = communityCount
	return m
}

const (
	minMeanCommunitySize = 75
	dialectParentCount   = 3
	publicTokenCount     = 100_000
	testTokenCount       = 200
	// Training data sizes are limited to this factor on either side of the median.
	maxSizeFactor = 8
)

// Validate returns an error that names the first value out of range.
func (m Mixture) Validate() error {
	if !slices.Contains(Shapes, m.Shape) {
		return fmt.Errorf("shape is %q, expected one of %q", m.Shape, Shapes)
	}
	return cmp.Or(
		checkRange("the community count", m.CommunityCount, 1, 1000),
		checkRange("the dialect count", m.DialectCount, 0, m.CommunityCount-1),
		checkRange("the smallest community size", m.MinCommunitySize, 1, 100_000),
		checkRange("the client count", m.ClientCount, m.CommunityCount*m.MinCommunitySize, 2_000_000),
		checkRange("the vocabulary size", m.VocabularySize, 16, model.MaxVocabularySize),
		checkRange("the community divergence", m.CommunityDivergence, 0, 2),
		checkRange("the dialect divergence", m.DialectDivergence, 0, 2),
		checkRange("the median token count", m.MedianTokenCount, 2*maxSizeFactor, 100_000),
		checkRange("the token count spread", m.TokenCountSpread, 0, 5),
		checkRange("the quirk share", m.QuirkShare, 0, 1),
		checkRange("the topic count", m.TopicCount, 0, 10_000),
		checkRange("the number of topics of a client", m.ClientTopicCount, 1, 100),
		checkRange("the topic share", m.TopicShare, 0, 1),
		checkRange("the drift share", m.DriftShare, 0, 1),
		checkRange("the faulty share", m.FaultyShare, 0, 1),
		m.validateTraffic(m.CommunityCount),
	)
}

// Generate returns the workload that a mixture and a seed determine.
func Generate(m Mixture, seed uint64) (*Workload, error) {
	if err := m.Validate(); err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(seed, streamClients))
	architecture := model.NewNextToken(m.VocabularySize)
	public := newLanguage(m.VocabularySize, random)
	publicText := public.newSampler().sampleText(publicTokenCount, author{}, random)
	w := newTextWorkload("generated", architecture, architecture.NewDataset(publicText), seed)
	activities := m.assignActivities(m.CommunityCount, random)
	memberships, phasesByCommunity := m.createClients(w, activities, random)
	var parents []*language
	topics := make([][][]uint16, m.CommunityCount)
	regularCount := m.CommunityCount - m.DialectCount
	for community, phases := range phasesByCommunity {
		name := fmt.Sprintf("community-%02d", community)
		source, divergence := public, m.CommunityDivergence
		if community >= regularCount {
			parent := (community - regularCount) % len(parents)
			name, source, divergence = fmt.Sprintf("dialect-%02d-of-%02d", community, parent), parents[parent], m.DialectDivergence
			topics[community] = topics[parent]
		}
		derived := source.deriveLanguage(m.Shape, divergence, random)
		if community < min(dialectParentCount, regularCount) {
			parents = append(parents, derived)
		}
		sampler := derived.newSampler()
		if community < regularCount {
			topics[community] = m.sampleTopics(sampler, random)
		}
		for _, phase := range phases {
			train, test := m.sampleClientText(sampler, m.sampleAuthor(topics[community], random), random)
			if activities[community] == activityDeparting {
				test = nil // A community that has left is served no model, so it is not scored.
			}
			phase.Community, phase.Train, phase.Test = name, architecture.NewDataset(train), architecture.NewDataset(test)
		}
	}
	w.Trace = m.generateTrace(memberships, activities, seed)
	return w, nil
}

// computeCommunitySizes divides the clients above the floors among the regular communities by Zipf's law.
func (m Mixture) computeCommunitySizes() []int {
	sizes := slices.Repeat([]int{m.MinCommunitySize}, m.CommunityCount)
	remainingCount, remainingWeight := m.ClientCount-m.MinCommunitySize*m.CommunityCount, 0.0
	regularCount := m.CommunityCount - m.DialectCount
	for rank := range regularCount {
		remainingWeight += 1 / float64(rank+1)
	}
	for rank := range regularCount {
		weight := 1 / float64(rank+1)
		count := int(math.Round(float64(remainingCount) * weight / remainingWeight))
		sizes[rank], remainingCount, remainingWeight = sizes[rank]+count, remainingCount-count, remainingWeight-weight
	}
	return sizes
}

// createClients sets w.Clients, with empty phases. It returns each client's first community,
// and the phases that each community's language must fill.
func (m Mixture) createClients(w *Workload, activities []activity, random *rand.Rand) (memberships []int, phases [][]*Phase) {
	for community, size := range m.computeCommunitySizes() {
		memberships = append(memberships, slices.Repeat([]int{community}, size)...)
	}
	random.Shuffle(len(memberships), func(i, j int) { memberships[i], memberships[j] = memberships[j], memberships[i] })
	w.Clients, phases = make([]Client, len(memberships)), make([][]*Phase, m.CommunityCount)
	for index, community := range memberships {
		client := Client{ID: fmt.Sprintf("c%d", index), Phases: make([]Phase, 1, 2)}
		if random.Float64() < m.FaultyShare {
			client.Behavior = faults[random.IntN(len(faults))]
		}
		phases[community] = append(phases[community], &client.Phases[0])
		// Drift stays among regular communities, so that it does not blur when the others are active.
		destination := memberships[random.IntN(len(memberships))]
		if random.Float64() < m.DriftShare && destination != community &&
			activities[community] == activityRegular && activities[destination] == activityRegular {
			client.Phases = append(client.Phases, Phase{StartSeconds: (0.25 + 0.5*random.Float64()) * m.DurationHours * secondsPerHour})
			phases[destination] = append(phases[destination], &client.Phases[1])
		}
		w.Clients[index] = client
	}
	return memberships, phases
}

func (m Mixture) sampleClientText(s sampler, a author, random *rand.Rand) (train, test []uint16) {
	sizeFactor := min(max(math.Exp(m.TokenCountSpread*random.NormFloat64()), 1.0/maxSizeFactor), maxSizeFactor)
	return s.sampleText(int(sizeFactor*float64(m.MedianTokenCount)), a, random), s.sampleText(testTokenCount, a, random)
}
