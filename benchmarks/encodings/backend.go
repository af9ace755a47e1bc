package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/tools/simulate"
	"github.com/acfl/acfl/internal/tools/simulate/model"
)

// signatureCodec converts a client's signature into the one that the coordinator decodes.
type signatureCodec struct {
	// offset, if not nil, is added before the encoding.
	offset []float32
	dtype  tensor.DType
}

func (c signatureCodec) roundTrip(signature []float32) []float32 {
	if signature == nil {
		return nil
	}
	if c.offset != nil {
		signature = slices.Clone(signature)
		tensor.Axpy(1, c.offset, signature)
	}
	return roundTrip(signature, []int{len(signature)}, tensor.SelectSignatureDType(c.dtype, signature))
}

// encodedBackend passes every vector through its wire encoding.
type encodedBackend struct {
	simulate.Backend
	tensors                      []model.Tensor
	upload, download             tensor.DType
	task                         *task.Task
	packsUploads, packsDownloads bool
	signature                    signatureCodec
	// downloads maps the first element of a served model to its decoded copy, for one epoch.
	downloads sync.Map
}

func (b *encodedBackend) setEncodings(triple string) (err error) {
	names := strings.Split(triple, ",")
	if len(names) != 3 {
		return fmt.Errorf("%q is not UPLOAD,DOWNLOAD,SIGNATURE", triple)
	}
	b.packsUploads, b.packsDownloads = names[0] == string(api.EncodingPacked), names[1] == string(api.EncodingPacked)
	for i, dtype := range []*tensor.DType{&b.upload, &b.download, &b.signature.dtype} {
		if *dtype, err = tensor.GetDType(api.Encoding(names[i])); err != nil {
			return err
		}
	}
	return nil
}

func (b *encodedBackend) CheckIn(ctx context.Context, checkIn simulate.CheckIn) (simulate.Assignment, error) {
	b.encodeCheckIn(&checkIn)
	assignment, err := b.Backend.CheckIn(ctx, checkIn)
	if err != nil {
		return assignment, err
	}
	for _, parameters := range []*[]float32{&assignment.Parameters, &assignment.Head, &assignment.TrainingParameters} {
		if shared := *parameters; shared != nil {
			decode, _ := b.downloads.LoadOrStore(&shared[0], sync.OnceValue(func() []float32 { return b.downloadModel(shared) }))
			*parameters = decode.(func() []float32)()
		}
	}
	return assignment, nil
}

func (b *encodedBackend) encodeCheckIn(checkIn *simulate.CheckIn) {
	checkIn.Signature = b.signature.roundTrip(checkIn.Signature)
	if evaluate := checkIn.Evaluate; evaluate != nil {
		checkIn.Evaluate = func(parameters []float32) float32 { return evaluate(b.downloadModel(parameters)) }
	}
}

func (b *encodedBackend) downloadModel(parameters []float32) []float32 {
	if b.packsDownloads {
		return roundTripPackedModel(b.task, parameters)
	}
	return b.roundTripModel(parameters, func(shape []int) tensor.DType { return tensor.SelectModelDType(b.download, shape, false) })
}

func (b *encodedBackend) Upload(ctx context.Context, upload simulate.Upload) error {
	b.encodeCheckIn(&upload.CheckIn)
	if b.packsUploads {
		upload.Delta = roundTripPackedDelta(b.task, upload.Delta)
	} else {
		upload.Delta = b.roundTripModel(upload.Delta, func([]int) tensor.DType { return b.upload })
	}
	return b.Backend.Upload(ctx, upload)
}

func (b *encodedBackend) Flush(ctx context.Context, advanceSeconds float64) error {
	b.downloads.Clear()
	return b.Backend.Flush(ctx, advanceSeconds)
}

func (b *encodedBackend) roundTripModel(values []float32, selectDType func(shape []int) tensor.DType) []float32 {
	result := make([]float32, 0, len(values))
	for _, t := range b.tensors {
		result = append(result, roundTrip(values[len(result):][:t.CountElements()], t.Shape, selectDType(t.Shape))...)
	}
	return result
}

func roundTrip(values []float32, shape []int, dtype tensor.DType) []float32 {
	if dtype == tensor.F32 || values == nil {
		return values
	}
	const name = "values"
	var builder tensor.Builder
	builder.AddFloats(name, shape, values, dtype)
	return mustSucceed(mustSucceed(tensor.Parse(builder.Encode())).GetFloats(name, shape)).Decode()
}

// mustSucceed is for bodies that this program has encoded.
func mustSucceed[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}
