package check

import "slices"

const (
	// comparisonClientCount is the number of reports that finish a comparison in which no model is better than the served one.
	comparisonClientCount = 12
	// maxFalseAdoptionProbability replaces maxFalseProbability, since the alternatives of nearly every comparison are bad.
	maxFalseAdoptionProbability = 1e-8
	// The interval between two comparisons is half the group's age, within these limits.
	minComparisonIntervalSeconds, maxComparisonIntervalSeconds = 60, 6 * 3600
)

// Alternative is a model that a comparison evaluates, by its index in a report.
type Alternative int

// The alternatives. A comparison without a neighbor has only the first.
const (
	InitialModel Alternative = iota
	NeighborModel
)

func countAlternatives(neighbor uint64) int {
	if neighbor == 0 {
		return 1
	}
	return 2
}

// ComparisonResult is the outcome of a Comparison.
type ComparisonResult struct {
	*Comparison
	// Estimates are the losses of the alternatives minus that of the served model.
	Estimates []Estimate
	// Winner is nil unless an alternative is significantly better than the model that the group still serves.
	Winner *Alternative
}

// IsComparisonDue reports whether a group of that age must open a comparison with neighbor, which may be 0.
// revision counts the changes of the group's set of clients.
func (s *State) IsComparisonDue(neighbor, revision uint64, ageSeconds, now float64) bool {
	last := s.Comparison
	if last == nil || last.Neighbor != neighbor {
		return true
	}
	return last.Finished && (last.Revision != revision || now-last.StartedAt >= min(max(ageSeconds/2, minComparisonIntervalSeconds), maxComparisonIntervalSeconds))
}

// DecideComparison ends the open comparison if its reports suffice, and returns the result or nil.
func (s *State) DecideComparison(population Population, now float64) *ComparisonResult {
	comparison := s.Comparison
	poll := s.newPoll(comparison.GetVotes(), comparison.GetRepeatCount(), population, now)
	if poll == nil {
		return nil
	}
	poll.probabilityLimit = maxFalseAdoptionProbability
	requiredCount := comparisonClientCount
	if poll.hasPromisingModel() {
		requiredCount = maxClientCount
	}
	result := &ComparisonResult{Comparison: comparison, Estimates: poll.estimates}
	// Losses have the precision of float32, so a smaller difference between two means is a rounding error.
	if index := poll.findWinner(); index >= 0 && float32(poll.estimates[index].Mean) < float32(comparison.ServedChange) {
		// Uncovered clients already get another model, and must not take the served one from those that it suits.
		if covered := slices.DeleteFunc(slices.Clone(poll.votes), func(vote *Vote) bool { return vote.Uncovered || vote.Foreign }); 2*len(covered) > len(poll.votes) {
			result.Winner = new(Alternative(index))
		}
	} else if len(poll.votes) < requiredCount && !poll.isExhausted {
		return nil
	}
	comparison.Votes, comparison.Finished = nil, true
	return result
}
