package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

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
	return newParentCommand("client", "Block, unblock or erase a client, in every task",
		newChange("block", "blocked", "Refuse a client's check-ins and uploads", (*client.Admin).BlockClient),
		newChange("unblock", "unblocked", "Reverse a block", (*client.Admin).UnblockClient),
		newChange("erase", "erased", "Delete what the cluster holds about a client, except what deduplication needs", (*client.Admin).EraseClient))
}
