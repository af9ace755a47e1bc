package main

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/serve/daemon"
	"github.com/acfl/acfl/internal/serve/provision"
)

type initResult struct {
	ClusterID         string     `json:"cluster_id"`
	OperatorDirectory string     `json:"operator_dir"`
	Nodes             []initNode `json:"nodes"`
}

type initNode struct {
	ID          uint64 `json:"id"`
	URL         string `json:"url"`
	PeerAddress string `json:"peer_address"`
	Directory   string `json:"directory"`
}

// defineInitCommand makes command call write with --output-dir, list the nodes that write returns, and print nextStep.
func defineInitCommand(command *cobra.Command, nextStep string,
	write func(directory string, arguments []string) (*provision.Inventory, []provision.Node, error),
) *cobra.Command {
	directory := command.Flags().String("output-dir", "", "`directory` of the cluster's files")
	markRequired(command, "output-dir")
	return defineCommand(command, func(_ context.Context, arguments []string) (initResult, error) {
		inventory, nodes, err := write(*directory, arguments)
		if err != nil {
			return initResult{}, err
		}
		result := initResult{ClusterID: inventory.ClusterID, OperatorDirectory: filepath.Join(*directory, provision.OperatorDirectory)}
		for _, node := range nodes {
			result.Nodes = append(result.Nodes, initNode{
				ID: node.ID, URL: inventory.GetURL(node), PeerAddress: node.GetPeerAddress(),
				Directory: provision.GetNodeDirectory(*directory, node.ID),
			})
		}
		return result, nil
	}, func(output io.Writer, result initResult) {
		fmt.Fprintln(output, "NODE\tURL\tPEER ADDRESS\tDIRECTORY")
		for _, node := range result.Nodes {
			fmt.Fprintf(output, "%d\t%s\t%s\t%s\n", node.ID, node.URL, node.PeerAddress, node.Directory)
		}
		fmt.Fprintf(output, "\n%s\nKeep %s private; the other commands take it as --operator-dir.\n", nextStep, result.OperatorDirectory)
	})
}

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Write the configuration, keys and initial data of a new cluster",
		Long: `Write the configuration, keys and initial data of a new cluster with TLS and authentication:
one directory for each node, and one for the operator. Existing files are never overwritten.
Use an even number of nodes, at least 4: only then can every majority restart without an operator. A cluster of one node cannot grow.`,
		Example: "  acfl init --output-dir cluster --hosts 10.0.0.1,10.0.0.2,10.0.0.3,10.0.0.4 --public-names acfl.example.com",
	}
	hosts := command.Flags().StringSlice("hosts", nil,
		fmt.Sprintf("the nodes, as `HOST[:PORT]`,...; clients use PORT (default %d) and peers the next port", provision.DefaultHTTPPort))
	publicNames := command.Flags().StringSlice("public-names", nil,
		"further DNS `names` or addresses for every certificate, such as a load balancer's")
	zones := command.Flags().StringSlice("zones", nil,
		"zone `names`, assigned to the hosts in turn; each zone must hold under half of the nodes")
	markRequired(command, "hosts")
	command.AddCommand(newInitNodeCommand(), newInitRenewCommand(), newInitAuthorityCommand())
	return defineInitCommand(command,
		"Move each node's directory to its machine, and run there: acfl serve --config DIRECTORY/"+provision.ConfigFile,
		func(directory string, _ []string) (*provision.Inventory, []provision.Node, error) {
			inventory := &provision.Inventory{Secure: true, PublicNames: *publicNames}
			var voters []api.Member
			for index, host := range *hosts {
				node, err := provision.ParseNode(uint64(index+1), host)
				if err != nil {
					return nil, nil, fmt.Errorf("--hosts: %w", err)
				}
				if len(*zones) > 0 {
					node.Zone = strings.TrimSpace((*zones)[index%len(*zones)])
				}
				inventory.Nodes = append(inventory.Nodes, node)
				voters = append(voters, api.Member{NodeID: node.ID, Zone: node.Zone})
			}
			if err := checkZones(voters); err != nil {
				return nil, nil, fmt.Errorf("--zones: %w", err)
			}
			if nodeCount := len(inventory.Nodes); nodeCount > 1 && nodeCount%2 == 1 {
				command.PrintErrf("An even number of nodes is recommended. With %d of %d down, the restart of another waits for them or for --trust-disk.\n", nodeCount/2, nodeCount)
			}
			return inventory, inventory.Nodes, provision.CreateCluster(directory, inventory, nil, daemon.FormatData)
		})
}

func newInitNodeCommand() *cobra.Command {
	command := &cobra.Command{Use: "node NODE_ID HOST[:PORT]", Short: "Write the directory of an added or replacement node"}
	zone := command.Flags().String("zone", "", "`name` of the node's zone; required if the cluster has zones")
	return defineInitCommand(command,
		`Move the directory to its machine and start the node. Then run "acfl member add" or "acfl member replace".`,
		func(directory string, arguments []string) (*provision.Inventory, []provision.Node, error) {
			nodeID, err := parseID("NODE_ID", arguments[0])
			if err != nil {
				return nil, nil, err
			}
			node, err := provision.ParseNode(nodeID, arguments[1])
			if err != nil {
				return nil, nil, err
			}
			node.Zone = *zone
			inventory, err := provision.AddNode(directory, node, nil)
			return inventory, []provision.Node{node}, err
		})
}

// defineClusterUpdate is defineInitCommand for a change of every node's files.
func defineClusterUpdate(
	command *cobra.Command, nextStep string, update func(directory string) (*provision.Inventory, error),
) *cobra.Command {
	return defineInitCommand(command, nextStep, func(directory string, _ []string) (*provision.Inventory, []provision.Node, error) {
		inventory, err := update(directory)
		if err != nil {
			return nil, nil, err
		}
		return inventory, inventory.Nodes, nil
	})
}

func newInitRenewCommand() *cobra.Command {
	return defineClusterUpdate(&cobra.Command{Use: "renew", Short: "Issue a new certificate and key for every node"},
		"Copy each node.pem and node-key.pem to its machine, and send the node SIGHUP.", provision.RenewCertificates)
}

func newInitAuthorityCommand() *cobra.Command {
	return defineClusterUpdate(&cobra.Command{
		Use: "authority", Short: "Create a new certificate authority, trusted beside the current one",
	},
		`Copy shared/ca.pem to every node and client, and restart the nodes one at a time. Then run "acfl init renew".`,
		provision.RotateAuthority)
}
