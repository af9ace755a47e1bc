package ledger

import (
	"cmp"
	"slices"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// View is an immutable copy of the ledger's cached state.
type View struct {
	Control  *ledgerpb.Control
	Catalog  *ledgerpb.Catalog
	Counters Counters
	// FormerCatalogs are those of the recent versions and of the backups in progress, oldest first.
	FormerCatalogs []*ledgerpb.Catalog
	// SealedUpdates are the updates of Control.Sealed, and those of one group are in the order of acceptance.
	SealedUpdates []*ledgerpb.Update
	// UnsealedBatches have the held updates and those of the open epoch, oldest epoch first.
	UnsealedBatches []*ledgerpb.UpdateBatch
	// SealedReports are its reports, in order of client key.
	SealedReports []*ledgerpb.Report

	lineage
}

// Counters count updates and clients since the task was created.
type Counters struct {
	Accepted, Applied, Discarded, Clients uint64
	Activity                              grouping.Activity
}

// CountActiveClients returns the number of known clients that have not departed.
func (c Counters) CountActiveClients() uint64 { return c.Clients - c.Activity.DepartedCount }

// DecodeCounters is the inverse of Counters.Encode.
func DecodeCounters(record *ledgerpb.Counters) Counters {
	return Counters{
		Accepted:  record.GetAcceptedUpdateCount(),
		Applied:   record.GetAppliedUpdateCount(),
		Discarded: record.GetDiscardedUpdateCount(),
		Clients:   record.GetClientCount(),
		Activity: grouping.Activity{
			DepartedCount: record.GetDepartedClientCount(), LastDepartedIndex: record.GetLastDepartedIndex(),
			IdleCount: record.GetIdleClientCount(), LastIdleIndex: record.GetLastIdleIndex(),
			PeriodStartMilliseconds: record.GetPeriodStartMilliseconds(),
		},
	}
}

// Encode returns the stored form of the counters.
func (c Counters) Encode() *ledgerpb.Counters {
	return &ledgerpb.Counters{
		AcceptedUpdateCount:  c.Accepted,
		AppliedUpdateCount:   c.Applied,
		DiscardedUpdateCount: c.Discarded,
		ClientCount:          c.Clients,

		DepartedClientCount: c.Activity.DepartedCount, LastDepartedIndex: c.Activity.LastDepartedIndex,
		IdleClientCount: c.Activity.IdleCount, LastIdleIndex: c.Activity.LastIdleIndex,
		PeriodStartMilliseconds: c.Activity.PeriodStartMilliseconds,
	}
}

// HasTask reports whether a task was created or restored.
func (v *View) HasTask() bool {
	return v.Control.Task != nil
}

// GetOpenEpoch returns the epoch that accepts updates.
func (v *View) GetOpenEpoch() uint64 {
	if v.Control.Sealed != nil {
		return v.Catalog.Version + 2
	}
	return v.Catalog.Version + 1
}

// GetSealedTaskTime returns the task time, in milliseconds, at which the sealed epoch is published.
func (v *View) GetSealedTaskTime() uint64 {
	return v.Catalog.TaskTimeMilliseconds + v.Control.Sealed.GetElapsedMilliseconds()
}

// FindSeed returns the live seed with that ID, or nil.
func (v *View) FindSeed(id uint64) *ledgerpb.Seed {
	index, found := slices.BinarySearchFunc(v.Catalog.Seeds, id, func(seed *ledgerpb.Seed, id uint64) int {
		return cmp.Compare(seed.Id, id)
	})
	if !found {
		return nil
	}
	return v.Catalog.Seeds[index]
}

// ResolveGroup returns the live group that id is or was folded into, or nil if id never was a group.
func (v *View) ResolveGroup(id uint64) *ledgerpb.Seed {
	for v.successors[id] != 0 {
		id = v.successors[id]
	}
	if seed := v.FindSeed(id); seed != nil && !seed.Spare {
		return seed
	}
	return nil
}

// IsDiscardAllowed reports whether an operator let the sealed epoch be published without its unrecoverable payloads.
func (v *View) IsDiscardAllowed() bool {
	return slices.ContainsFunc(v.Control.PendingOperations, func(operation *ledgerpb.Operation) bool {
		return operation.DiscardEpoch == v.Catalog.Version+1
	})
}

func (v *View) getNamespace() uint32 {
	return v.Control.Task.GetNamespace()
}
