package workload

import (
	"math"
	"math/rand/v2"

	"gonum.org/v1/gonum/floats"
)

const (
	quirkTokenCount = 12
	// A topic is a text of topicTokenCount tokens, from which its clients copy phrases of phraseTokenCount tokens.
	topicTokenCount  = 200
	phraseTokenCount = 4
)

// author is the lasting difference between a client's text and its community's language. The zero value has none.
type author struct {
	quirks []uint16
	topics [][]uint16
	// cumulativeTopicWeights has one element for each of topics.
	cumulativeTopicWeights []float64
	quirkShare, topicShare float64
}

// sampleTopics returns the topics of a community with the language s, most popular first.
func (m Mixture) sampleTopics(s sampler, random *rand.Rand) [][]uint16 {
	topics := make([][]uint16, m.TopicCount)
	for index := range topics {
		topics[index] = s.sampleText(topicTokenCount, author{}, random)
	}
	return topics
}

// sampleAuthor chooses among topics by Zipf's law, and weights the chosen ones by a flat Dirichlet distribution.
func (m Mixture) sampleAuthor(topics [][]uint16, random *rand.Rand) author {
	a := author{quirks: make([]uint16, quirkTokenCount), quirkShare: m.QuirkShare}
	for index := range a.quirks {
		a.quirks[index] = uint16(random.IntN(m.VocabularySize))
	}
	if len(topics) == 0 {
		return a
	}
	a.topicShare = m.TopicShare
	for range m.ClientTopicCount {
		rank := int(math.Pow(float64(len(topics)+1), random.Float64()))
		a.topics = append(a.topics, topics[min(rank, len(topics))-1])
		a.cumulativeTopicWeights = append(a.cumulativeTopicWeights, random.ExpFloat64())
	}
	floats.CumSum(a.cumulativeTopicWeights, a.cumulativeTopicWeights)
	return a
}

func (a author) samplePhrase(random *rand.Rand) []uint16 {
	topic := a.topics[sampleIndex(a.cumulativeTopicWeights, random)]
	return topic[random.IntN(len(topic)-phraseTokenCount+1):][:phraseTokenCount]
}
