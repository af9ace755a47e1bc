package client

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// Defaults of Options. docs/encodings.md has the size and the cost of each encoding.
const (
	DefaultUploadEncoding    = api.EncodingI8
	DefaultDownloadEncoding  = api.EncodingI8
	DefaultSignatureEncoding = api.EncodingI8
	// MinPackedParameterCount is the size of a model from which uploads and downloads default to api.EncodingPacked instead.
	MinPackedParameterCount = 500_000
)

// ResolveEncodings returns o with the upload, download and signature encodings that apply to a model of parameterCount
// trainable parameters.
func (o Options) ResolveEncodings(parameterCount int) (Options, error) {
	for _, encoding := range []api.Encoding{o.Encoding, o.UploadEncoding, o.DownloadEncoding, o.SignatureEncoding} {
		if _, err := tensor.GetDType(encoding); err != nil {
			return o, err
		}
	}
	modelEncoding := o.Encoding
	if parameterCount >= MinPackedParameterCount {
		modelEncoding = cmp.Or(modelEncoding, api.EncodingPacked)
	}
	o.UploadEncoding = cmp.Or(o.UploadEncoding, modelEncoding, DefaultUploadEncoding)
	o.DownloadEncoding = cmp.Or(o.DownloadEncoding, modelEncoding, DefaultDownloadEncoding)
	// A signature decides the client's group, so it is never packed.
	if o.SignatureEncoding = cmp.Or(o.SignatureEncoding, o.Encoding); o.SignatureEncoding == "" ||
		o.SignatureEncoding == api.EncodingPacked {
		o.SignatureEncoding = DefaultSignatureEncoding
	}
	return o, nil
}

// EncodedDelta is a delta in a Cluster's upload encoding. It is immutable.
type EncodedDelta struct {
	tensors []tensor.Tensor
}

// EncodeDelta encodes delta ahead of its upload. A load generator can upload the result many times.
func (c *Cluster) EncodeDelta(delta Parameters) (*EncodedDelta, error) {
	var builder tensor.Builder
	if err := c.addDelta(&builder, delta, rand.Uint64()); err != nil {
		return nil, err
	}
	file, err := tensor.Parse(builder.Encode())
	if err != nil {
		return nil, err
	}
	return &EncodedDelta{file.Tensors}, nil
}

// addTrained adds trained minus served.
func (c *Cluster) addTrained(builder *tensor.Builder, served, trained Parameters, seed uint64) error {
	if err := c.validateParameters(trained); err != nil {
		return err
	}
	delta := trained.Clone()
	for name, values := range trained {
		if &served[name][0] == &values[0] {
			return fmt.Errorf("tensor %q of Update.Trained is the shared model's: with Options.ShareModels, train a Clone", name)
		}
		tensor.Axpy(-1, served[name], delta[name])
	}
	return c.addDelta(builder, delta, seed)
}

// addDelta adds delta. seed determines the stochastic rounding.
func (c *Cluster) addDelta(builder *tensor.Builder, delta Parameters, seed uint64) error {
	if err := c.validateParameters(delta); err != nil {
		return err
	}
	var packed []tensor.Array
	for _, t := range c.task.Load().Tensors {
		switch {
		case !t.Trainable:
		case t.Statistic != "" || c.hasMaskDelta(t.Name, delta[t.Name]):
			builder.AddFloats(t.Name, t.Shape, delta[t.Name], tensor.F32)
		case c.packsUploads && tensor.IsPackable(t.Shape):
			packed = append(packed, tensor.Array{Name: t.Name, Shape: t.Shape, Values: delta[t.Name]})
		default:
			builder.AddFloats(t.Name, t.Shape, delta[t.Name], c.uploadDType)
		}
	}
	builder.AddUnbiased(packed, rand.NewPCG(seed, seed))
	return nil
}

// hasMaskDelta reports whether the delta of a mask, as from weight decay, would set the scale of its quantized neighbors.
func (c *Cluster) hasMaskDelta(name string, delta []float32) bool {
	return (c.packsUploads || c.uploadDType == tensor.I8) && slices.ContainsFunc(c.masks[name], func(index int) bool { return delta[index] != 0 })
}
