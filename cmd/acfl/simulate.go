package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/serve/dashboard"
	"github.com/acfl/acfl/internal/tools/simulate"
	"github.com/acfl/acfl/internal/tools/simulate/baseline"
	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

const (
	defaultSimulationNodeCount = 3
	// simulationEpochInterval leaves the epochs of the command's own cluster to the replay's flushes.
	simulationEpochInterval = time.Hour
	minEpochSeconds         = 1
	// simulatedClientRequestsPerSecond allows for the compressed time.
	simulatedClientRequestsPerSecond = 10_000
)

// simulation holds the settings that simulate and demo share.
type simulation struct {
	cluster                                  clusterFlags
	seed                                     uint64
	epochSeconds, uncheckedShare             float64
	wrongMergeCount                          uint
	deploysOffers                            bool
	isUnpaced                                bool
	encoding                                 string
	grouping                                 grouping.Config
	isInProcess, hasBaselines, hasComparison bool
}

func newSimulateCommand() *cobra.Command {
	s := simulation{grouping: grouping.DefaultConfig()}
	var source workloadFlags
	var reportFile, centralFile string
	var groupingSettings []string
	var absenceDays float64
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Train simulated clients against a cluster, and score the groups that it finds",
		Long: `Replay a trace of check-ins in compressed time. The clients really train, and the cluster is real:
the command's own (--nodes), or one without another task (--endpoints). The workload is generated
unless --workload or --images names one. docs/simulation.md defines the files and the report.`,
		Example: `  acfl simulate --baselines --report report.json
  acfl simulate --workload DIR --nodes 12 --report report.json
  acfl simulate --in-process --communities 100 --faulty-share 0.05 --baselines`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := cmp.Or(s.validateFlags(groupingSettings), checkReportDirectory(reportFile)); err != nil {
				return err
			}
			w, err := source.loadWorkload(command.Flags(), s.seed)
			if err == nil && command.Flags().Changed("central") {
				err = w.ReadCentralLosses(centralFile)
			}
			if err != nil {
				return err
			}
			if absenceDays != 0 {
				absentNames, err := w.InsertAbsence(absenceDays)
				if err != nil {
					return fmt.Errorf("--absence-days: %w", err)
				}
				fmt.Fprintf(command.ErrOrStderr(), "Silent for %g days: %q.\n", absenceDays, absentNames)
			}
			return s.runSimulation(command.Context(), w, command.ErrOrStderr(), func(report *simulate.Report) error {
				return errors.Join(report.WriteTable(command.OutOrStdout()), writeReport(reportFile, report))
			})
		},
	}
	s.cluster.registerFlags(command, defaultSimulationNodeCount)
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&reportFile, "report", "", "`file` for the JSON report")
	flags.StringVar(&centralFile, "central", "",
		"JSON `file` with each community's loss under centralized training; adds the gaps to the report")
	flags.Uint64Var(&s.seed, "seed", 1, "random seed of the initial model and of a generated workload")
	flags.BoolVar(&s.hasBaselines, "baselines", false, "also run local training, one global model and the oracle")
	flags.BoolVar(&s.hasComparison, "compare", false, "also run the baselines, FedAdam, FedBuff, IFCA, RPCL and AFCL's cooperative rule")
	flags.BoolVar(&s.isInProcess, "in-process", false, "run the grouping code without a cluster; the result is then deterministic")
	flags.Float64Var(&s.epochSeconds, "epoch-seconds", simulate.DefaultEpochSeconds, "simulated time between epochs")
	flags.Float64Var(&s.uncheckedShare, "unchecked-share", 0, "share of clients that take no part in the release check")
	flags.BoolVar(&s.deploysOffers, "deploy-offers", false, "turn the device rule off: each client deploys what it is offered")
	flags.BoolVar(&s.isUnpaced, "no-pacing", false, "turn pacing off: each client trains at every check-in, without asking first")
	flags.UintVar(&s.wrongMergeCount, "wrong-merges", 0, "times that an operator merges unrelated groups in the second half of the trace")
	flags.Float64Var(&absenceDays, "absence-days", 0, "days inserted in the middle of the trace, in which every fourth community is silent")
	flags.StringVar(&s.encoding, "encoding", "", "wire encoding: f32, f16, bf16, i8 or packed (default: the client library's)")
	flags.StringSliceVar(&groupingSettings, "grouping", nil, "`key=value` settings of the configuration file's [grouping] section")
	source.registerFlags(command)
	for _, other := range []string{"endpoints", "operator-dir", "nodes", "secure", "data-dir", "encoding"} {
		command.MarkFlagsMutuallyExclusive("in-process", other)
	}
	return command
}

