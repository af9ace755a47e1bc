package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/client"
)

// operatorRetryTimeout outlasts an election, and still reports an unreachable cluster promptly.
const operatorRetryTimeout = 8 * time.Second

// newParentCommand returns a command that only holds subcommands. Unlike cobra's default, it fails on an unknown one.
func newParentCommand(use, short string, children ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: use, Short: short, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(children...)
	return command
}

// defineCommand makes command print the result of run with printText, or as JSON with --json.
// Tab characters in the text separate aligned columns. The words of command.Use after the name are the arguments.
func defineCommand[Result any](
	command *cobra.Command, run func(ctx context.Context, arguments []string) (Result, error), printText func(io.Writer, Result),
) *cobra.Command {
	asJSON := command.Flags().Bool("json", false, "print the result as JSON")
	command.Args = validateArgumentCount
	command.RunE = func(command *cobra.Command, arguments []string) error {
		result, err := run(command.Context(), arguments)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command.OutOrStdout(), result)
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		printText(table, result)
		return table.Flush()
	}
	return command
}

func validateArgumentCount(command *cobra.Command, arguments []string) error {
	expectedCount := len(strings.Fields(command.Use)) - 1
	if len(arguments) == expectedCount || (len(arguments) > expectedCount && strings.HasSuffix(command.Use, "...")) {
		return nil
	}
	return fmt.Errorf("expected %d arguments, got %q; usage: %s", expectedCount, arguments, command.UseLine())
}

func printJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// operatorCall is the context of a command that calls a running cluster.
type operatorCall struct {
	ctx       context.Context
	command   *cobra.Command
	admin     *client.Admin
	target    *clusterTarget
	arguments []string
}

// defineOperatorCommand is defineCommand with the connection flags.
func defineOperatorCommand[Result any](
	command *cobra.Command, run func(operatorCall) (Result, error), printText func(io.Writer, Result),
) *cobra.Command {
	var flags connectionFlags
	flags.registerFlags(command)
	command.Flags().Lookup("operator-dir").Usage += " (default: $" + operatorDirectoryVariable + ")"
	command.Flags().Lookup("endpoints").Usage += " (default: those of the operator directory, or " + defaultEndpoint + ")"
	return defineCommand(command, func(ctx context.Context, arguments []string) (result Result, err error) {
		flags.operatorDirectory = cmp.Or(flags.operatorDirectory, os.Getenv(operatorDirectoryVariable))
		if flags.operatorDirectory == "" && len(flags.endpoints) == 0 {
			flags.endpoints = []string{defaultEndpoint}
		}
		target, err := flags.loadTarget(false)
		if err != nil {
			return result, err
		}
		admin, err := target.newAdmin(target.Endpoints, operatorRetryTimeout)
		if err != nil {
			return result, err
		}
		defer admin.Close()
		result, err = run(operatorCall{ctx: ctx, command: command, admin: admin, target: target, arguments: arguments})
		return result, addHint(err)
	}, printText)
}

func (t *clusterTarget) newAdmin(endpoints []string, retryTimeout time.Duration) (*client.Admin, error) {
	return client.NewAdmin(client.Options{
		Endpoints: endpoints, RootCAs: t.Credentials.RootCAs, RetryTimeout: retryTimeout,
	}, t.Credentials.AdminToken)
}

// parseID parses the positional argument name as a positive integer.
func parseID(name, text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil || id == 0 {
		return 0, fmt.Errorf("%s must be a positive integer, got %q", name, text)
	}
	return id, nil
}

// markRequired panics on an undefined flag, which is a programming error.
func markRequired(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}
