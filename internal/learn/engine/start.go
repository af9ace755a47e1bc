package engine

import (
	"context"
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// A new group starts from the entry that its centroid is offered, since a step from any other would be far worse for its clients.
// A child does not start from the unchecked head of a third group, since nothing shows that group to be honest.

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
	publisher := e.state.Groups[offer.ID.Group]
	if !offer.IsChecked && publisher != nil && publisher != parent && offer.ID.Group != parent.Head.ID.Group && offer.ID == publisher.Head.ID {
		offer = &registry.Entry{Model: e.state.InitialModel}
	}
	if undone != nil && undone.hasCurrentEntry(e.state.Pool.GetSeed(change.Group)) {
		offer = undone.Entry
	}
	if child.Check.KeepsInheritedModel, err = e.state.hasPublishersFormerClients(ctx, change.Child, offer); err != nil {
		return err
	}
	if child.Check.KeepsInheritedModel && offer.ID != parent.Head.ID {
		child.setPausedEntry(offer.ID) // The publisher's latest entry need not cover the child.
	}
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

// hasPublishersFormerClients reports whether the anchor of head, or that of a periodic checkpoint of its publisher, is clearly nearer to
// the group id than to that publisher. The larger side of a split stays in the parent, even if its clients have only just arrived or
// changed their data. They can have moved the anchor of head, which follows them sooner than its model.
func (s *State) hasPublishersFormerClients(ctx context.Context, id uint64, head *registry.Entry) (bool, error) {
	publisher := s.Groups[head.ID.Group]
	// The head of a young group can be hardly trained, and the publisher's later ones then suit the child better.
	if publisher == nil || s.TaskTime-s.Pool.GetSeed(head.ID.Group).GetState().CreatedAt < s.Pool.GetConfig().SupportHalfLifeSeconds {
		return false, nil
	}
	entries := []*registry.Entry{head}
	for _, checkpoint := range publisher.Checkpoints {
		if checkpoint.Fold == nil { // That of a fold can be of any age.
			entries = append(entries, checkpoint.Entry)
		}
	}
	loaded, err := registry.Registry{}.AddEntries(ctx, entries...)
	return slices.ContainsFunc(loaded.ListAnchors(), func(anchor []float32) bool {
		measureSquaredDistance := func(seed *grouping.Seed) float64 {
			return float64(tensor.SquaredDistance(anchor, seed.GetCentroid())) - seed.GetState().CentroidNoise
		}
		return 2*max(measureSquaredDistance(s.Pool.GetSeed(id)), 0) < measureSquaredDistance(s.Pool.GetSeed(head.ID.Group))
	}), err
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