func (s *simulation) validateFlags(groupingSettings []string) error {
	if !(s.epochSeconds >= minEpochSeconds) {
		return fmt.Errorf("--epoch-seconds is %v, expected at least %d", s.epochSeconds, minEpochSeconds)
	}
	if !(s.uncheckedShare >= 0 && s.uncheckedShare <= 1) {
		return fmt.Errorf("--unchecked-share is %v, expected 0 to 1", s.uncheckedShare)
	}
	if _, err := tensor.GetDType(cmp.Or(api.Encoding(s.encoding), api.EncodingF32)); err != nil {
		return fmt.Errorf("--encoding: %w", err)
	}
	for _, setting := range groupingSettings {
		if err := toml.NewDecoder(strings.NewReader(setting)).DisallowUnknownFields().Decode(&s.grouping); err != nil {
			return fmt.Errorf("--grouping %q is not key=value with a key of the [grouping] section: %w", setting, err)
		}
	}
	return s.grouping.Validate()
}

// runSimulation calls present while the cluster is still running.
func (s *simulation) runSimulation(
	ctx context.Context, w *workload.Workload, log io.Writer, present func(*simulate.Report) error,
) (err error) {
	fmt.Fprintf(log, "Workload %s: %d clients, %d check-ins, %d parameters.\n",
		w.Name, len(w.Clients), len(w.Trace), len(w.InitialParameters))
	population, err := simulate.NewPopulation(ctx, w)
	if err != nil {
		return err
	}
	population.OmitsLocalLoss = s.isInProcess // Only a cluster's dashboard shows it.
	experiment := baseline.Experiment{
		Population: population, Config: s.grouping, EpochSeconds: s.epochSeconds, Seed: s.seed, DeploysOffers: s.deploysOffers,
		OnStart: func(name string) { fmt.Fprintf(log, "Running the %s...\n", name) },
	}
	var backend simulate.Backend = experiment.NewBackend()
	if !s.isInProcess {
		target, openErr := s.cluster.openTarget(ctx, func(c *config.Config) {
			c.EpochInterval.Duration, c.Grouping = simulationEpochInterval, s.grouping
			c.Limits.ClientRequestsPerSecond = simulatedClientRequestsPerSecond
		})
		if openErr != nil {
			return openErr
		}
		defer func() { err = errors.Join(err, target.Close()) }()
		fmt.Fprintf(log, "Cluster of %d nodes. Dashboard: %s%s\n",
			len(target.Endpoints), strings.TrimSuffix(target.Endpoints[0], "/"), dashboard.Path)
		cluster, connectErr := simulate.ConnectCluster(ctx, w, simulate.ClusterOptions{
			Endpoints: target.Endpoints, Credentials: target.Credentials, Encoding: api.Encoding(s.encoding), RetryLog: log,
		})
		if connectErr != nil {
			return connectErr
		}
		defer cluster.Close()
		backend = cluster
	}
	run, err := simulate.Replay(ctx, population, backend, simulate.ReplayOptions{
		EpochSeconds: s.epochSeconds, UncheckedShare: s.uncheckedShare, DeploysOffers: s.deploysOffers, IsPaced: !s.isUnpaced,
		WrongMergeCount: int(s.wrongMergeCount), HasLossHistories: true, OnEpoch: simulate.NewProgressPrinter(ctx, backend, log),
	})
	if err != nil {
		return err
	}
	report, err := s.buildReport(ctx, experiment, run)
	if err != nil {
		return err
	}
	if run.AppliedCount != run.AcknowledgedCount {
		err = fmt.Errorf("the cluster acknowledged %d updates but applied %d", run.AcknowledgedCount, run.AppliedCount)
	}
	return errors.Join(err, present(report))
}

func (s *simulation) buildReport(ctx context.Context, experiment baseline.Experiment, run *simulate.Run) (*simulate.Report, error) {
	w := experiment.Population.Workload
	if !s.hasBaselines && !s.hasComparison {
		return simulate.NewReport(w, run, nil), nil
	}
	baselines, err := experiment.RunBaselines(ctx)
	if err != nil {
		return nil, err
	}
	report := simulate.NewReport(w, run, baselines)
	if s.hasComparison {
		report.Comparison, err = experiment.Compare(ctx, run, baselines)
	}
	return report, err
}
