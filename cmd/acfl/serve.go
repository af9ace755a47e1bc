package main

import (
	"cmp"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/serve/daemon"
)

func newServeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "serve",
		Short: "Run one node",
		Long: `Run one node, with logs on standard error. SIGHUP reloads certificates, client keys and operator tokens.
SIGTERM and SIGINT drain the node and hand over its leadership. The exit status is 1 if the node failed.`,
		Args: cobra.NoArgs,
	}
	path := command.Flags().String("config", "", "the node's TOML `file`, as \"acfl init\" writes it")
	trustedIncarnation := command.Flags().String("trust-disk", "",
		"count this node's own disk in the one start after `INCARNATION`, which its alarm names; an older image of the disk can then lose updates")
	zone := command.Flags().String("zone", "", "`name` of this node's zone, in place of the one in --config")
	markRequired(command, "config")
	command.RunE = func(command *cobra.Command, _ []string) error {
		reloads := make(chan os.Signal, 1)
		signal.Notify(reloads, syscall.SIGHUP)
		defer signal.Stop(reloads)
		settings, err := config.Load(*path)
		if err != nil {
			return err
		}
		settings.Zone = cmp.Or(*zone, settings.Zone)
		logOptions := &slog.HandlerOptions{Level: settings.Log.Level}
		var handler slog.Handler = slog.NewJSONHandler(command.ErrOrStderr(), logOptions)
		if settings.Log.Format == "text" {
			handler = slog.NewTextHandler(command.ErrOrStderr(), logOptions)
		}
		daemon.RaiseGOMAXPROCS()
		daemon.SetSoftMemoryLimit(settings.Limits.MemoryBytes)
		return daemon.Run(command.Context(), daemon.Options{
			Config: settings, Version: version, Logger: slog.New(handler), Reloads: reloads, TrustedIncarnation: *trustedIncarnation,
		})
	}
	return command
}
