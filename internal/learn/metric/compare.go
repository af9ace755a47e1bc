package metric

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/acfl/acfl/api"
)

// minStratumCoverage is the share of a stratum's clients whose groups must have a metric in each task.
const minStratumCoverage = 0.9

// Arm is one of two compared tasks.
type Arm struct {
	Groups []api.Group
	Events []api.Event
}

// Comparison is one metric of two tasks. Difference is B minus A.
type Comparison struct {
	Name          string            `json:"name"`
	A             api.MetricSummary `json:"a"`
	B             api.MetricSummary `json:"b"`
	Difference    float64           `json:"difference"`
	StandardError float64           `json:"standard_error"`
	// FleetShare is the share of the clients whose groups are compared.
	FleetShare float64 `json:"fleet_share"`
}

// stratum has the groups that one population of clients has in each task.
type stratum [2][]api.Group

// Compare returns the metrics that both tasks have for some population, in order of name.
// Each population has the same weight in both, so one that only one task has measured cannot cause a difference.
func Compare(arms [2]Arm) (comparisons []Comparison) {
	strata, names := matchGroups(arms), map[string]api.MetricSummary{}
	for _, group := range arms[0].Groups {
		maps.Copy(names, group.Metrics)
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		if comparison := compareMetric(strata, name); comparison.FleetShare > 0 {
			comparisons = append(comparisons, comparison)
		}
	}
	return comparisons
}

// matchGroups joins the groups that either task has split or merged since one was copied from the other.
// Tasks without a common event have unrelated group IDs, so each is one stratum.
func matchGroups(arms [2]Arm) []stratum {
	commonCount := 0
	for commonCount < min(len(arms[0].Events), len(arms[1].Events)) && isSameEvent(arms[0].Events[commonCount], arms[1].Events[commonCount]) {
		commonCount++
	}
	if commonCount == 0 {
		return []stratum{{arms[0].Groups, arms[1].Groups}}
	}
	// A node is a group of the common past, or one that the task with the number arm has created since.
	type node struct{ arm, group uint64 }
	parents := map[node]node{}
	findRoot := func(arm int, group uint64) node {
		current := node{uint64(1 + arm), group}
		if _, isCreated := parents[current]; !isCreated {
			current.arm = 0
		}
		for parent, exists := parents[current]; exists; parent, exists = parents[current] {
			current = parent
		}
		return current
	}
	for index, arm := range arms {
		for _, event := range arm.Events[commonCount:] {
			for _, part := range append([]api.Event{event}, event.Parts...) {
				if root := findRoot(index, part.Group); part.Child != 0 {
					parents[node{uint64(1 + index), part.Child}] = root
				} else if successor := findRoot(index, part.Successor); part.Successor != 0 && successor != root {
					parents[root] = successor
				}
			}
		}
	}
	strata := map[uint64]stratum{}
	for index, arm := range arms {
		for _, group := range arm.Groups {
			root := findRoot(index, group.ID).group
			matched := strata[root]
			matched[index] = append(matched[index], group)
			strata[root] = matched
		}
	}
	var sorted []stratum
	for _, root := range slices.Sorted(maps.Keys(strata)) {
		sorted = append(sorted, strata[root])
	}
	return sorted
}

func isSameEvent(a, b api.Event) bool {
	return a.Type == b.Type && a.Version == b.Version && a.Time.Equal(b.Time) && a.Group == b.Group
}

// estimate is a weighted sum of means.
type estimate struct {
	weight, sum, variance float64
	clientCount           uint64
	// varianceError is the denominator of the Welch-Satterthwaite equation.
	varianceError float64
	// clientVariance is that of the clients' values. Only poolGroups sets it.
	clientVariance float64
}

func (e *estimate) addEstimate(weight float64, part estimate) {
	scale := weight / part.weight
	e.weight, e.sum, e.clientCount = e.weight+weight, e.sum+scale*part.sum, e.clientCount+part.clientCount
	e.variance, e.varianceError = e.variance+scale*scale*part.variance, e.varianceError+math.Pow(scale, 4)*part.varianceError
}

func (e estimate) getSummary() api.MetricSummary {
	return api.MetricSummary{Mean: e.sum / e.weight, StandardError: math.Sqrt(e.variance) / e.weight, ClientCount: e.clientCount}
}

// poolGroups returns the mean over those groups that have the metric, with their share as its weight, and the share of all.
func poolGroups(groups []api.Group, name string) (pooled estimate, totalShare float64) {
	var squaredSum, varianceSum float64
	for _, group := range groups {
		// Clients can report before their group's first update.
		share := max(group.FleetShare, 1e-9)
		totalShare += share
		if summary, isReported := group.Metrics[name]; isReported {
			variance := summary.StandardError * summary.StandardError
			pooled.addEstimate(share, estimate{
				weight: 1, sum: summary.Mean, variance: variance, clientCount: summary.ClientCount,
				varianceError: variance * variance / max(float64(summary.ClientCount)-1, 1),
			})
			squaredSum += share * summary.Mean * summary.Mean
			varianceSum += share * variance * max(float64(summary.ClientCount)-1, 1)
		}
	}
	// The shares are estimates from the task's clients too.
	spread := max(pooled.weight*squaredSum-pooled.sum*pooled.sum, 0)
	pooled.variance += spread / max(float64(pooled.clientCount), 1)
	pooled.clientVariance = (spread/pooled.weight + varianceSum) / pooled.weight
	return pooled, totalShare
}

func compareMetric(strata []stratum, name string) Comparison {
	var totals [2]estimate
	var maxBias float64
	comparison := Comparison{Name: name}
	for _, groups := range strata {
		a, shareA := poolGroups(groups[0], name)
		b, shareB := poolGroups(groups[1], name)
		coverage := min(a.weight/cmp.Or(shareA, 1), b.weight/cmp.Or(shareB, 1))
		// With one stratum there is no better population, and FleetShare shows what is missing.
		if coverage == 0 || coverage < minStratumCoverage && len(strata) > 1 {
			continue
		}
		weight := (shareA + shareB) / 2
		totals[0].addEstimate(weight, a)
		totals[1].addEstimate(weight, b)
		comparison.FleetShare += weight * coverage
		// Only one task may have measured the missing clients. This is the most by which they can then move its mean.
		maxBias += weight * math.Sqrt(max(a.clientVariance, b.clientVariance)*max(1-coverage, 0)/coverage)
	}
	comparison.A, comparison.B, comparison.FleetShare = totals[0].getSummary(), totals[1].getSummary(), min(comparison.FleetShare, 1)
	comparison.Difference = comparison.B.Mean - comparison.A.Mean
	comparison.StandardError = math.Hypot(comparison.A.StandardError, comparison.B.StandardError)
	// A variance from few clients is uncertain. With the deviation of Student's distribution, two errors still mean about 5%.
	if variance, varianceError := totals[0].variance+totals[1].variance, totals[0].varianceError+totals[1].varianceError; varianceError > 0 {
		freedomCount := max(variance*variance/varianceError, 3)
		comparison.StandardError /= math.Sqrt(1 - 2/freedomCount)
	}
	// Two errors cover that bias.
	comparison.StandardError = math.Hypot(comparison.StandardError, maxBias/totals[0].weight/2)
	return comparison
}
