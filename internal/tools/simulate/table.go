package simulate

import (
	"fmt"
	"io"
	"text/tabwriter"
)

// WriteTable prints one row for each community, then the totals and verdicts.
func (r *Report) WriteTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "COMMUNITY\tCLIENTS\tGROUP\tRECOVERED\tLOSS")
	if r.Verdicts != nil {
		fmt.Fprint(table, "\tLOCAL\tGLOBAL\tORACLE\tREGRET")
	}
	if r.GapSummary != nil {
		fmt.Fprint(table, "\tCENTRAL\tGAP")
	}
	if r.RiseSummary != nil {
		fmt.Fprint(table, "\tWORST RISE\tWORST EXCESS")
	}
	for _, c := range r.Communities {
		recovery := "no"
		if c.IsRecovered {
			recovery = fmt.Sprintf("at %.1f h", *c.DiscoveredAtSeconds/secondsPerHour)
		}
		fmt.Fprintf(table, "\n%s\t%d\t%d\t%s\t%.3f", escapeName(c.Name), c.ClientCount, c.Group, recovery, c.Loss)
		if c.BaselineLosses != nil {
			fmt.Fprintf(table, "\t%.3f\t%.3f\t%.3f\t%+.3f", c.LocalLoss, c.GlobalLoss, c.OracleLoss, c.Regret)
		}
		if c.CentralGap != nil {
			fmt.Fprintf(table, "\t%.3f\t%+.3f", c.CentralLoss, c.Gap)
		}
		if c.LossHistory != nil {
			fmt.Fprintf(table, "\t%.3f\t%.3f", c.WorstRise, c.WorstExcess)
		}
	}
	fmt.Fprintf(table, "\n\nLosses are test cross-entropy in nats; lower is better.\n")
	fmt.Fprintf(table, "Groups: %d. Communities recovered: %d of %d. Adjusted Rand index: %.3f.\n",
		r.GroupCount, r.RecoveredCount, len(r.Communities), r.AdjustedRandIndex)
	fmt.Fprintf(table, "Updates: %d acknowledged, %d applied. Replay rate: %.0f check-ins/s.\n",
		r.AcknowledgedCount, r.AppliedCount, r.CheckInsPerSecond)
	if r.DeferredCount > 0 {
		fmt.Fprintf(table, "Pacing deferred %d rounds, of which %d received a model.\n", r.DeferredCount, r.RefreshCount)
	}
	if r.PriorUpdateCount > 0 {
		fmt.Fprintf(table, "The cluster had already applied %d updates, so these scores are not those of a new task.\n", r.PriorUpdateCount)
	}
	fmt.Fprintf(table, "Events: %d, of which %d in the last 24 h. Settled: %t.\n", len(r.Events), r.RecentEventCount, r.IsSettled)
	if r.Accuracy != nil {
		fmt.Fprintf(table, "Accuracy: %.2f%%.\n", 100**r.Accuracy)
	}
	if r.Verdicts != nil {
		fmt.Fprintf(table, "Regret: mean %+.3f, worst %+.3f (%s). No harm: %t. Near oracle: %t.\n",
			r.MeanRegret, r.WorstRegret, escapeName(r.WorstCommunity), r.HasNoHarm, r.IsNearOracle)
	}
	if r.GapSummary != nil {
		fmt.Fprintf(table, "Gap to centralized training: mean %+.3f, worst %+.3f (%s).\n",
			r.MeanGap, r.WorstGap, escapeName(r.WorstGapCommunity))
	}
	if r.RiseSummary != nil {
		fmt.Fprintf(table,
			"Worst deployed loss at any hour: %.3f above the community's earlier best (%s), %.3f above the initial model's.\n",
			r.WorstRise, escapeName(r.WorstRiseCommunity), r.WorstExcess)
	}
	r.writeComparison(table)
	return table.Flush()
}

func (r *Report) writeComparison(table io.Writer) {
	if r.Comparison != nil {
		fmt.Fprintln(table, "\nMETHOD\tSETTING\tGROUPS\tRECOVERED\tMEAN REGRET\tWORST REGRET\tNO HARM\tACCURACY")
	}
	for _, m := range r.Comparison {
		partition, accuracy := "-\t-", "-"
		if m.Partition != nil {
			partition = fmt.Sprintf("%d\t%d", m.GroupCount, m.RecoveredCount)
		}
		if m.Accuracy != nil {
			accuracy = fmt.Sprintf("%.2f%%", 100**m.Accuracy)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%+.3f\t%+.3f\t%t\t%s\n", m.Method,
			m.Setting, partition, m.MeanRegret, m.WorstRegret, m.HasNoHarm, accuracy)
	}
}

// escapeName keeps control characters of a workload's names out of the terminal.
func escapeName(name string) string {
	quoted := fmt.Sprintf("%q", name)
	return quoted[1 : len(quoted)-1]
}
