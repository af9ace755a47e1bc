package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
)

func newEpochCommand() *cobra.Command {
	discard := defineOperation(&cobra.Command{
		Use:   "discard EPOCH",
		Short: "Declare the unrecoverable updates of a stalled epoch lost",
		Long: `Declare the unrecoverable updates of a stalled epoch lost, so that publication resumes.
This drops acknowledged updates. It is needed only if a payload or a group's blob is permanently lost, or a sum is not finite;
the alarm in "acfl status" names the epoch. It is refused until every voter answers or is removed.`,
	}, func(call operatorCall) (api.Operation, error) {
		epoch, err := parseID("EPOCH", call.arguments[0])
		return api.Operation{Type: api.EventDiscard, Version: epoch}, err
	})
	var advance time.Duration
	flush := defineOperatorCommand(&cobra.Command{Use: "flush", Short: "Wait until every acknowledged update is published"},
		func(call operatorCall) (api.FlushReply, error) {
			defer call.showProgress()()
			return call.admin.Flush(call.ctx, api.FlushRequest{AdvanceSeconds: advance.Seconds()})
		},
		func(output io.Writer, reply api.FlushReply) {
			fmt.Fprintf(output, "Published version %d\n", reply.Version)
		})
	flush.Flags().DurationVar(&advance, "advance", 0,
		"add this to the task time, to replay a trace in compressed time; idle groups can retire")
	return newParentCommand("epoch", "Flush or discard an epoch", flush, discard)
}
