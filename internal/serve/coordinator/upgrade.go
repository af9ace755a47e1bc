package coordinator

import (
	"context"
	"slices"

	"github.com/acfl/acfl/api"
)

// requireFormat refuses a request that nodes of a ledger format before version could not apply. subject names what it contains.
func (c *Coordinator) requireFormat(version uint32, subject string) error {
	if view := c.Ledger.GetView(); !view.IsFormatActive(version) {
		return api.NewProblem(api.CodeUnavailable, "%s needs ledger format %d, and the cluster has format %d until every node is upgraded and an epoch is published",
			subject, version, view.Control.FormatVersion)
	}
	return nil
}

// requireUpgradedVoters refuses a request that installs a first catalog, which would stop the nodes of an earlier release.
func (c *Coordinator) requireUpgradedVoters(ctx context.Context) error {
	outdated, err := c.Epochs.WaitForOutdatedVoters(ctx)
	if len(outdated) > 0 {
		return api.NewProblem(api.CodeOperationRejected, "nodes %v run an earlier release; upgrade them first", outdated)
	}
	return err
}

// checkRemovalDuringUpgrade refuses to remove the last node of an earlier release, which must lead for as long as it runs.
func (c *Coordinator) checkRemovalDuringUpgrade(ctx context.Context, nodeID uint64) error {
	if slices.Equal(c.Epochs.ListOutdatedVoters(ctx), []uint64{nodeID}) {
		return api.NewProblem(api.CodeOperationRejected, "node %d is the last one of an earlier release; upgrade it first, or stop it if the others are a majority", nodeID)
	}
	return nil
}
