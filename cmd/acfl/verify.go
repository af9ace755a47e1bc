package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/verify"
)

const noFaults = "none"

type verifyFlags struct {
	cluster        clusterFlags
	options        verify.Options
	faultNames     []string
	reportFile     string
	otherTaskNames []string
}

func newVerifyCommand() *cobra.Command {
	var f verifyFlags
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check the guarantees under load and faults",
		Long: `verify puts a cluster under load, records what the clients send and receive, and checks that
history against the guarantees. The exit status is 0 only if all of them hold.

By default it starts a local cluster and injects faults into it. With --endpoints or --operator-dir
it injects none, so that faults can come from outside. verify creates its tasks, so they must not exist.`,
		Example: `  acfl verify --nodes 5 --seed 7 --duration 2m --report verify.json
  acfl verify --other-tasks emoji,trial
  acfl verify --operator-dir cluster/operator --rate 667 --parameters 50000 --duration 10m`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return f.runVerify(command.Context(), command.OutOrStdout())
		},
	}
	f.cluster.registerFlags(command, 5)
	flags := command.Flags()
	flags.Uint64Var(&f.options.Seed, "seed", 1, "random seed of the clients and the faults")
	flags.DurationVar(&f.options.Duration, "duration", time.Minute, "duration of the load")
	flags.Float64Var(&f.options.Rate, "rate", 100, "check-ins a second, open loop; each is followed by an upload")
	flags.IntVar(&f.options.ParameterCount, "parameters", 10_000, "parameters of the model; also the limit on marked updates")
	flags.StringVar((*string)(&f.options.Encoding), "encoding", string(api.EncodingF32),
		"encoding of signatures, deltas and served models: f32, i8 or packed")
	flags.IntVar(&f.options.SignatureSize, "signature-size", task.DefaultSignatureSize, "element count of a signature")
	flags.DurationVar(&f.options.OperationInterval, "operation-interval", 4*time.Second,
		"mean time between operator merges and splits; 0 for none")
	flags.DurationVar(&f.options.RecoveryTimeout, "recovery-timeout", time.Minute, "time that the cluster has to recover from a fault")
	flags.Uint64Var(&f.options.PrivacyWindowSeconds, "privacy-window-s", 0,
		"make the task differentially private, with a window of this many `seconds`")
	flags.BoolVar(&f.options.OmitsAudit, "no-audit", false,
		"create the task without working models, as in production, and omit the checks that read them")
	flags.IntVar(&f.options.LostNodeCount, "lost-nodes", 0, "number of endpoints that may still be down at the end")
	flags.StringSliceVar(&f.faultNames, "faults", listFaultNames(), "fault `names` for the command's own cluster, or "+noFaults)
	flags.StringVar(&f.reportFile, "report", "", "`file` for the JSON report, which has a series by second")
	flags.StringSliceVar(&f.otherTaskNames, "other-tasks", nil, "`names` of further tasks, each with the same load and its own checks")
	command.MarkFlagsMutuallyExclusive("faults", "endpoints")
	command.MarkFlagsMutuallyExclusive("faults", "operator-dir")
	return command
}

func listFaultNames() []string {
	var names []string
	for _, kind := range verify.ListProcessFaults() {
		names = append(names, kind.Name)
	}
	return names
}

func (f *verifyFlags) selectFaults() ([]verify.FaultKind, error) {
	const minNodeCount = 3
	known := listFaultNames()
	var kinds []verify.FaultKind
	for _, name := range f.faultNames {
		if index := slices.Index(known, name); index >= 0 {
			kinds = append(kinds, verify.ListProcessFaults()[index])
		} else if name != noFaults {
			return nil, fmt.Errorf("--faults: unknown fault %q, expected %s or %s", name, strings.Join(known, ", "), noFaults)
		}
	}
	if nodeCount := f.cluster.local.NodeCount; len(kinds) > 0 && nodeCount < minNodeCount {
		return nil, fmt.Errorf("%d nodes tolerate no fault: pass --nodes %d or more, or --faults %s", nodeCount, minNodeCount, noFaults)
	}
	return kinds, nil
}

