package engine

import (
	"context"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// A new group starts from the entry that its centroid is offered, since a step from any other would be far worse for its clients.
// A child does not start from an unchecked entry of a third live group, since nothing shows that group to be honest.

// addChild creates the group of the child of a split. undone is the fold that the split undoes, or nil.
func (e *Editor) addChild(ctx context.Context, change grouping.Change, undone *Fold) error {
	parent := e.state.Groups[change.Group]
	vectors, err := inheritVectors(ctx, parent)
	if err != nil {
		return err
	}
	child := &Group{
		Head: parent.Head, Vectors: vectors, Check: parent.Check.NewChild(),
		CreatedVersion: e.state.Version, ReleasedVersion: parent.ReleasedVersion,
	}
	e.state.Groups[change.Child] = child
	loaded, err := e.state.loadRegistry(ctx)
	if err != nil {
		return err
	}
	centroid := e.state.Pool.GetSeed(change.Child).GetCentroid()
	offer := e.state.selectOffer(loaded, parent.Head, registry.Client{Signature: centroid, Decides: true})
	publisher := offer.ID.Group
	if !offer.IsChecked && publisher != change.Group && publisher != parent.Head.ID.Group && e.state.Groups[publisher] != nil {
		offer = &registry.Entry{Model: e.state.InitialModel}
	}
	if undone != nil && undone.hasCurrentEntry(e.state.Pool.GetSeed(change.Group)) {
		offer = undone.Entry
	}
	child.Check.KeepsInheritedModel = e.state.hasPublishersFormerClients(change.Child, loaded.GetAnchor(offer.ID), offer.ID.Group)
	child.Checkpoints = e.state.listReturnedCheckpoints(undone, offer)
	inheritedMass := e.state.getTrainedMass(change.Group)
	e.editSeed(change.Child, func(state *grouping.SeedState) {
		if offer.ID != parent.Head.ID {
			if child.Head, child.ReleasedVersion, inheritedMass = offer, 0, offer.Mass; !offer.ID.IsInitial() {
				child.ReleasedVersion = e.state.Version
			}
			child.restartCandidate(child.ReleasedVersion)
			child.resetLearner(state)
		}
		state.Optimizer.InheritedMass = inheritedMass
	})
	return nil
}

// hasPublishersFormerClients reports whether anchor, which is nil or that of an entry of publisherID, is clearly nearer to the group id than to
// that group. Two halves of one community are about equally near.
// The larger side of a split stays in the parent, even if its clients have only just arrived or changed their data.
func (s *State) hasPublishersFormerClients(id uint64, anchor []float32, publisherID uint64) bool {
	measureSquaredDistance := func(seed *grouping.Seed) float64 {
		return float64(tensor.SquaredDistance(anchor, seed.GetCentroid())) - seed.GetState().CentroidNoise
	}
	publisher := s.Pool.GetSeed(publisherID)
	return anchor != nil && publisher != nil && 2*max(measureSquaredDistance(s.Pool.GetSeed(id)), 0) < measureSquaredDistance(publisher)
}

// adoptOffer precedes the first release of a group with the initial model. If most of its updates were trained from
// another entry, it makes the one that its centroid is offered the candidate. It reports whether it did.
func (e *Epoch) adoptOffer(ctx context.Context, seed *grouping.Seed, group *Group) (bool, error) {
	isFirstRelease := e.isReleasePlanned[seed.ID] && group.Head.ID.IsInitial() && group.Check.CandidateVersion == 0
	if !isFirstRelease || seed.GetState().CentroidMass == 0 || e.previous.Privacy != nil || !e.hasMostlyForeignBases(seed) {
		return false, nil
	}
	loaded, err := e.loadRegistry(ctx)
	if err != nil {
		return false, err
	}
	offer := loaded.SelectOffer(group.Head.ID, registry.Client{Signature: seed.GetCentroid()})
	if offer != nil {
		// No snapshot is kept, so every base but the initial model counts as this one.
		group.Vectors[CandidateModel], group.Check.CandidateVersion = offer.Model, e.version
	}
	return offer != nil, nil
}

// hasMostlyForeignBases reports whether most of the buffered and the new updates of seed were not trained from the initial model.
func (e *Epoch) hasMostlyForeignBases(seed *grouping.Seed) bool {
	buffer, indexes := seed.GetState().Aggregator.Buffer, e.batchIndexes[seed.ID]
	var initialCount float64
	for _, base := range buffer.Bases {
		if base.Initial {
			initialCount += float64(buffer.UpdateCount) * base.Weight / buffer.CoefficientSum
		}
	}
	for _, index := range indexes {
		if e.describeUpdate(seed, &e.updates[index]).IsBaseInitial {
			initialCount++
		}
	}
	return 2*initialCount < float64(buffer.UpdateCount)+float64(len(indexes))
}
