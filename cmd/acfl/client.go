package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
)

type clientChange struct {
	ClientID string `json:"client_id"`
	Result   string `json:"result"`
}

func newClientCommand() *cobra.Command {
	newChange := func(verb, result, short string, change func(*client.Admin, context.Context, string) error) *cobra.Command {
		return defineOperatorCommand(&cobra.Command{Use: verb + " CLIENT_ID", Short: short}, func(call operatorCall) (clientChange, error) {
			return clientChange{ClientID: call.arguments[0], Result: result}, change(call.admin, call.ctx, call.arguments[0])
		}, func(output io.Writer, change clientChange) {
			fmt.Fprintf(output, "Client %q is %s\n", change.ClientID, change.Result)
		})
	}
	show := defineOperatorCommand(&cobra.Command{
		Use: "show CLIENT_ID", Short: "Show a client's group, last receipt, block and next upload in one task",
	}, func(call operatorCall) (api.ClientStatus, error) {
		return call.admin.GetClientStatus(call.ctx, call.arguments[0])
	}, printClientStatus)
	return newParentCommand("client", "Show a client, or block, unblock or erase it in every task", show,
		newChange("block", "blocked", "Refuse a client's check-ins and uploads", (*client.Admin).BlockClient),
		newChange("unblock", "unblocked", "Reverse a block", (*client.Admin).UnblockClient),
		newChange("erase", "erased", "Delete a client's data, except its block, what deduplication needs, and its part of models, sums and shared centroids",
			(*client.Admin).EraseClient))
}

func printClientStatus(output io.Writer, status api.ClientStatus) {
	group, receipt := "-", "-"
	if last := status.Receipt; status.Group != nil {
		group = status.Group.String()
		receipt = fmt.Sprintf("sequence %d, epoch %d, %s ago",
			last.Sequence, last.Epoch, time.Duration(status.ReceiptAgeSeconds)*time.Second)
	} else if last != nil {
		receipt = fmt.Sprintf("sequence %d; the rest was erased", last.Sequence)
	}
	fmt.Fprintf(output, "Group\t%s\nLast receipt\t%s\nBlocked\t%t\nNext upload\t%s\n", group, receipt, status.Blocked, describeNextUpload(status))
}

func describeNextUpload(status api.ClientStatus) string {
	text := "now"
	switch {
	case status.Blocked:
		return "not while it is blocked"
	case status.Ended:
		return "not while the task is ended"
	case status.Deferral == api.DeferralIneligible:
		return "not while traffic_share excludes it (ineligible)"
	case status.Deferral != "":
		text = fmt.Sprintf("in %s at the earliest (%s)", time.Duration(status.NextUploadSeconds)*time.Second, status.Deferral)
	}
	if status.DependsOnAttributes {
		text += ", if its attributes meet the task's eligibility"
	}
	return text
}
