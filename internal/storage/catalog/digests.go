package catalog

import (
	"slices"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/storage/blob"
)

// catalogDigests lists the chunks that one catalog refers to. Digests may repeat, also between the lists.
type catalogDigests struct {
	// Every node reads the common chunks, and stores a copy of them. The others are stored as fragments.
	common []blob.Digest
	// Clients can still ask for the downloadable chunks after a later version has replaced them.
	downloadable, internal []blob.Digest
}

// listDispersed returns the chunks of which no node needs a copy.
func (d catalogDigests) listDispersed() []blob.Digest {
	return blob.Subtract(slices.Concat(d.downloadable, d.internal), d.common)
}

// ListDigests returns the digest of every chunk that view refers to. Digests may repeat.
func ListDigests(view *ledger.View) []blob.Digest {
	d := listDigests(view)
	return slices.Concat(d.common, d.downloadable, d.internal)
}

func listDigests(view *ledger.View) (d catalogDigests) {
	d.common = appendDigests(nil, listDefinitionParts(view.Control.Task)...)
	for _, seed := range view.Catalog.Seeds {
		d.addSeed(seed)
	}
	return d
}

// addSeed accepts nil.
func (d *catalogDigests) addSeed(seed *ledgerpb.Seed) {
	if seed == nil {
		return
	}
	d.common = appendDigests(d.common, seed.Centroid)
	d.internal = appendDigests(d.internal, seed.WorkingModel)
	d.addEntry(seed.ServedModel, seed.Head)
	for _, former := range seed.FormerEntries {
		d.addEntry(former.Model, former.Entry)
	}
	for _, base := range seed.Bases {
		d.internal = appendDigests(d.internal, base.Body)
	}
	downloadableNames := listDownloadableNames(seed)
	for _, vector := range seed.Vectors {
		if slices.Contains(downloadableNames, vector.Name) {
			d.downloadable = appendDigests(d.downloadable, vector.Digest)
		} else {
			d.internal = appendDigests(d.internal, vector.Digest)
		}
	}
	for _, checkpoint := range seed.Checkpoints {
		d.addEntry(checkpoint.ServedModel, checkpoint.Entry)
		d.addSeed(checkpoint.Merged)
		d.addSeed(checkpoint.Successor)
	}
}

func (d *catalogDigests) addEntry(model []byte, entry *ledgerpb.Entry) {
	d.common, d.downloadable = appendDigests(d.common, entry.GetRegion()), appendDigests(d.downloadable, model)
}

func listDownloadableNames(seed *ledgerpb.Seed) []string {
	group := engine.Group{Vectors: map[string]engine.Vector{}}
	for _, vector := range seed.Vectors {
		group.Vectors[vector.Name] = nil
	}
	return group.ListDownloadableNames()
}

func appendDigests(digests []blob.Digest, manifests ...[]byte) []blob.Digest {
	for _, manifest := range manifests {
		digests = blob.Manifest(manifest).AppendDigests(digests)
	}
	return digests
}
