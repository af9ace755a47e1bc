package node

import (
	"context"
	"errors"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/transport"
)

const upgradeRetryInterval, upgradeTimeout = 250 * time.Millisecond, time.Minute

// methodConfirmFormat succeeds on a node that knows format 6.
var methodConfirmFormat = transport.Method{Name: "node.v1.ConfirmFormat6"}

// confirmFormat returns the errors of the members that do not confirm format 6.
func (n *Node) confirmFormat(ctx context.Context) (err error) {
	for _, member := range n.ledger.Replica.GetStatus().Members {
		_, memberErr := n.transport.Call(ctx, member.NodeID, methodConfirmFormat, nil)
		err = errors.Join(err, memberErr)
	}
	return err
}

// selectFirstFormat returns the format of a cluster's first command. An absent founder does not keep it in the earlier one.
func (n *Node) selectFirstFormat(ctx context.Context) uint32 {
	if _, isRefused := errors.AsType[*transport.RemoteError](n.confirmFormat(ctx)); isRefused {
		return ledger.BaseFormatVersion
	}
	return ledger.FormatVersion
}

// upgradeFormat raises the ledger's format if this node leads while every member runs this release.
func (n *Node) upgradeFormat(ctx context.Context) {
	hasFormat := func(view *ledger.View) bool { return view.Control.FormatVersion >= ledger.BaseFormatVersion }
	if _, err := n.ledger.WaitForView(ctx, hasFormat); err != nil {
		return
	}
	// It fails only once ctx has ended.
	_ = syncutil.RepeatUntilSuccess(ctx, upgradeRetryInterval, func() error {
		if _, err := n.ledger.Replica.WaitForLeadership(ctx); err != nil || n.ledger.GetView().HasFormat6() {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, upgradeTimeout)
		defer cancel()
		if err := n.confirmFormat(ctx); err != nil {
			return err
		}
		if err := n.ledger.UpgradeFormat(ctx); err != nil {
			return err
		}
		n.options.Logger.Info("upgraded the stored format", "format_version", ledger.FormatVersion)
		return nil
	})
}
