package catalog

import (
	"bytes"
	"context"
	"fmt"

	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// vectorHeader starts the blob of any vector but an engine.Rounded, which is stored as it is:
//
//	"vec" | format version (1) | little-endian float32 values
var vectorHeader = []byte{'v', 'e', 'c', 1}

// archivedVectorHeader differs only so that the same values get another digest.
var archivedVectorHeader = []byte{'a', 'r', 'c', 1}

func encodeVector(header []byte, values []float32) []byte {
	return bytes.Join([][]byte{header, tensor.AliasFloats(values)}, nil)
}

func decodeVector(data []byte) ([]float32, error) {
	values, found := bytes.CutPrefix(data, vectorHeader)
	if !found {
		values, found = bytes.CutPrefix(data, archivedVectorHeader)
	}
	if !found {
		return nil, fmt.Errorf("vector blob does not start with %q", vectorHeader)
	}
	return tensor.DecodeFloats(values)
}

// ReadValues implements engine.Vector.
func (v blobVector) ReadValues(ctx context.Context) ([]float32, error) {
	if v.part.length > 0 {
		return v.store.readRange(ctx, v.digest, v.part)
	}
	rounded, err := v.readRounded(ctx)
	if err != nil {
		return nil, err
	}
	if rounded != nil {
		return rounded.ReadValues(ctx)
	}
	return v.store.ReadVector(ctx, v.digest)
}

// StreamValues implements engine.Stream.
func (v blobVector) StreamValues(ctx context.Context, visit func(offset int, values []float32)) error {
	rounded, err := v.readRounded(ctx)
	if err != nil {
		return err
	}
	if rounded != nil {
		return rounded.StreamValues(ctx, visit)
	}
	values, err := v.ReadValues(ctx)
	if err == nil {
		visit(0, values)
	}
	return err
}

// readRounded returns nil if the vector is exact.
func (v blobVector) readRounded(ctx context.Context) (*engine.Rounded, error) {
	data, err := v.store.ReadBlob(ctx, v.digest)
	if err != nil || !tensor.IsRoundedModel(data) {
		return nil, err
	}
	if state := v.store.GetLoaded(); state != nil {
		return &engine.Rounded{Data: data, Reference: state.Task.InitialParameters}, nil
	}
	// A node that starts while a centroid is lost loads no state until the recovery.
	definition, err := v.store.ReadTask(ctx, v.store.ledger.GetView().Control.Task)
	if err != nil {
		return nil, err
	}
	return &engine.Rounded{Data: data, Reference: definition.InitialParameters}, nil
}
