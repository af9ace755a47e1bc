package migration

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/migration/format4pb"
)

// These name the vectors of format 4 that the registry replaces. The ID of a group follows a prefix.
const coverageName, retainedPrefix, retainedCoveragePrefix = "coverage", "retained_", "retained_coverage_"

var routingPrefixes = []string{coverageName, retainedPrefix, "pinned_", "pending_", "neighbor"}

// convertToEntries makes an entry of each served, retained and checkpoint model, and drops the pins and the comparisons.
// The entries of one group are in the order of its checkpoints, and its head is the last.
func convertToEntries(c *conversion) error {
	for _, seed := range c.seeds {
		if seed.record.Spare {
			continue
		}
		if err := errors.Join(c.convertHead(seed), c.convertCheckpoints(seed)); err != nil {
			return fmt.Errorf("convert the models of group %d: %w", seed.record.Id, err)
		}
		for _, retained := range seed.oldCheck.RetainedModels {
			seed.record.FormerEntries = append(seed.record.FormerEntries, c.convertRetainedModel(seed.oldRecord, retained))
		}
		seed.record.Vectors = slices.DeleteFunc(seed.record.Vectors, func(vector *ledgerpb.NamedVector) bool {
			return slices.ContainsFunc(routingPrefixes, func(prefix string) bool { return strings.HasPrefix(vector.Name, prefix) })
		})
	}
	return nil
}

// convertHead gives a model without a coverage one around its group's centroid.
func (c *conversion) convertHead(seed *seedConversion) error {
	record, state := seed.oldRecord, seed.oldState
	if record.ReleasedVersion == 0 {
		return nil
	}
	head := newEntry(&ledgerpb.EntryID{
		Group: record.Id, Version: c.catalog.Version, Index: uint32(len(record.Checkpoints)),
	}, record, seed.oldCheck)
	seed.record.Head, head.Mass = head, state.Optimizer.GetReleasedMass()
	var err error
	if seed.record.ServedModel, err = c.repairVariances(record.ServedModel); err != nil {
		return err
	}
	if state.CentroidClient.GetShare() >= minDominantShare {
		return nil
	}
	if head.Region != nil {
		head.Noisy = registry.IsNoisy(head.SquaredNorm, state.SquaredRadius.GetValue())
		return nil
	}
	if c.definition.Privacy != nil || state.CentroidMass == 0 {
		return nil
	}
	values, err := c.readVector(record.Centroid)
	if err != nil {
		return ignoreLoss(err)
	}
	centroid := registry.Centroid{
		Values: values[:c.layout.SignatureSize], Noise: state.CentroidNoise, SquaredRadius: state.SquaredRadius.GetValue(),
	}
	if coverage := registry.NewCoverage(centroid, nil); coverage.Region != nil {
		head.SquaredNorm, head.Noisy = coverage.SquaredNorm, coverage.IsNoisy
		head.Region, err = c.addVector(coverage.Region.(registry.Values))
	}
	return err
}

// newEntry returns the entry of a model whose coverage, if any, is in record and check. Only a checked group stored one.
func newEntry(id *ledgerpb.EntryID, record *format4pb.Seed, check *format4pb.CheckState) *ledgerpb.Entry {
	entry := &ledgerpb.Entry{Id: id}
	if record != nil {
		entry.Region, entry.SquaredNorm = findVector(record, coverageName), check.SquaredCentroidNorm
	}
	entry.Checked = entry.Region != nil
	return entry
}

func (c *conversion) convertRetainedModel(holder *format4pb.Seed, retained *format4pb.RetainedModel) *ledgerpb.FormerEntry {
	return &ledgerpb.FormerEntry{
		Model: findVector(holder, fmt.Sprint(retainedPrefix, retained.Group)),
		Entry: &ledgerpb.Entry{
			Id:     &ledgerpb.EntryID{Group: retained.Group, Version: c.catalog.Version},
			Region: findVector(holder, fmt.Sprint(retainedCoveragePrefix, retained.Group)), SquaredNorm: retained.SquaredCentroidNorm,
			Mass: retained.Support, Checked: true,
		},
	}
}

func (c *conversion) convertCheckpoints(seed *seedConversion) error {
	// Release 0.3.0 stored the checkpoint of an approval after that of a merge in the same epoch, which has a later version.
	oldCheckpoints := slices.SortedStableFunc(slices.Values(seed.oldRecord.Checkpoints), func(left, right *format4pb.Checkpoint) int {
		return cmp.Compare(left.Version, right.Version)
	})
	slices.SortStableFunc(seed.record.Checkpoints, func(left, right *ledgerpb.Checkpoint) int {
		return cmp.Compare(left.Version, right.Version)
	})
	for index, checkpoint := range seed.record.Checkpoints {
		old := oldCheckpoints[index]
		id := &ledgerpb.EntryID{Group: seed.record.Id, Version: checkpoint.Version, Index: uint32(index)}
		var err error
		if checkpoint.Entry, err = convertSavedEntry(id, old.Successor); err != nil {
			return err
		}
		if checkpoint.ServedModel, err = c.repairVariances(checkpoint.ServedModel); err != nil {
			return err
		}
		if checkpoint.Merged == nil {
			checkpoint.Successor = nil // It held only the coverage.
			continue
		}
		merged := checkpoint.Merged
		if merged.Head, err = convertSavedEntry(&ledgerpb.EntryID{Group: merged.Id, Version: c.catalog.Version}, old.Merged); err != nil {
			return err
		}
		for _, retained := range seed.oldCheck.RetainedModels {
			if retained.Group == merged.Id {
				merged.Head = c.convertRetainedModel(seed.oldRecord, retained).Entry
			}
		}
		if merged.ServedModel, err = c.repairVariances(merged.ServedModel); err != nil {
			return err
		}
		if merged.Vectors, merged.Check = nil, nil; checkpoint.Successor != nil {
			checkpoint.Successor.Vectors, checkpoint.Successor.Check = nil, nil
		}
	}
	return nil
}

// convertSavedEntry returns the entry of a checkpoint's model, whose coverage is in saved. saved may be nil.
func convertSavedEntry(id *ledgerpb.EntryID, saved *format4pb.Seed) (*ledgerpb.Entry, error) {
	check, err := format4pb.Decode[format4pb.CheckState](saved.GetCheck())
	if err != nil {
		return nil, err
	}
	return newEntry(id, saved, check), nil
}

// repairVariances returns the digest of the model with each negative variance set to 1. Release 0.1.x stored such models.
func (c *conversion) repairVariances(digest []byte) ([]byte, error) {
	if len(c.layout.Statistics) == 0 {
		return digest, nil
	}
	model, err := c.readVector(digest)
	if err != nil || !c.layout.ResetNegativeVariances(model) {
		return digest, ignoreLoss(err)
	}
	return c.addVector(model)
}

// ignoreLoss returns nil for errLost, since a discard recovers the vector later.
func ignoreLoss(err error) error {
	if errors.Is(err, errLost) {
		return nil
	}
	return err
}
