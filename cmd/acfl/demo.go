package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/tools/simulate"
	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

// newDemoMixture returns a workload that two cores replay in a few minutes, baselines included.
func newDemoMixture() workload.Mixture {
	m := workload.ResizeMixture(12)
	m.ClientCount, m.MinCommunitySize, m.CheckInCount, m.DurationHours = 2000, 40, 16_000, 36
	m.LateCommunityCount = 1
	return m
}

func newDemoCommand() *cobra.Command {
	s := simulation{grouping: grouping.DefaultConfig(), epochSeconds: simulate.DefaultEpochSeconds, hasBaselines: true}
	var keepsRunning bool
	command := &cobra.Command{
		Use:   "demo",
		Short: "Start a local cluster and watch it find the communities among simulated clients",
		Long: `Start a temporary cluster on loopback, and let simulated clients train a next-token model against it.
The cluster starts with far more seeds than there are communities, and is not given their number.
The demo ends with each community's loss beside that of local training and of one global model.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, output, mixture := command.Context(), command.OutOrStdout(), newDemoMixture()
			fmt.Fprintf(output,
				"Generating %d hidden communities. %d of them are small dialects of the largest ones, and %d appears late.\n",
				mixture.CommunityCount, mixture.DialectCount, mixture.LateCommunityCount)
			w, err := workload.Generate(mixture, s.seed)
			if err != nil {
				return err
			}
			err = s.runSimulation(ctx, w, output, func(report *simulate.Report) error {
				fmt.Fprintln(output)
				err := report.WriteTable(output)
				if err == nil && keepsRunning {
					fmt.Fprintln(output, "\nThe cluster and its dashboard keep running. Press Ctrl-C to stop.")
					<-ctx.Done()
				}
				return err
			})
			if errors.Is(err, context.Canceled) {
				return errors.New("interrupted; the cluster is stopped and its files are removed")
			}
			return err
		},
	}
	flags := command.Flags()
	flags.IntVar(&s.cluster.local.NodeCount, "nodes", defaultSimulationNodeCount, "node count of the cluster")
	flags.Uint64Var(&s.seed, "seed", 1, "random seed of the workload")
	flags.BoolVar(&keepsRunning, "keep-running", false, "keep the cluster and its dashboard running until Ctrl-C")
	return command
}
