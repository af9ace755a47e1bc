package check

import (
	"cmp"
	"math"
	"slices"

	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// falseReportShare is the share of reports that may be false.
	falseReportShare = 0.2
	// outlierDeviations is the distance from the median, in median absolute deviations, beyond which a difference is
	// excluded. It is 4 standard deviations of a normal distribution.
	outlierDeviations = 6
	// maxOutlierShare bounds the excluded differences, so that a large minority of a group is not ignored as false.
	maxOutlierShare = 0.25
)

// Estimate summarizes the clients' loss differences for one model.
type Estimate struct {
	// Mean and StandardError exclude the outliers.
	Mean, StandardError float64
	// BetterCount and WorseCount are the numbers of negative and of positive differences among ClientCount.
	ClientCount, BetterCount, WorseCount int
}

// estimateDifference summarizes one difference of at least one vote.
func estimateDifference(votes []*Vote, getDifference func(*Vote) float32) Estimate {
	estimate, differences := Estimate{ClientCount: len(votes)}, make([]float64, len(votes))
	for position, vote := range votes {
		if differences[position] = float64(getDifference(vote)); differences[position] < 0 {
			estimate.BetterCount++
		} else if differences[position] > 0 {
			estimate.WorseCount++
		}
	}
	// Among mostly tied losses, such as error rates on few examples, every nonzero difference would be an outlier.
	if differences = slices.DeleteFunc(differences, func(difference float64) bool { return difference == 0 }); len(differences) > 0 {
		differences = excludeOutliers(differences)
	}
	differences = append(differences, make([]float64, len(votes)-estimate.BetterCount-estimate.WorseCount)...)
	count, squareSum := float64(len(differences)), 0.0
	for _, difference := range differences {
		estimate.Mean += difference / count
	}
	for _, difference := range differences {
		squareSum += (difference - estimate.Mean) * (difference - estimate.Mean)
	}
	estimate.StandardError = math.Sqrt(squareSum / max(count-1, 1) / count)
	return estimate
}

// excludeOutliers reorders values, and returns a prefix of them.
func excludeOutliers(values []float64) []float64 {
	median, deviation := tensor.ComputeMedianDeviation(values, make([]float64, len(values)))
	measureDeviation := func(value float64) float64 { return math.Abs(value - median) }
	slices.SortStableFunc(values, func(left, right float64) int { return cmp.Compare(measureDeviation(left), measureDeviation(right)) })
	limit, minCount := outlierDeviations*deviation, len(values)-int(maxOutlierShare*float64(len(values)))
	for len(values) > minCount && measureDeviation(values[len(values)-1]) > limit {
		values = values[:len(values)-1]
	}
	return values
}

// computeFalseProbability returns the probability that at least count of total reports are false.
func computeFalseProbability(count, total int) (probability float64) {
	computeLogFactorial := func(n int) float64 {
		value, _ := math.Lgamma(float64(n + 1))
		return value
	}
	for ; count <= total; count++ {
		probability += math.Exp(computeLogFactorial(total) - computeLogFactorial(count) - computeLogFactorial(total-count) +
			float64(count)*math.Log(falseReportShare) + float64(total-count)*math.Log(1-falseReportShare))
	}
	return probability
}
