package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/base/textfile"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/tools/bench"
)

// The generator allocates a body for each upload but retains little, so by default the collector
// would run many times a second. These settings trade up to benchMemoryLimit for that CPU time.
const (
	benchGCPercent   = 800
	benchMemoryLimit = 3 << 30
)

// keyboardDefaults are the flags that --keyboard sets, unless the command line does.
var keyboardDefaults = []string{
	"--parameters=6400000", "--groups=240", "--clients=20000000", "--delta-bits=1", "--fetch-only-share=0.08",
	"--first-share=0.001", "--keep-bases=true", "--connections=new",
}

type benchFlags struct {
	cluster                                 clusterFlags
	options                                 bench.Options
	encoding                                api.Encoding
	warmUp, duration, drain, censusInterval time.Duration
	startUnixSeconds                        int64
	reportFile, historyFile                 string
	clusterEndpoints                        []string
	isKeyboard                              bool
}

func newBenchCommand() *cobra.Command {
	var f benchFlags
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure a cluster under open-loop check-in load, and verify its answers",
		Long: `Measure a cluster under open-loop check-in load, and verify its answers.

Each check-in downloads a full model and uploads an update. Latency counts from the time at which
the check-in was due. The cluster must be new, or used only by this command. The exit status is 0
unless a check fails. docs/benchmark.md defines the load, the checks and the report.`,
		Example: `  acfl bench --nodes 3 --secure --rate 500 --duration 30s --report report.json
  acfl bench --operator-dir D --rate 4000 --shard-count 4 --shard-index 0 --start-at UNIX_SECONDS --report 0.json
  acfl bench merge 0.json 1.json 2.json 3.json --report report.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := cmp.Or(f.completeOptions(command), checkReportDirectory(f.reportFile), f.loadHistory()); err != nil {
				return err
			}
			report, err := runOnCluster(command, &f, bench.Run)
			if report == nil {
				return err
			}
			return errors.Join(err, presentBenchReport(command.OutOrStdout(), report, f.reportFile))
		},
	}
	f.registerFlags(command)
	command.AddCommand(newBenchMergeCommand(), newBenchAgeCommand())
	return command
}

func (f *benchFlags) registerFlags(command *cobra.Command) {
	f.cluster.registerFlags(command, 3)
	flags, config := command.Flags(), &f.options.Config
	flags.StringVar(&f.reportFile, "report", "", "`file` for the JSON report")
	flags.Float64Var(&config.Rate, "rate", 667, "check-ins a second that upload, of all shards together")
	flags.BoolVar(&f.isKeyboard, "keyboard", false,
		"default to the load of a keyboard's fleet: "+strings.Join(keyboardDefaults, " ")+" and a --checkin-rate of 3 times --rate")
	flags.Float64Var(&config.CheckInRate, "checkin-rate", 0, "all check-ins a second; those beyond the ones that download get no model")
	flags.BoolVar(&config.IsPaced, "paced", false, "train exactly the check-ins that the cluster invites, instead of --rate")
	flags.Float64Var(&config.FetchOnlyShare, "fetch-only-share", 0, "share of the downloads that are followed by no upload")
	flags.Float64Var(&config.FirstShare, "first-share", 0, "share of the uploads from new installations, which download the reference")
	flags.Float64Var(&config.StaleShare, "stale-share", 0.2, "share of the uploads that are 1 to 6 hours stale, with --history")
	flags.Float64Var(&config.DeltaBits, "delta-bits", 0,
		"use a keyboard's model, whose packed deltas take this many bits a parameter, and decode no download")
	flags.IntVar(&config.ActiveGroupCount, "active-groups", 0, "number of hidden groups that get load (default: all)")
	flags.StringVar(&f.historyFile, "history", "", "`file` that 'acfl bench age' writes, with the bases and tickets that phones hold")
	flags.DurationVar(&f.censusInterval, "census-interval", 0, "time between counts of the recovered communities (default: none)")
	flags.DurationVar(&f.duration, "duration", 30*time.Second, "measured time, after the warm-up")
	flags.DurationVar(&f.warmUp, "warm-up", 5*time.Second, "time under load before the measurement")
	flags.DurationVar(&f.drain, "drain", time.Minute, "longest wait for outstanding uploads at the end")
	flags.IntVar(&config.ClientCount, "clients", 2_000_000, "client count; 20% of them send 70% of the updates")
	flags.IntVar(&config.GroupCount, "groups", 30, "number of hidden groups, with Zipf sizes")
	flags.Float64Var(&config.LargestGroupShare, "largest-group-share", 0,
		"share of the clients in the largest group (default: its Zipf share)")
	flags.IntVar(&config.ParameterCount, "parameters", 50_000, "parameter count of the model")
	flags.IntVar(&config.SignatureSize, "signature-size", task.DefaultSignatureSize, "element count of a signature")
	flags.StringVar((*string)(&f.encoding), "encoding", "",
		"f32, f16, bf16, i8 or packed, for all three kinds of body (default: the client library's)")
	flags.StringVar((*string)(&config.UploadEncoding), "upload-encoding", "", "overrides --encoding for deltas")
	flags.StringVar((*string)(&config.DownloadEncoding), "download-encoding", "", "overrides --encoding for models")
	flags.StringVar((*string)(&config.SignatureEncoding), "signature-encoding", "", "overrides --encoding for signatures")
	flags.StringVar((*string)(&config.Connections), "connections", string(bench.ConnectionsPooled),
		"pooled; new (a connection and a full TLS handshake for each check-in); or resumed (new, with TLS resumption)")
	flags.BoolVar(&config.IsNodeChoiceRandom, "random-nodes", false,
		"send each check-in to a random node that accepts connections, and obey every Retry-After")
	flags.Uint64Var(&config.PrivacyWindowSeconds, "privacy-window-s", 0,
		"make the task differentially private, with a window of this many `seconds`")
	flags.BoolVar(&config.IsUnchecked, "unchecked", false, "clients take no part in the release check")
	flags.BoolVar(&config.KeepsBases, "keep-bases", false,
		"a returning client downloads a packed model as the difference from its last one, as a phone does")
	flags.IntVar(&config.MaxInFlight, "max-in-flight", 0,
		"check-ins in flight in one shard, beyond which arrivals are dropped (default: 4096, or 1 GiB of bodies)")
	flags.IntVar(&config.ShardCount, "shard-count", 1, "number of processes that share the load")
	flags.IntVar(&f.options.ShardIndex, "shard-index", 0, "this process's shard, from 0")
	flags.Int64Var(&f.startUnixSeconds, "start-at", 0, "start of the load in Unix `seconds`; required with several shards")
	flags.Uint64Var(&config.Seed, "seed", 1, "random seed of the groups and the clients' signatures")
}

// completeOptions fills in defaults and validates the flags, before any cluster is started.
func (f *benchFlags) completeOptions(command *cobra.Command) error {
	config := &f.options.Config
	if f.isKeyboard {
		for _, flag := range append(keyboardDefaults, fmt.Sprint("--checkin-rate=", 3*config.Rate)) {
			if name, value, _ := strings.Cut(flag[2:], "="); !command.Flags().Changed(name) {
				if err := command.Flags().Set(name, value); err != nil {
					return err
				}
			}
		}
	}
	if f.warmUp%time.Second != 0 || f.duration%time.Second != 0 || f.drain%time.Second != 0 || f.censusInterval%time.Second != 0 {
		return errors.New("--warm-up, --duration, --drain and --census-interval must be whole seconds")
	}
	config.WarmUpSeconds = int(f.warmUp.Seconds())
	config.DurationSeconds = int(f.duration.Seconds())
	config.DrainSeconds = int(f.drain.Seconds())
	config.CensusIntervalSeconds = int(f.censusInterval.Seconds())
	encodings, err := client.Options{
		Encoding: f.encoding, UploadEncoding: config.UploadEncoding,
		DownloadEncoding: config.DownloadEncoding, SignatureEncoding: config.SignatureEncoding,
	}.ResolveEncodings(config.ParameterCount)
	if err != nil {
		return err
	}
	config.UploadEncoding = encodings.UploadEncoding
	config.DownloadEncoding = encodings.DownloadEncoding
	config.SignatureEncoding = encodings.SignatureEncoding
	config.MaxInFlight = cmp.Or(config.MaxInFlight, config.ComputeDefaultMaxInFlight())
	if f.startUnixSeconds != 0 {
		f.options.StartTime = time.Unix(f.startUnixSeconds, 0)
	} else if config.ShardCount > 1 {
		return errors.New("--start-at is required with --shard-count above 1")
	}
	return config.Validate()
}

func (f *benchFlags) loadHistory() error {
	if f.historyFile == "" {
		return nil
	}
	return readJSONFile(f.historyFile, &f.options.History)
}

func readJSONFile(path string, destination any) error {
	content, err := textfile.Read(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, destination); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// runOnCluster calls run with the options for the selected cluster.
func runOnCluster[Result any](
	command *cobra.Command, f *benchFlags, run func(context.Context, bench.Options) (*Result, error),
) (*Result, error) {
	target, err := f.cluster.openTarget(command.Context(), nil)
	if err != nil {
		return nil, err
	}
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetGCPercent(benchGCPercent)
		debug.SetMemoryLimit(benchMemoryLimit)
	}
	f.options.Endpoints, f.options.Credentials = target.Endpoints, target.Credentials
	f.options.Progress, f.clusterEndpoints = command.ErrOrStderr(), target.ClusterEndpoints
	result, err := run(command.Context(), f.options)
	return result, errors.Join(err, target.Close())
}

func newBenchAgeCommand() *cobra.Command {
	var f benchFlags
	var isPopulated bool
	command := &cobra.Command{
		Use:   "age",
		Short: "Give the benchmark's task all its groups, and nine days of history",
		Long: `Give the benchmark's task all its groups, and nine days of history.

It takes the flags of the later run, and writes the file of --history. It advances the task time,
so never use it on a production cluster. grouping.initial_seeds must be at least --groups.`,
		Example: "  acfl bench age --operator-dir D --keyboard --history history.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := cmp.Or(f.completeOptions(command), checkReportDirectory(f.historyFile)); err != nil {
				return err
			}
			history, err := runOnCluster(command, &f, func(ctx context.Context, options bench.Options) (*bench.History, error) {
				if isPopulated {
					if err := bench.Populate(ctx, options, f.clusterEndpoints); err != nil {
						return nil, fmt.Errorf("--populate: %w", err)
					}
				}
				return bench.Age(ctx, options)
			})
			if err != nil {
				return err
			}
			return writeReport(f.historyFile, history)
		},
	}
	f.registerFlags(command)
	command.Flags().BoolVar(&isPopulated, "populate", false, "first make the task, which must not exist yet, know all of --clients")
	command.MarkFlagsOneRequired("history")
	return command
}

func newBenchMergeCommand() *cobra.Command {
	var reportFile string
	command := &cobra.Command{
		Use:   "merge REPORT...",
		Short: "Merge the reports of all shards of one run, and complete their verification",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			reports := make([]*bench.Report, len(paths))
			for i, path := range paths {
				reports[i] = &bench.Report{}
				if err := readJSONFile(path, reports[i]); err != nil {
					return err
				}
			}
			merged, err := bench.MergeReports(reports)
			if err != nil {
				return err
			}
			return presentBenchReport(command.OutOrStdout(), merged, reportFile)
		},
	}
	command.Flags().StringVar(&reportFile, "report", "", "`file` for the merged JSON report")
	return command
}

func presentBenchReport(output io.Writer, report *bench.Report, reportFile string) error {
	report.WriteSummary(output)
	if err := writeReport(reportFile, report); err != nil {
		return err
	}
	if len(report.Violations) > 0 {
		return fmt.Errorf("verification failed: %s", report.Violations[0])
	}
	return nil
}
