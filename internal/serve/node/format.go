package node

import (
	"context"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/transport"
)

const upgradeRetryInterval, upgradeTimeout = 250 * time.Millisecond, time.Minute

// methodConfirmFormat succeeds on a node that knows format 6.
var methodConfirmFormat = transport.Method{Name: "node.v1.ConfirmFormat6"}

// upgradeFormat raises the ledger's format if this node leads while every member runs this release.
func (n *Node) upgradeFormat(ctx context.Context) {
	// It fails only once ctx has ended.
	_ = syncutil.RepeatUntilSuccess(ctx, upgradeRetryInterval, func() error {
		if _, err := n.ledger.Replica.WaitForLeadership(ctx); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, upgradeTimeout)
		defer cancel()
		// A cluster without a format version gets the latest one with its first command.
		if view, err := n.ledger.ReadView(ctx); err != nil || view.Control.FormatVersion != ledger.BaseFormatVersion {
			return err
		}
		for _, member := range n.ledger.Replica.GetStatus().Members {
			if _, err := n.transport.Call(ctx, member.NodeID, methodConfirmFormat, nil); err != nil {
				return err
			}
		}
		if err := n.ledger.UpgradeFormat(ctx); err != nil {
			return err
		}
		n.options.Logger.Info("upgraded the stored format", "format_version", ledger.FormatVersion)
		return nil
	})
}
