package engine

import (
	"context"
	"sync"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// Invariant: a model is rounded when the engine computes it, and never again. So a name, an entry and a checkpoint can
// share it, and a node stores exactly what the in-process simulator keeps. Sums of deltas are exact.

// Rounded is a model in the format of tensor.Geometry.RoundModel.
type Rounded struct {
	// Data is what a driver stores. Reference is the task's initial model.
	Data      []byte
	Reference []float32

	decoding sync.Once
	shared   []float32
}

// ReadValues implements Vector.
func (r *Rounded) ReadValues(ctx context.Context) ([]float32, error) {
	values := make([]float32, len(r.Reference))
	return values, r.StreamValues(ctx, func(offset int, run []float32) { copy(values[offset:], run) })
}

// StreamValues implements Stream.
func (r *Rounded) StreamValues(_ context.Context, visit func(offset int, values []float32)) error {
	return tensor.VisitRoundedModel(r.Data, r.Reference, visit)
}

// Stream is a Vector that can be read without a copy of all its values.
type Stream interface {
	// StreamValues calls visit for consecutive runs of the values. visit must neither keep nor modify them.
	StreamValues(ctx context.Context, visit func(offset int, values []float32)) error
}

// ShareValues returns the values of a vector that the engine has computed. All callers get the same slice.
func ShareValues(vector Vector) []float32 {
	rounded, isRounded := vector.(*Rounded)
	if !isRounded {
		return vector.(Values)
	}
	rounded.decoding.Do(func() { rounded.shared, _ = rounded.ReadValues(context.Background()) }) // RoundModel made its data.
	return rounded.shared
}

// newModel returns the model of version that has values, up to rounding. It may keep values.
func (s *State) newModel(values []float32, version uint64) Vector {
	// An audit of a private task measures the noise in a release, which rounding would distort beside a large value.
	if s.Privacy != nil {
		return Values(values)
	}
	return roundModel(s.Layout.Geometry, values, ShareValues(s.InitialModel), version)
}

func roundModel(geometry *tensor.Geometry, values, reference []float32, seed uint64) Vector {
	if data := geometry.RoundModel(values, reference, seed); data != nil {
		return &Rounded{Data: data, Reference: reference}
	}
	return Values(values)
}

func (e *Epoch) newModel(values []float32) Vector { return e.previous.newModel(values, e.version) }
