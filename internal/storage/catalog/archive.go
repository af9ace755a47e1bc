package catalog

import (
	"context"
	"maps"
	"slices"

	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
)

const (
	// Smaller models take little space, and are released so often that their fragments would cost much traffic.
	minArchivedModelBytes = 1 << 20
	// With fewer voters a fragment is a whole copy.
	minArchivingVoterCount = 5
)

// ArchiveFormerModels returns group, the result of stepping the group id of state, with a dispersed copy in place of models
// that no longer have to be on every node. A group keeps about twenty of them, each whole on every node otherwise.
// The copy has another digest, so the whole ones are collected by the usual rule, and only after the fragments are durable.
func (b *Batch) ArchiveFormerModels(ctx context.Context, state *State, id uint64, group *engine.Group) (*engine.Group, error) {
	if group == nil || !CanArchiveModels(state.Layout, len(state.View.Control.Voters)) {
		return group, nil
	}
	archived := *group
	archived.Vectors, archived.Checkpoints = maps.Clone(group.Vectors), slices.Clone(group.Checkpoints)
	if err := b.archiveVectors(ctx, state, state.Groups[id], &archived); err != nil || !isCheckpointArchivalDue(state, id) {
		return &archived, err
	}
	b.archiveCheckpoint(ctx, archived.Checkpoints)
	return &archived, nil
}

// archiveVectors replaces the vectors of group that clients could download in previous, and that only the owner will read from now on.
func (b *Batch) archiveVectors(ctx context.Context, state *State, previous, group *engine.Group) error {
	wasDownloadable, isDownloadable := indexDownloadableDigests(previous), indexDownloadableDigests(group)
	for name, vector := range group.Vectors {
		stored, _ := vector.(blobVector)
		if !wasDownloadable[string(stored.digest)] || isDownloadable[string(stored.digest)] {
			continue
		}
		values, err := stored.ReadValues(ctx)
		if err != nil {
			return err
		}
		if engine.IsSnapshot(name) {
			stored.digest = b.addBlob(encodeRoundedModel(values, state.Task.InitialParameters, state.Layout.Geometry))
		} else {
			stored.digest = b.addBlob(encodeVector(archivedVectorHeader, values))
		}
		group.Vectors[name] = stored
	}
	return nil
}

func indexDownloadableDigests(group *engine.Group) map[string]bool {
	digests := map[string]bool{}
	addDigest := func(vector engine.Vector) {
		if stored, isStored := vector.(blobVector); isStored {
			digests[string(stored.digest)] = true
		}
	}
	for _, name := range group.ListDownloadableNames() {
		addDigest(group.Vectors[name])
	}
	for _, entry := range group.ListEntries() {
		addDigest(entry.Model)
	}
	return digests
}

// isCheckpointArchivalDue selects the groups in rotation, because their checkpoints all age in the same minute.
func isCheckpointArchivalDue(state *State, id uint64) bool {
	groups := state.Pool.ListGroups()
	index := slices.IndexFunc(groups, func(seed *grouping.Seed) bool { return seed.ID == id })
	return (uint64(index)+state.GetVersion())%engine.EpochsPerArchivedCheckpoint == 0
}

// archiveCheckpoint replaces at most one of checkpoints. It skips one that cannot be read, which a later epoch tries again.
func (b *Batch) archiveCheckpoint(ctx context.Context, checkpoints []*engine.Checkpoint) {
	var err error
	for index, checkpoint := range checkpoints {
		if stored, isStored := checkpoint.Entry.Model.(blobVector); !isStored || stored.originalDigest != nil {
			continue
		}
		archived := *checkpoint
		if archived.Entry, err = b.archiveEntry(ctx, archived.Entry); err == nil && archived.Fold != nil {
			archived.Fold = new(*archived.Fold)
			archived.Fold.Entry, err = b.archiveEntry(ctx, archived.Fold.Entry)
		}
		if err == nil {
			checkpoints[index] = &archived
			return
		}
	}
}

// archiveEntry returns entry with an exact copy of its stored model, of which no node stores more than a fragment.
func (b *Batch) archiveEntry(ctx context.Context, entry *registry.Entry) (*registry.Entry, error) {
	values, err := entry.Model.ReadValues(ctx)
	if err != nil {
		return nil, err
	}
	stored, digest := entry.Model.(blobVector), b.AddArchived(encodeVector(archivedVectorHeader, values))
	return entry.ReplaceStorage(blobVector{store: stored.store, digest: digest, originalDigest: stored.digest}), nil
}
