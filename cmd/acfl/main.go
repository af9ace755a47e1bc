// Command acfl runs and operates a replicated coordinator for asynchronous clustered federated learning.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// version is the newest entry of CHANGELOG.md.
const version = "0.4.0"

func main() {
	root := newRootCommand()
	ctx, stop := signal.NotifyContext(context.Background(), listInterruptSignals(root, os.Args[1:])...)
	// The first signal cancels ctx, so that the command cleans up. A second one ends the process.
	context.AfterFunc(ctx, stop)
	if err := root.ExecuteContext(ctx); err != nil {
		if ctx.Err() != nil && errors.Is(err, context.Canceled) {
			err = fmt.Errorf("interrupted by a signal: %w", err)
		}
		fmt.Fprintln(os.Stderr, "acfl:", err)
		os.Exit(1)
	}
}

// listInterruptSignals includes SIGHUP, except under nohup and for "acfl serve", which reloads on it.
func listInterruptSignals(root *cobra.Command, arguments []string) []os.Signal {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if command, _, err := root.Find(arguments); err == nil && command.Name() != "serve" && !signal.Ignored(syscall.SIGHUP) {
		signals = append(signals, syscall.SIGHUP)
	}
	return signals
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "acfl",
		Short: "A replicated coordinator for asynchronous clustered federated learning",
		Long: `acfl is a replicated coordinator for asynchronous clustered federated learning.
It finds the groups among its clients and trains one model for each group.

Start with "acfl demo", or with "acfl cluster up" for a local cluster of your own.`,
		Version:       version,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see %q)", err, command.CommandPath()+" --help")
	})
	addCommandGroup(root, "Run a cluster:", newClusterCommand(), newPlanCommand(), newInitCommand(), newServeCommand(), newTokenCommand())
	addCommandGroup(root, "Operate a cluster:",
		newTaskCommand(), newStatusCommand(), newGroupsCommand(), newEventsCommand(),
		newModelCommand(), newGroupCommand(), newReleaseCommand(),
		newSettingsCommand(), newClientCommand(), newEpochCommand(), newMemberCommand(),
		newBackupCommand(), newBackupsCommand(), newRestoreCommand(),
	)

	addCommandGroup(root, "Evaluate:", newDemoCommand(), newSimulateCommand(), newBenchCommand(), newVerifyCommand())
	root.AddCommand(newVersionCommand())
	return root
}

func newVersionCommand() *cobra.Command {
	return defineCommand(&cobra.Command{Use: "version", Short: "Print the version of this binary"},
		func(context.Context, []string) (map[string]string, error) {
			return map[string]string{"version": version}, nil
		}, func(output io.Writer, result map[string]string) {
			fmt.Fprintln(output, "acfl version", result["version"])
		})
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}
