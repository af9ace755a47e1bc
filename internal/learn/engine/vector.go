package engine

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// Vector refers to immutable values.
type Vector = registry.Vector

// Values is a Vector in memory. Every vector that the engine adds to a Group has this type, or is Rounded.
type Values = registry.Values

// The names of a group's vectors. They are stored, so they must never change.
const (
	// ReleasedSum is the initial model plus every released delta times its coefficient, and BufferedSum, if present,
	// is the same sum of the other applied deltas. Together they are the working model, which no optimizer state enters.
	// Only an audited task has ReleasedSum.
	ReleasedSum, BufferedSum = "working", aggregator.DeltaSum
	// CandidateModel is the model that the optimizer steps.
	CandidateModel = "candidate"
	// frozenModel is the candidate of the open trial, and passedModel awaits an operator's approval.
	frozenModel, passedModel = "frozen", "passed"
	// These are the fields of optimizer.Release.
	secondMoments, trailingModel, priorModel = "moments", "trailing", "prior"
	// trunkModel is the stored part of optimizer.Trunk.
	trunkModel = "trunk"
)

// IsDownloadable reports whether a check-in can name or read the vector with that name, so that every node needs it.
func IsDownloadable(name string) bool {
	return name == CandidateModel || name == frozenModel
}

// vectorPolicy defines what a split and a fold do to the vectors of one name. Under the zero policy,
// the child of a split and the successor of a fold lack the vector.
// The buffer's vectors have no policy: Editor.foldBuffers mixes them, and ReleasedSum.
type vectorPolicy struct {
	// isInherited shares the parent's vector with the child of a split.
	isInherited bool
	// foldVectors returns the successor's vector after a merge or a retirement. Nil is an absent vector.
	foldVectors func(ctx context.Context, successor, folded Vector, foldWeight float32) (Vector, error)
}

var vectorPolicies = map[string]vectorPolicy{
	ReleasedSum:           {isInherited: true, foldVectors: keepSuccessorVector},
	CandidateModel:        {isInherited: true, foldVectors: keepSuccessorVector},
	frozenModel:           {foldVectors: keepSuccessorVector},
	passedModel:           {foldVectors: keepSuccessorVector},
	laggingSnapshotPrefix: {isInherited: true, foldVectors: keepSuccessorVector},
	snapshotPrefix:        {isInherited: true, foldVectors: keepSuccessorVector},
	secondMoments:         {isInherited: true, foldVectors: mixVectors},
	velocityVector:        {foldVectors: mixVectors},
	formerParentModel:     {foldVectors: keepSuccessorVector},
	trunkModel:            {foldVectors: keepSuccessorVector},
	statisticsSum:         {foldVectors: keepSuccessorVector},
	rowEnergies:           {isInherited: true, foldVectors: mixVectors},
}

// newVectors returns the vectors of a group that starts from model.
func newVectors(model Vector) map[string]Vector { return map[string]Vector{CandidateModel: model} }

// CheckRequiredModels returns an error if the group lacks CandidateModel.
func (g *Group) CheckRequiredModels() error {
	if g.Vectors[CandidateModel] == nil {
		return fmt.Errorf("the required model %q is absent", CandidateModel)
	}
	return nil
}

func getPolicy(name string) vectorPolicy {
	return vectorPolicies[strings.TrimRight(name, "0123456789")]
}

// inheritVectors returns the vectors of a child of parent. Only the parent releases the buffered updates.
func inheritVectors(ctx context.Context, parent *Group) (map[string]Vector, error) {
	vectors := maps.Clone(parent.Vectors)
	maps.DeleteFunc(vectors, func(name string, _ Vector) bool { return !getPolicy(name).isInherited })
	// The sums of a private task are left out. A merge adds those instead of mixing them, so it would count the child's copy again.
	reader := vectorReader{ctx: ctx}
	child := Group{Vectors: vectors}
	child.updateReleasedSum(&reader, func(sum []float32) { reader.addVector(1, parent.Vectors[BufferedSum], sum) })
	return vectors, reader.err
}

// foldVectors returns the vectors of successor after it has taken over folded.
func foldVectors(ctx context.Context, successor, folded *Group, foldWeight float32) (map[string]Vector, error) {
	union, vectors := maps.Clone(folded.Vectors), map[string]Vector{}
	maps.Copy(union, successor.Vectors)
	for name := range union {
		policy := getPolicy(name)
		if policy.foldVectors == nil {
			continue
		}
		vector, err := policy.foldVectors(ctx, successor.Vectors[name], folded.Vectors[name], foldWeight)
		if err != nil {
			return nil, err
		}
		if vector != nil {
			vectors[name] = vector
		}
	}
	return vectors, nil
}

func keepSuccessorVector(_ context.Context, successor, _ Vector, _ float32) (Vector, error) {
	return successor, nil
}

// mixVectors returns (1 - foldWeight) * successor + foldWeight * folded, or successor if either is absent.
func mixVectors(ctx context.Context, successor, folded Vector, foldWeight float32) (Vector, error) {
	if successor == nil || folded == nil {
		return successor, nil
	}
	reader := vectorReader{ctx: ctx}
	values := reader.readVector(successor)
	tensor.Scale(1-foldWeight, values)
	reader.addVector(float64(foldWeight), folded, values)
	return Values(values), reader.err
}

// vectorReader keeps its first error in err, and reads nothing after it.
type vectorReader struct {
	ctx context.Context
	err error
}

// readVector returns the values of the first candidate that is present, or nil.
func (r *vectorReader) readVector(candidates ...Vector) (values []float32) {
	if index := slices.IndexFunc(candidates, func(vector Vector) bool { return vector != nil }); index >= 0 && r.err == nil {
		values, r.err = candidates[index].ReadValues(r.ctx)
	}
	return values
}

// addVector adds coefficient times vector to sum. An absent vector is zero.
func (r *vectorReader) addVector(coefficient float64, vector Vector, sum []float32) {
	r.visitVector(vector, func(offset int, values []float32) {
		tensor.Axpy(float32(coefficient), values, sum[offset:][:len(values)])
	})
}

// visitVector is Stream.StreamValues for any vector. It visits nothing of an absent one.
func (r *vectorReader) visitVector(vector Vector, visit func(offset int, values []float32)) {
	if stream, isStream := vector.(Stream); isStream && r.err == nil {
		r.err = stream.StreamValues(r.ctx, visit)
	} else if values := r.readVector(vector); values != nil {
		visit(0, values)
	}
}
