// Package aggregator turns the accepted updates of one group into the Aggregate of a release.
// It owns the weights, the clipping and the release condition; the optimizer sees only the Aggregate.
//
//	plan        Aggregator.PlanBatch   needs no vector, so every node derives the same coefficients from the ledger
//	accumulate  Batch.AddDelta         runs in any order and on any node
//	commit      Batch.Commit           adds the epoch's sums to the group's buffer
//	release     Aggregator.Release     empties the buffer
//
// A committed coefficient is final: no later update changes it. Every committed update is buffered, released,
// or removed by a rollback or a discard, and State.CountUpdates reports each number. docs/training.md has the formulas.
package aggregator

//go:generate protoc --proto_path=../../.. --go_out=../../.. --go_opt=paths=source_relative internal/learn/aggregator/state.proto

import "github.com/acfl/acfl/internal/learn/tensor"

// Aggregator is a rule for aggregation. A private task uses Private, and any other Robust.
//
// A buffer consists of State.Buffer and of the vectors that ListVectorNames names, which the caller stores.
type Aggregator interface {
	ListVectorNames() []string
	// CountSumValues returns the most values that Batch.AddDelta allocates in one Sums, apart from one for each update.
	CountSumValues() int
	// PlanBatch plans the updates of one epoch, and does not modify state.
	// An update's coefficient is its weight over the sum of freshDivisor and its staleness.
	PlanBatch(state *State, freshDivisor float64, updates []Update) Batch
	IsReleasable(state *State) bool
	// LacksClients reports whether the buffer has twice the updates that a release needs, but from too few clients.
	LacksClients(state *State) bool
	// Release empties the releasable buffer of state. The caller then drops the buffer's vectors.
	Release(state *State, vectors Sums) *Aggregate
	// FoldBuffer sets the successor's buffer to (1 - foldWeight) times itself plus foldWeight times the folded one.
	// The result is the part of that mix of the two DeltaSum vectors that the new DeltaSum lacks, or nil.
	FoldBuffer(successor *State, successorVectors Sums, folded *State, foldedVectors Sums, foldWeight float64) (remainder []float32)
}

// Batch is the immutable plan for one group's updates of one epoch. An index is a position in those updates.
type Batch interface {
	// IsReleasable reports whether the buffer is releasable once every update is committed.
	IsReleasable() bool
	// NeedsPrediction reports whether the batch has updates, and the buffer then lacks clients because the group has no others.
	NeedsPrediction() bool
	AddDelta(sums Sums, index int, delta Delta)
	// Commit adds sums to the buffer's vectors, and returns the next state. Only the updates that are in sums count.
	Commit(vectors, sums Sums) *State
	// BuildEvidence returns the aggregate of sums alone, or nil if they have no contributor. It fails the release
	// condition, so it must not enter a model: it may only select among models that were already released.
	BuildEvidence(sums Sums) *Aggregate
}

// Update is an accepted update, without its delta.
type Update struct {
	Client uint64
	// Balance is in (0, 1].
	Balance, Norm, ExampleCount float64
	// Staleness is the released mass that the model of BaseVersion lacks.
	Staleness   float64
	BaseVersion uint64
	// These become Base.Lagging and Base.Initial.
	IsBaseLagging, IsBaseInitial bool
	// IsExcluded marks a delta that says nothing about the served model, and IsMisaligned one that is probably negated or random.
	IsExcluded, IsMisaligned bool
	// WasErased is set if the client was ever erased, so that the buffer may hold a contribution of it without its key.
	WasErased bool
	// IsFormat5 is set if the update was accepted while a node of release 0.4.0 could be a member.
	IsFormat5 bool
}

// Delta is a client's trained model minus its base model, in any encoding.
type Delta interface {
	// VisitValues calls visit for disjoint runs of the delta, outside which it is zero. visit must neither keep nor modify values.
	VisitValues(visit func(offset int, values []float32))
}

// rowDelta is a Delta that has a faster way to call geometry.AddRows for each of its runs.
type rowDelta interface {
	AddRows(geometry *tensor.Geometry, sum, squareSums []float32, coefficient float32)
}
