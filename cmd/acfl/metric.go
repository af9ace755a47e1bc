package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/metric"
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

type taskComparison struct {
	Metrics []metric.Comparison `json:"metrics"`
}

func newTaskCompareCommand() *cobra.Command {
	return defineOperatorCommand(&cobra.Command{
		Use:   "compare A B",
		Short: "Show the difference of each metric between two tasks",
		Long: `Show the difference, B minus A, of each metric that the clients of both tasks have reported since their settings last changed.
If one task is a copy or a successor of the other, only the groups that have the metric in both count, with the same weights in both.
Otherwise each task's value is the mean of its own groups that have it. FLEET is the share of the clients whose groups count.
A difference of under two standard errors can be chance.`,
	}, func(call operatorCall) (comparison taskComparison, err error) {
		var arms [2]metric.Arm
		for index, name := range call.arguments {
			if arms[index], err = call.readArm(name); err != nil {
				return comparison, err
			}
		}
		if comparison.Metrics = metric.Compare(arms); len(comparison.Metrics) == 0 {
			return comparison, fmt.Errorf("tasks %q and %q have no metric in common; each needs the setting metrics, "+
				"and the reports of grouping.min_release_clients clients of the same group", call.arguments[0], call.arguments[1])
		}
		return comparison, nil
	}, func(output io.Writer, comparison taskComparison) {
		fmt.Fprintln(output, "METRIC\tA\tCLIENTS\tB\tCLIENTS\tDIFFERENCE\tSTANDARD ERROR\tFLEET")
		for _, m := range comparison.Metrics {
			fmt.Fprintf(output, "%s\t%.4g\t%d\t%.4g\t%d\t%+.4g\t%.2g\t%.0f%%\n",
				m.Name, m.A.Mean, m.A.ClientCount, m.B.Mean, m.B.ClientCount, m.Difference, m.StandardError, 100*m.FleetShare)
		}
	})
}

func (call operatorCall) readArm(name string) (arm metric.Arm, _ error) {
	if err := api.ValidateTaskName(name); err != nil {
		return arm, err
	}
	if call.command.Flags().Changed("task") {
		return arm, errors.New("the arguments name both tasks, so --task does not apply")
	}
	admin, err := call.target.newAdmin(api.FormatTaskURLs(call.target.ClusterEndpoints, name), operatorRetryTimeout)
	if err != nil {
		return arm, err
	}
	defer admin.Close()
	groups, err := admin.ListGroups(call.ctx)
	if arm.Groups = groups.Groups; err == nil {
		// The events are read last, so they include the split of every listed group.
		arm.Events, err = admin.ListEvents(call.ctx, 0)
	}
	return arm, err
}
