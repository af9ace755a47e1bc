package coordinator

import (
	"context"
	"errors"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// RecordPublication precedes the publication of head, a model of group. It fails if that model is too close to a public one.
// It records nothing while a member runs release 0.4.0.
func (c *Coordinator) RecordPublication(ctx context.Context, group uint64, head api.Head) error {
	if view, err := c.readTaskView(ctx); err != nil || !view.HasFormat6() {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
	publication := &ledgerpb.Publication{Group: group, Version: head.Version, ContributionVersion: head.ContributionVersion}
	_, err := c.Ledger.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_RecordPublication{RecordPublication: publication}})
	if errors.Is(err, ledger.ErrRejected) {
		return api.NewProblem(api.CodeOperationRejected, "group %d: %v", group, err)
	}
	return err
}

// listPublishedVersions returns api.GroupList.PublishedVersions.
func listPublishedVersions(view *ledger.View) map[uint64]uint64 {
	versions := map[uint64]uint64{}
	for _, publication := range view.Control.Task.GetPublications() {
		versions[publication.Group] = publication.Version
	}
	return versions
}
