package main

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
)

func newEventsCommand() *cobra.Command {
	command := &cobra.Command{Use: "events", Short: "List merges, splits, retirements and other ordered events"}
	after := command.Flags().Uint64("after", 0, "list only events with a higher `sequence` number")
	return defineOperatorCommand(command, func(call operatorCall) (api.EventList, error) {
		events, err := call.admin.ListEvents(call.ctx, *after)
		return api.EventList{Events: events}, err
	}, func(output io.Writer, list api.EventList) { printEvents(output, list.Events) })
}

func printEvents(output io.Writer, events []api.Event) {
	fmt.Fprintln(output, "SEQUENCE\tVERSION\tTASK TIME\tSOURCE\tTYPE\tGROUP\tSUCCESSOR\tCHILD\tEVIDENCE")
	for _, event := range events {
		fmt.Fprintf(output, "%d\t%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", event.Sequence, event.Version, formatSeconds(event.TaskTimeSeconds),
			event.Source, event.Type, formatID(event.Group), formatID(event.Successor), formatID(event.Child), cmp.Or(string(event.Evidence), "-"))
	}
}

func printEvent(output io.Writer, event api.Event) { printEvents(output, []api.Event{event}) }

// defineOperation makes command submit the operation that build returns, and print its event.
func defineOperation(command *cobra.Command, build func(arguments []string) (api.Operation, error)) *cobra.Command {
	return defineOperatorCommand(command, func(call operatorCall) (api.Event, error) {
		operation, err := build(call.arguments)
		if err != nil {
			return api.Event{}, err
		}
		return call.admin.Operate(call.ctx, operation)
	}, printEvent)
}
