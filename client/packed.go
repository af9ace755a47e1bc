package client

import (
	"cmp"
	"context"
	"fmt"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// baseModel is a model that packed downloads are relative to. It is immutable.
type baseModel struct {
	name string
	// offsets are the differences of the packed tensors from the reference, as views of the cache file's body.
	offsets map[string]tensor.Floats
}

// decodePackedModel first downloads the model's base, unless this process has it.
func (c *Client) decodePackedModel(ctx context.Context, group uint64, body []byte) (*Model, error) {
	file, err := task.ParsePackedModel(body)
	if err != nil {
		return nil, describeInvalidModel(err)
	}
	model := &Model{}
	if baseName := file.Metadata[api.MetadataBase]; baseName != "" {
		if model.base, err = c.getBase(ctx, group, baseName); err != nil {
			return nil, fmt.Errorf("download the model's base: %w", err)
		}
	}
	offsets, err := c.cluster.decodeOffsets(file, model.base)
	if err != nil {
		return nil, describeInvalidModel(err)
	}
	if model.Parameters, err = decodeParameters(file, c.cluster.task.Load().Tensors); err != nil {
		return nil, describeInvalidModel(err)
	}
	for name, values := range offsets {
		tensor.Axpy(1, c.cluster.reference.Parameters[name], values)
		model.Parameters[name] = values
	}
	return model, nil
}

// getBase returns the base model name of group. It downloads the difference from the base that is likely the nearest.
func (c *Client) getBase(ctx context.Context, group uint64, name string) (*baseModel, error) {
	candidates := []*baseModel{nil, c.base, c.cluster.latestBase.Load()}
	if latest, found := c.cluster.models.latestByGroup.Peek(group); found {
		candidates[0] = latest.base
	}
	for _, candidate := range candidates {
		if candidate != nil && candidate.name == name {
			return candidate, nil
		}
	}
	held := cmp.Or(cmp.Or(candidates...), &baseModel{})
	var offsets Parameters
	err := c.downloadModelBody(ctx, api.FormatModelURL(name, held.name), partialBody{}, func(body []byte) error {
		file, err := task.ParsePackedModel(body)
		if err == nil {
			offsets, err = c.cluster.decodeOffsets(file, held)
		}
		return describeInvalidModel(err)
	})
	if err != nil {
		return nil, err
	}
	body := encodeBase(offsets)
	base, err := parseBase(name, body)
	if err != nil {
		return nil, describeInvalidModel(err)
	}
	c.cluster.latestBase.Store(base)
	_ = c.cluster.saveCacheFile(baseFileName, name, body) // The next process downloads what the cache lacks.
	return base, nil
}

// decodeOffsets returns the offset of each packed tensor of file. base may be nil if file names none.
func (c *Cluster) decodeOffsets(file *tensor.File, base *baseModel) (_ Parameters, err error) {
	base = cmp.Or(base, &baseModel{})
	if name := file.Metadata[api.MetadataBase]; name != "" && name != base.name {
		return nil, fmt.Errorf("the base is %q, expected %q", name, base.name)
	}
	offsets := Parameters{}
	for name, reference := range c.reference.Parameters {
		if file.HasPacked(name) {
			if offsets[name], err = task.DecodeOffset(file, name, len(reference), base.offsets[name]); err != nil {
				return nil, err
			}
		}
	}
	return offsets, nil
}

func encodeBase(offsets Parameters) []byte {
	var builder tensor.Builder
	for name, values := range offsets {
		// An offset is a 7-bit integer times a power of two, so BF16 is exact.
		builder.AddFloats(name, []int{len(values)}, values, tensor.BF16)
	}
	return builder.Encode()
}

// parseBase takes a result of encodeBase.
func parseBase(name string, body []byte) (*baseModel, error) {
	file, err := tensor.Parse(body)
	if err != nil {
		return nil, err
	}
	base := &baseModel{name, map[string]tensor.Floats{}}
	for _, t := range file.Tensors {
		if base.offsets[t.Name], err = file.GetFloats(t.Name, t.Shape); err != nil {
			return nil, err
		}
	}
	return base, nil
}

// loadBase returns the base in the cache directory, or nil.
func (c *Cluster) loadBase() *baseModel {
	base, _ := parseBase(c.loadCacheFile(baseFileName)) // An absent or invalid base is downloaded again.
	return base
}