func (f *verifyFlags) listTaskNames() []string {
	return append([]string{cmp.Or(f.cluster.taskName, api.DefaultTaskName)}, f.otherTaskNames...)
}

func (f *verifyFlags) validateTaskNames() error {
	names := f.listTaskNames()
	for index, name := range names {
		if err := api.ValidateTaskName(name); err != nil {
			return fmt.Errorf("--other-tasks: %w", err)
		}
		if slices.Contains(names[:index], name) {
			return fmt.Errorf("--other-tasks: task %q is selected twice", name)
		}
	}
	return nil
}

func (f *verifyFlags) runVerify(ctx context.Context, output io.Writer) (err error) {
	const maxIdleConnectionsPerNode = 256
	kinds, err := f.selectFaults()
	if err = errors.Join(err, f.options.Validate(), f.validateTaskNames(), checkReportDirectory(f.reportFile)); err != nil {
		return err
	}
	target, err := f.cluster.openTarget(ctx, nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	options := f.options
	options.AdminToken = target.Credentials.AdminToken
	options.IssueClientToken = target.Credentials.IssueClientToken
	if target.Credentials.Signer != nil {
		options.IssueCohortToken = target.Credentials.IssueCohortToken
	}
	options.HTTPClient = &http.Client{Transport: &http.Transport{
		TLSClientConfig:     &tls.Config{RootCAs: target.Credentials.RootCAs, ClientSessionCache: tls.NewLRUClientSessionCache(0)},
		MaxIdleConnsPerHost: maxIdleConnectionsPerNode,
	}}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var runs []*verify.Run
	for index, name := range f.listTaskNames() {
		options.Endpoints, options.Seed = api.FormatTaskURLs(target.ClusterEndpoints, name), f.options.Seed+uint64(index)
		run, err := verify.Start(ctx, options)
		if err != nil {
			return err
		}
		runs = append(runs, run)
	}
	fmt.Fprintf(output, "running %g check-ins a second against %d nodes for %v\n", options.Rate, len(options.Endpoints), options.Duration)
	if target.Local == nil {
		syncutil.Sleep(ctx, options.Duration)
	} else {
		verify.NewInjector(runs[0], processCluster{target.Local}, runs[1:]...).InjectFaults(kinds)
	}
	reports := make([]*verify.Report, len(runs))
	var finishing sync.WaitGroup
	for index, run := range runs {
		finishing.Go(func() { reports[index] = run.Finish() })
	}
	finishing.Wait()
	if err := ctx.Err(); err != nil {
		return err
	}
	return f.writeReports(output, reports)
}

// writeReports takes one report for each of listTaskNames, and fails unless all have passed.
func (f *verifyFlags) writeReports(output io.Writer, reports []*verify.Report) (err error) {
	combined := *reports[0]
	combined.OtherTasks = map[string]*verify.Report{}
	for index, name := range f.listTaskNames() {
		if index > 0 {
			fmt.Fprintf(output, "\ntask %s:\n", name)
			combined.OtherTasks[name], combined.Passed = reports[index], combined.Passed && reports[index].Passed
		}
		err = errors.Join(err, reports[index].WriteSummary(output))
	}
	if !combined.Passed {
		err = errors.Join(err, errors.New("the history violates a guarantee"))
	}
	return errors.Join(err, writeReport(f.reportFile, &combined))
}

// processCluster gives the fault injector access to the nodes' files.
type processCluster struct{ *localcluster.Cluster }

func (c processCluster) GetDataDirectory(nodeID uint64) (vfs.FS, string) {
	return vfs.Default, c.GetNodes()[nodeID-1].DataDirectory
}

func describeMember(node localcluster.Node, err error) (api.Member, error) {
	return api.Member{NodeID: node.ID, PeerAddress: node.PeerAddress}, err
}

func (c processCluster) StartNewNode() (api.Member, error) {
	return describeMember(c.AddNode(uint64(len(c.GetNodes()) + 1)))
}

func (c processCluster) ReplaceNode(nodeID uint64) (api.Member, error) {
	return describeMember(c.Cluster.ReplaceNode(nodeID))
}
