package main

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
)

func newEventsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "events",
		Short: "List merges, splits, retirements and other ordered events",
		Long:  "List merges, splits, retirements and other ordered events, each with its cause. --json adds the full evidence.",
	}
	after := command.Flags().Uint64("after", 0, "list only events with a higher `sequence` number")
	reference := command.Flags().String("group", "", "list only the events of this `group`")
	return defineOperatorCommand(command, func(call operatorCall) (api.EventList, error) {
		if !command.Flags().Changed("group") {
			events, err := call.admin.ListEvents(call.ctx, *after)
			return api.EventList{Events: events}, err
		}
		group, err := call.resolveGroup("--group", *reference)
		if err != nil {
			return api.EventList{}, err
		}
		events, err := call.admin.ListGroupEvents(call.ctx, group, *after)
		return api.EventList{Events: events}, err
	}, func(output io.Writer, list api.EventList) { printEvents(output, list.Events) })
}

func printEvents(output io.Writer, events []api.Event) {
	fmt.Fprintln(output, "SEQUENCE\tTIME\tTASK TIME\tSOURCE\tTYPE\tDESCRIPTION")
	for _, event := range events {
		fmt.Fprintf(output, "%d\t%s\t%s\t%s\t%s\t%s\n", event.Sequence, formatTime(event.Time), formatSeconds(event.TaskTimeSeconds),
			event.Source, event.Type, event.Description)
	}
}

// formatTime returns the local time, or "-" for the zero time.
func formatTime(value time.Time) string {
	if value.IsZero() {
		return "-"
	}
	return value.Local().Format(time.RFC3339)
}

func printEvent(output io.Writer, event api.Event) { printEvents(output, []api.Event{event}) }

// printLaterDiscards prints to the standard error what the epochs after that of first have discarded of the held updates.
func printLaterDiscards(call operatorCall, first api.Event) error {
	events, err := call.admin.ListEvents(call.ctx, first.Sequence)
	if events = slices.DeleteFunc(events, func(event api.Event) bool { return event.Type != api.EventDiscard }); len(events) > 0 {
		table := tabwriter.NewWriter(call.command.ErrOrStderr(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "Later epochs have also discarded held updates:")
		printEvents(table, events)
		err = table.Flush()
	}
	return err
}

// defineOperation makes command submit the operation that build returns, and print its event.
func defineOperation(command *cobra.Command, build func(operatorCall) (api.Operation, error)) *cobra.Command {
	return defineOperatorCommand(command, func(call operatorCall) (api.Event, error) {
		operation, err := build(call)
		if err != nil {
			return api.Event{}, err
		}
		defer call.showProgress()()
		event, err := call.admin.Operate(call.ctx, operation)
		if err == nil && operation.Type == api.EventDiscard {
			err = printLaterDiscards(call, event)
		}
		return event, err
	}, printEvent)
}
