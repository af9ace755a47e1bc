package engine

import (
	"context"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
)

func (e *Epoch) AddDelta(sums Sums, updateIndex int, delta Delta) {
	const affectedIndex = 10
	if isPlanted("update left out of a sum") && updateIndex == affectedIndex {
		delta = make(Values, e.previous.Layout.ParameterCount)
	}
	if isPlanted("update summed twice") && updateIndex == affectedIndex {
		delta = repeatedDelta{delta}
	}
	e.original_AddDelta(sums, updateIndex, delta)
}

type repeatedDelta struct{ Delta }

func (d repeatedDelta) VisitValues(visit func(offset int, values []float32)) {
	d.Delta.VisitValues(visit)
	d.Delta.VisitValues(visit)
}

func (e *Epoch) releaseModel(ctx context.Context, seed *grouping.Seed, group *Group, aggregate *aggregator.Aggregate) error {
	served := group.Vectors[CandidateModel]
	if isPlanted("earlier buffers are released again") {
		repeated := *aggregate
		sum, err := group.Vectors[ReleasedSum].ReadValues(ctx)
		if err != nil {
			return err
		}
		for index, value := range aggregate.DeltaSum {
			sum[index] += value
		}
		repeated.DeltaSum, aggregate = sum, &repeated
	}
	err := e.original_releaseModel(ctx, seed, group, aggregate)
	if isPlanted("releases never change the served model") {
		group.Vectors[CandidateModel] = served
	}
	return err
}

func (e *Editor) ApplyOperation(ctx context.Context, operation api.Operation, findSplit SplitFinder) ([]Event, error) {
	successor := e.state.Groups[operation.Successor]
	events, err := e.original_ApplyOperation(ctx, operation, findSplit)
	for mutation, name := range map[string]string{"merge drops a working model": ReleasedSum, "merge drops a served model": CandidateModel} {
		if isPlanted(mutation) && err == nil && operation.Type == api.EventMerge {
			e.state.Groups[operation.Successor].Vectors[name] = successor.Vectors[name]
		}
	}
	return events, err
}

func inheritVectors(ctx context.Context, parent *Group) (map[string]Vector, error) {
	vectors, err := original_inheritVectors(ctx, parent)
	if buffer := parent.Vectors[BufferedSum]; isPlanted("child releases its parent's buffer") && buffer != nil {
		vectors[ReleasedSum], vectors[BufferedSum] = parent.Vectors[ReleasedSum], buffer
	}
	return vectors, err
}

func (e *Epoch) applyResult(ctx context.Context, seed *grouping.Seed, group *Group, trial *check.Trial, result *check.Result) error {
	if isPlanted("every trial releases its candidate") {
		result.Verdict, result.Fraction = check.Result_VERDICT_PASSED, 1
	}
	return e.original_applyResult(ctx, seed, group, trial, result)
}
