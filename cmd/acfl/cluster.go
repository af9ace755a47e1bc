package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/internal/base/atomicfile"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/serve/dashboard"
	"github.com/acfl/acfl/internal/tools/localcluster"
)

const (
	defaultBasePort = 7400
	// defaultEndpoint is node 1 of "acfl cluster up".
	defaultEndpoint           = "http://127.0.0.1:7400"
	operatorDirectoryVariable = "ACFL_OPERATOR_DIR"
)

func newClusterCommand() *cobra.Command {
	var options localcluster.Options
	var asJSON bool
	up := &cobra.Command{
		Use:   "up",
		Short: "Run a cluster of node processes on loopback until interrupted",
		Long: `Run a cluster of node processes on loopback until interrupted. Once it is ready, DATA_DIR/cluster.json
lists each node's URL, process ID and command. A node that exits is not restarted; its command restarts it.
The same --data-dir again restarts the same cluster.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runLocalCluster(command, options, asJSON) },
	}
	flags := up.Flags()
	flags.IntVar(&options.NodeCount, "nodes", 3, "node count")
	flags.StringVar(&options.DataDirectory, "data-dir", "",
		"`directory` for the cluster's files (default: a temporary one, removed at exit)")
	flags.IntVar(&options.BasePort, "base-port", defaultBasePort, "first of N HTTP ports, which N peer ports follow; 0 selects free ports")
	flags.BoolVar(&options.Secure, "secure", false, "use TLS and tokens")
	interval := flags.Duration("epoch-interval", config.DefaultEpochInterval, "epoch_interval of a new cluster's nodes")
	options.Configure = func(c *config.Config) { c.EpochInterval.Duration = *interval }
	flags.BoolVar(&asJSON, "json", false, "print cluster.json once the cluster is ready")
	return newParentCommand("cluster", "Run a local cluster, or check every node of a cluster", up, newClusterStatusCommand())
}

func runLocalCluster(command *cobra.Command, options localcluster.Options, asJSON bool) (err error) {
	cluster, err := localcluster.Start(command.Context(), options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	description := localcluster.Description{
		Nodes: cluster.GetNodes(), OperatorDirectory: cluster.GetOperatorDirectory(), CredentialFiles: cluster.CredentialFiles,
	}
	path := filepath.Join(cluster.Directory, localcluster.DescriptionFile)
	if err := atomicfile.Write(path, func(file io.Writer) error { return printJSON(file, description) }); err != nil {
		return err
	}
	if asJSON {
		err = printJSON(command.OutOrStdout(), description)
	} else {
		printClusterDescription(command.OutOrStdout(), description)
	}
	if err == nil {
		<-command.Context().Done()
	}
	return errors.Join(err, os.Remove(path))
}

func printClusterDescription(output io.Writer, description localcluster.Description) {
	for _, node := range description.Nodes {
		fmt.Fprintf(output, "Node %d: %s, log %s\n", node.ID, node.URL, node.LogFile)
	}
	fmt.Fprintf(output, "Dashboard: %s%s\n", description.Nodes[0].URL, dashboard.Path)
	fmt.Fprintf(output, "The cluster is ready; Ctrl-C stops it. The other commands reach it with --operator-dir %q\n",
		description.OperatorDirectory)
}
