package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/serve/auth"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/serve/provision"
	"github.com/acfl/acfl/internal/tools/localcluster"
)

// clusterTarget is the cluster that a command calls.
type clusterTarget struct {
	// Endpoints include the base path of the selected task, and ClusterEndpoints do not.
	Endpoints        []string
	ClusterEndpoints []string
	Credentials      auth.Credentials
	// OperatorDirectory is empty unless --operator-dir selected the cluster.
	OperatorDirectory string
	// Local is nil unless the command started the cluster.
	Local *localcluster.Cluster
}

// Close stops the cluster if the command started it.
func (t *clusterTarget) Close() error {
	if t.Local == nil {
		return nil
	}
	return t.Local.Close()
}

// connectionFlags select a running cluster.
type connectionFlags struct {
	operatorDirectory string
	endpoints         []string
	taskName          string
	files             auth.CredentialFiles
}

func (f *connectionFlags) registerFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.operatorDirectory, "operator-dir", "",
		"operator `directory` from init or cluster up; supplies the endpoints and credentials")
	flags.StringSliceVar(&f.endpoints, "endpoints", nil, "comma-separated base `URLs` of a running cluster")
	flags.Func("task", "`name` of the task (default: the default task)", func(name string) error {
		f.taskName = name
		return api.ValidateTaskName(name)
	})
	flags.StringVar(&f.files.CAFile, "ca-file", "", "PEM `file` with the cluster's certificate authority (default: the system's)")
	flags.StringVar(&f.files.TokenFile, "token-file", "", "`file` with an operator token")
}

func (f *connectionFlags) selectTask(endpoints []string) []string {
	return api.FormatTaskURLs(endpoints, cmp.Or(f.taskName, api.DefaultTaskName))
}

// loadTarget reads the credentials. Explicit flags override the operator directory's values.
// The directory's signing key is read only if issuesClientTokens, as it normally moves to the operator's backend.
func (f *connectionFlags) loadTarget(issuesClientTokens bool) (*clusterTarget, error) {
	endpoints, files := f.endpoints, f.files
	if f.operatorDirectory != "" {
		inventory, err := provision.LoadInventory(f.operatorDirectory)
		if err != nil {
			return nil, fmt.Errorf("--operator-dir must be the %q subdirectory of a cluster's files: %w", provision.OperatorDirectory, err)
		}
		if len(endpoints) == 0 {
			endpoints = inventory.GetEndpoints()
		}
		defaults := inventory.GetCredentialFiles(f.operatorDirectory)
		files.CAFile, files.TokenFile = cmp.Or(files.CAFile, defaults.CAFile), cmp.Or(files.TokenFile, defaults.TokenFile)
		if issuesClientTokens {
			files.SigningKeyFile = cmp.Or(files.SigningKeyFile, defaults.SigningKeyFile)
		}
	}
	if len(endpoints) == 0 {
		return nil, errors.New("no cluster selected: pass --endpoints or --operator-dir")
	}
	credentials, err := files.Load()
	if err != nil {
		return nil, fmt.Errorf("load credentials: %w", err)
	}
	return &clusterTarget{
		Endpoints: f.selectTask(endpoints), ClusterEndpoints: endpoints, Credentials: credentials, OperatorDirectory: f.operatorDirectory,
	}, nil
}

// clusterFlags select the cluster of a load tool: its own by default, or a running one.
// The environment alone never selects one, so that load never reaches a production cluster implicitly.
type clusterFlags struct {
	connectionFlags
	local localcluster.Options
	// flagSet is nil for a command that always starts its own cluster.
	flagSet *pflag.FlagSet
}

var localClusterFlagNames = []string{"nodes", "secure", "data-dir"}

func (f *clusterFlags) registerFlags(command *cobra.Command, defaultNodeCount int) {
	f.connectionFlags.registerFlags(command)
	flags := command.Flags()
	flags.StringVar(&f.files.SigningKeyFile, "signing-key-file", "", "PEM `file` with the private key that signs client tokens")
	flags.IntVar(&f.local.NodeCount, "nodes", defaultNodeCount, "node count of the command's own local cluster")
	flags.BoolVar(&f.local.Secure, "secure", false, "use TLS and tokens in the command's own cluster")
	flags.StringVar(&f.local.DataDirectory, "data-dir", "",
		"`directory` that keeps the files of the command's own cluster (default: a temporary one)")
	f.flagSet = flags
	for _, local := range localClusterFlagNames {
		command.MarkFlagsMutuallyExclusive(local, "endpoints")
		command.MarkFlagsMutuallyExclusive(local, "operator-dir")
	}
}

// openTarget connects to the selected cluster, or starts one whose nodes configure (which may be nil) adjusts.
func (f *clusterFlags) openTarget(ctx context.Context, configure func(*config.Config)) (*clusterTarget, error) {
	defaultDirectory := os.Getenv(operatorDirectoryVariable)
	if len(f.endpoints) > 0 || f.operatorDirectory != "" {
		f.operatorDirectory = cmp.Or(f.operatorDirectory, defaultDirectory)
		return f.loadTarget(true)
	}
	if defaultDirectory != "" && f.flagSet != nil && !slices.ContainsFunc(localClusterFlagNames, f.flagSet.Changed) {
		return nil, fmt.Errorf("$%s is set, and this command creates a task and sends load: pass --operator-dir %q to use that cluster, or --nodes %d to start a local one",
			operatorDirectoryVariable, defaultDirectory, f.local.NodeCount)
	}
	options := f.local
	options.Configure = configure
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		return nil, fmt.Errorf("start local cluster: %w", err)
	}
	return &clusterTarget{
		Endpoints: f.selectTask(cluster.GetEndpoints()), ClusterEndpoints: cluster.GetEndpoints(),
		Credentials: cluster.Credentials, Local: cluster,
	}, nil
}
