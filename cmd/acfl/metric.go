package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
)

func getMetricMeans(group api.Group) map[string]float64 {
	means := map[string]float64{}
	for name, summary := range group.Metrics {
		means[name] = summary.Mean
	}
	return means
}

// listMetricNames returns the name of each metric that any of rows has, in order.
func listMetricNames[Row any](rows []Row, getMeans func(Row) map[string]float64) []string {
	all := map[string]float64{}
	for _, row := range rows {
		maps.Copy(all, getMeans(row))
	}
	return slices.Sorted(maps.Keys(all))
}

func formatMetricHeadings(names []string) string {
	return strings.ToUpper(strings.Join(append([]string{""}, names...), "\t"))
}

func formatMetricCells(names []string, means map[string]float64) string {
	cells := []string{""}
	for _, name := range names {
		if mean, isReported := means[name]; isReported {
			cells = append(cells, formatEstimate(&mean))
		} else {
			cells = append(cells, "-")
		}
	}
	return strings.Join(cells, "\t")
}

func formatFailures(shares map[api.FailureReason]float64) string {
	var texts []string
	for _, reason := range slices.Sorted(maps.Keys(shares)) {
		texts = append(texts, fmt.Sprintf("%s:%.1f%%", reason, 100*shares[reason]))
	}
	return cmp.Or(strings.Join(texts, ","), "-")
}

// metricComparison is one metric of two tasks. Difference is B minus A.
type metricComparison struct {
	Name          string            `json:"name"`
	A             api.MetricSummary `json:"a"`
	B             api.MetricSummary `json:"b"`
	Difference    float64           `json:"difference"`
	StandardError float64           `json:"standard_error"`
}

type taskComparison struct {
	Metrics []metricComparison `json:"metrics"`
}

func newTaskCompareCommand() *cobra.Command {
	return defineOperatorCommand(&cobra.Command{
		Use:   "compare A B",
		Short: "Show the difference of each metric between two tasks",
		Long: `Show the difference, B minus A, of each metric that the clients of both tasks have reported since their settings last changed.
A task's value is the mean of its groups' values, weighted by their shares of its active clients.
A difference of under two standard errors can be chance.`,
	}, func(call operatorCall) (taskComparison, error) {
		var summaries [2]map[string]api.MetricSummary
		for index, name := range call.arguments {
			groups, err := call.listTaskGroups(name)
			if err != nil {
				return taskComparison{}, err
			}
			summaries[index] = poolMetrics(groups.Groups)
		}
		var comparison taskComparison
		for _, name := range slices.Sorted(maps.Keys(summaries[0])) {
			if a, b := summaries[0][name], summaries[1][name]; b.ClientCount > 0 {
				comparison.Metrics = append(comparison.Metrics, metricComparison{
					name, a, b, b.Mean - a.Mean, math.Hypot(a.StandardError, b.StandardError),
				})
			}
		}
		if len(comparison.Metrics) == 0 {
			return comparison, fmt.Errorf("tasks %q and %q have no metric in common; each needs the setting metrics, "+
				"and the reports of grouping.min_release_clients clients of one group", call.arguments[0], call.arguments[1])
		}
		return comparison, nil
	}, func(output io.Writer, comparison taskComparison) {
		fmt.Fprintln(output, "METRIC\tA\tCLIENTS\tB\tCLIENTS\tDIFFERENCE\tSTANDARD ERROR")
		for _, m := range comparison.Metrics {
			fmt.Fprintf(output, "%s\t%.4g\t%d\t%.4g\t%d\t%+.4g\t%.2g\n",
				m.Name, m.A.Mean, m.A.ClientCount, m.B.Mean, m.B.ClientCount, m.Difference, m.StandardError)
		}
	})
}

// poolMetrics returns the stratified mean of each metric over the groups that have it.
func poolMetrics(groups []api.Group) map[string]api.MetricSummary {
	pooled := map[string]api.MetricSummary{}
	for _, name := range listMetricNames(groups, getMetricMeans) {
		var total api.MetricSummary
		var totalWeight float64
		for _, group := range groups {
			if summary, isReported := group.Metrics[name]; isReported {
				// Clients can report before their group's first update.
				weight := max(group.FleetShare, 1e-9)
				totalWeight, total.ClientCount = totalWeight+weight, total.ClientCount+summary.ClientCount
				total.Mean += weight * summary.Mean
				total.StandardError = math.Hypot(total.StandardError, weight*summary.StandardError)
			}
		}
		total.Mean, total.StandardError = total.Mean/totalWeight, total.StandardError/totalWeight
		pooled[name] = total
	}
	return pooled
}

func (call operatorCall) listTaskGroups(name string) (api.GroupList, error) {
	if err := api.ValidateTaskName(name); err != nil {
		return api.GroupList{}, err
	}
	if call.command.Flags().Changed("task") {
		return api.GroupList{}, errors.New("the arguments name both tasks, so --task does not apply")
	}
	admin, err := call.target.newAdmin(api.FormatTaskURLs(call.target.ClusterEndpoints, name), operatorRetryTimeout)
	if err != nil {
		return api.GroupList{}, err
	}
	defer admin.Close()
	return admin.ListGroups(call.ctx)
}
