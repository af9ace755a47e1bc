package check

import (
	"math"
	"slices"
)

const (
	// marginErrors is the number of standard errors by which a model must be better or worse.
	marginErrors = 2
	// maxFalseProbability bounds the probability that false reports alone decide. Five unanimous reports meet it.
	maxFalseProbability = 1e-3
	// A decision needs one report for each supportPerClient of the group's support, within these limits.
	minClientCount, maxClientCount, supportPerClient = 5, 24, 200
	// timeoutSeconds is the age at which the reports so far decide, as they must in a group of four clients.
	timeoutSeconds = 24 * 3600
)

// poll holds the votes of a trial or a comparison that count so far, and their estimate for each model.
type poll struct {
	votes            []*Vote
	estimates        []Estimate
	isTimedOut       bool
	probabilityLimit float64
}

// newPoll returns nil if too few of votes count for any decision.
func (s *State) newPoll(votes []*Vote, startedAt, support, now float64) *poll {
	p := &poll{
		// Otherwise the fastest clients, and those that evaluate nothing, would make each decision of a busy group.
		votes:      slices.DeleteFunc(slices.Clone(votes), func(vote *Vote) bool { return now < vote.RequestedAt+2*s.MedianLatency }),
		isTimedOut: now-startedAt > timeoutSeconds,
		// Each held candidate lowers the limit, so that the probabilities of any number of bad ones have a bounded sum.
		probabilityLimit: maxFalseProbability / math.Pow(float64(1+s.HeldCount), 2),
	}
	if len(p.votes) == 0 || len(p.votes) < min(max(int(support/supportPerClient), minClientCount), maxClientCount) && !p.isTimedOut {
		return nil
	}
	for index := range p.votes[0].Differences {
		p.estimates = append(p.estimates, estimateDifference(p.votes, index))
	}
	return p
}

// hasQuorum reports whether count agreeing votes are too many to be false.
func (p *poll) hasQuorum(count int) bool {
	return computeFalseProbability(count, len(p.votes)) <= p.probabilityLimit || count == len(p.votes) && p.isTimedOut
}

// findWinner returns the index of the best model that is significantly better than the served one, or -1.
func (p *poll) findWinner() int {
	winner := -1
	for index, estimate := range p.estimates {
		isBetter := estimate.Mean+marginErrors*estimate.StandardError < 0 && p.hasQuorum(estimate.BetterCount)
		if isBetter && (winner < 0 || estimate.Mean < p.estimates[winner].Mean) {
			winner = index
		}
	}
	return winner
}

// computeTypicalLoss returns the median magnitude of the served losses.
func (p *poll) computeTypicalLoss() float64 {
	losses := make([]float64, len(p.votes))
	for index, vote := range p.votes {
		losses[index] = math.Abs(float64(vote.ServedLoss))
	}
	return computeMedian(losses)
}
