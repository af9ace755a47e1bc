package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/tools/sizing"
)

func newPlanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "plan",
		Short: "Print the nodes, disk, memory and network that a load needs",
		Long: `Print the nodes, disk, memory and network that one task needs. It calls no cluster.
It selects the smallest even number of nodes that use at most 80% of their cores and links while one of three zones is down.`,
		Example: "  acfl plan --parameters 6400000 --groups 240 --rate 667 --clients 20000000",
	}
	var load sizing.Load
	flags := command.Flags()
	flags.IntVar(&load.ParameterCount, "parameters", 0, "`count` of the model's trainable parameters")
	flags.IntVar(&load.GroupCount, "groups", 0, "group `count`")
	flags.Float64Var(&load.UploadsPerSecond, "rate", 0, "peak `uploads` a second")
	flags.IntVar(&load.ClientCount, "clients", 2_000_000, "`count` of the clients that ever upload")
	flags.Float64Var(&load.UploadBytes, "upload-bytes", 0,
		"`size` of an update (default: 1 bit a parameter, or 8 below 500,000 parameters)")
	flags.Float64Var(&load.DownloadBytes, "download-bytes", 0,
		"`size` of the downloads for each update (default: 2 bits a parameter, or 8)")
	coreCount := flags.Uint("cores", 8, "core `count` of a node")
	linkRate := flags.Uint("link-mb-s", 400, "`MB/s` that a node can send")
	nodeCount := flags.Int("nodes", 0, "node `count`, instead of the selected one")
	markRequired(command, "parameters", "groups", "rate")
	command.MarkFlagsMutuallyExclusive("nodes", "cores")
	command.MarkFlagsMutuallyExclusive("nodes", "link-mb-s")
	return defineCommand(command, func(context.Context, []string) (sizing.Estimate, error) {
		estimator, err := sizing.NewEstimator(load)
		switch {
		case err != nil:
			return sizing.Estimate{}, err
		case !flags.Changed("nodes"):
			return estimator.SelectCluster(float64(*coreCount), 1e6*float64(*linkRate))
		case *nodeCount < 1 || *nodeCount > consensus.MaxMemberCount:
			return sizing.Estimate{}, fmt.Errorf("--nodes is %d, expected 1 to %d", *nodeCount, consensus.MaxMemberCount)
		}
		return estimator.EstimateCluster(*nodeCount), nil
	}, printEstimate)
}

func printEstimate(output io.Writer, estimate sizing.Estimate) {
	formatBytes := func(byteCount int64) string { return fmt.Sprintf("%.1f GB", float64(byteCount)/1e9) }
	disk := estimate.Disk
	fmt.Fprintf(output, "Nodes\t%d, each with:\n", estimate.NodeCount)
	fmt.Fprintf(output, "Disk\t%s: ledger %s, groups %s, payloads %s; %s in use with all up\n",
		formatBytes(disk.TotalBytes), formatBytes(disk.LedgerBytes), formatBytes(disk.GroupBytes), formatBytes(disk.PayloadBytes),
		formatBytes(disk.UsedBytes))
	// AcflMemoryHeadroomLow fires at 70% of the machine's memory.
	fmt.Fprintf(output, "Memory\t%s, with limits.memory_bytes = %d\n", formatBytes(estimate.MemoryBytes*3/2), estimate.MemoryBytes)
	printUsage := func(title string, usage sizing.Usage) {
		fmt.Fprintf(output, "%s\t%.1f busy cores; sends %.1f MB/s, of which %.1f to other nodes\n",
			title, usage.CoreCount, usage.SentBytesPerSecond/1e6, usage.PeerBytesPerSecond/1e6)
	}
	printUsage("All up", estimate.AllUp)
	if downCount := estimate.NodeCount - estimate.ZoneDown.RunningCount; downCount > 0 {
		printUsage(fmt.Sprintf("%d down", downCount), estimate.ZoneDown)
	}
}
