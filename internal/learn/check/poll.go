package check

import (
	"math"
	"slices"

	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// marginErrors is the number of standard errors by which a model must be better or worse.
	marginErrors = 2
	// maxFalseProbability bounds the probability that false reports alone decide. Five unanimous reports meet it.
	maxFalseProbability = 4e-4
	// A decision needs the reports of one in clientsPerReport of the group's clients, within these limits.
	minClientCount, maxClientCount, clientsPerReport = 5, 24, 200
	// divergedLossShare is the rise of the loss, relative to the served model's, from which a model has diverged.
	divergedLossShare = 0.05
	// vetoShare is a minority that false reports rarely exceed.
	vetoShare = 0.3
	// maxVoteCount ends a trial that has fewer than maxClientCount untied votes.
	maxVoteCount = 8 * maxClientCount
)

// Population describes the clients of a group.
type Population struct {
	EstimatedCount float64
	// RecentClients are the clients of the group's latest updates. They are all its clients, unless IsTruncated.
	RecentClients []uint64
	IsTruncated   bool
}

// poll holds the votes of a trial or a measurement that count so far, and their estimate for each model.
type poll struct {
	votes     []*Vote
	estimates []Estimate
	// untiedCount is the number of votes with a nonzero difference.
	untiedCount int
	// isExhausted is set if no further vote is expected, and isComplete if the voters are also known to represent the group.
	isExhausted, isComplete bool
	// isFinal is set if an undecided poll ends: it is exhausted, or lacks only reporters that have departed.
	isFinal          bool
	probabilityLimit float64
}

// newPoll returns nil if too few of votes count for any decision. repeatCount is the number of reports since the last vote.
func (s *State) newPoll(votes []*Vote, repeatCount uint32, population Population, now float64) *poll {
	// Otherwise the fastest clients, and those that evaluate nothing, would make each decision of a busy group.
	votes = slices.DeleteFunc(slices.Clone(votes), func(vote *Vote) bool { return now < vote.RequestedAt+2*min(s.MedianLatency, maxLatencySeconds) })
	if len(votes) == 0 {
		return nil
	}
	hasAllClients, isExhausted := s.hasAllClients(votes, population), s.isExhausted(votes, int(repeatCount))
	untiedCount := len(slices.DeleteFunc(slices.Clone(votes), (*Vote).isTied))
	p := &poll{
		votes: votes, untiedCount: untiedCount, isExhausted: hasAllClients || isExhausted,
		isComplete: hasAllClients || isExhausted && now-s.ReportersSince > reporterMemorySeconds,
	}
	p.isFinal = p.isExhausted || s.lacksOnlyDepartedReporters(votes, int(repeatCount))
	voteCount := len(votes)
	if p.excludesTies() {
		voteCount = untiedCount
	}
	// Each further report and each held candidate is another chance for false reports. The limit falls, so that the chances have a bounded sum.
	p.probabilityLimit = maxFalseProbability / math.Pow(float64(1+s.HeldCount), 2) / math.Pow(float64(max(voteCount, minClientCount))/minClientCount, 3)
	// The estimated count includes departed clients.
	requiredCount := minClientCount
	if !p.isFinal {
		requiredCount = min(max(int(population.EstimatedCount/clientsPerReport), minClientCount), maxClientCount)
	}
	if len(votes) < requiredCount && !p.isComplete {
		return nil
	}
	for index := range votes[0].Differences {
		p.estimates = append(p.estimates, estimateDifference(votes, func(vote *Vote) float32 { return vote.Differences[index] }))
	}
	return p
}

// hasAllClients reports whether every known client of the group has one of votes.
func (s *State) hasAllClients(votes []*Vote, population Population) bool {
	// The estimated count is imprecise, but only it shows the clients that a truncated list lacks.
	maxEstimatedCount := 2 * float64(len(votes))
	if population.IsTruncated {
		maxEstimatedCount = float64(len(votes))
	}
	return len(population.RecentClients) > 0 && math.Round(population.EstimatedCount) <= maxEstimatedCount && s.countMissingReporters(votes) == 0 &&
		!slices.ContainsFunc(population.RecentClients, func(client uint64) bool { return !hasVote(votes, client) })
}

func (v *Vote) isTied() bool {
	return !slices.ContainsFunc(v.Differences, func(difference float32) bool { return difference != 0 })
}

// expectsMoreVotes reports whether an undecided trial stays open.
func (p *poll) expectsMoreVotes() bool {
	return p.untiedCount < maxClientCount && len(p.votes) < maxVoteCount && !p.isFinal
}

// hasQuorum reports whether count agreeing votes of estimate are too many to be false.
func (p *poll) hasQuorum(count int, estimate Estimate) bool {
	total := len(p.votes)
	if p.excludesTies() {
		total = estimate.BetterCount + estimate.WorseCount
	}
	return computeFalseProbability(count, total) <= p.probabilityLimit || p.isComplete && 2*count > len(p.votes)
}

// excludesTies reports whether over a third of a full poll's votes are tied, so that no model could reach two thirds of them.
func (p *poll) excludesTies() bool {
	return (len(p.votes) >= maxClientCount || p.isExhausted) && 3*p.untiedCount < 2*len(p.votes)
}

// findWinner returns the index of the best model that is significantly better than the served one and is not vetoed, or -1.
// On average it must also beat the models that the voters were offered.
func (p *poll) findWinner() int {
	winner := -1
	for index, estimate := range p.estimates {
		isBetter := estimate.Mean+marginErrors*estimate.StandardError < 0 && p.hasQuorum(estimate.BetterCount, estimate) && !p.isVetoed(index)
		if isBetter && p.beatsOffers(index) && (winner < 0 || estimate.Mean < p.estimates[winner].Mean) {
			winner = index
		}
	}
	return winner
}

func (p *poll) beatsOffers(index int) bool {
	return estimateDifference(p.votes, func(vote *Vote) float32 { return vote.Differences[index] - vote.OfferDifference }).Mean < 0
}

// isVetoed reports whether the model at index has diverged for more than vetoShare of the clients.
func (p *poll) isVetoed(index int) bool {
	limit, harmedCount := p.computeDivergenceLimit(), 0
	for _, vote := range p.votes {
		if float64(vote.Differences[index]) > limit {
			harmedCount++
		}
	}
	return float64(harmedCount) > vetoShare*float64(len(p.votes))
}

// hasPromisingModel reports whether a model is better on average, so that further reports could make it the winner.
func (p *poll) hasPromisingModel() bool {
	return slices.ContainsFunc(p.estimates, func(estimate Estimate) bool { return estimate.Mean < 0 })
}

// computeDivergenceLimit returns divergedLossShare of the median magnitude of the served losses.
func (p *poll) computeDivergenceLimit() float64 {
	return divergedLossShare * computeMedianLoss(p.votes)
}

func computeMedianLoss(votes []*Vote) float64 {
	losses := make([]float64, len(votes))
	for index, vote := range votes {
		losses[index] = math.Abs(float64(vote.ServedLoss))
	}
	return tensor.ComputeMedian(losses)
}
