package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// Parameters maps the name of each trainable tensor to its values in row-major order.
type Parameters map[string][]float32

// Clone returns a deep copy, which the caller may train.
func (p Parameters) Clone() Parameters {
	clone := make(Parameters, len(p))
	for name, values := range p {
		clone[name] = append([]float32(nil), values...)
	}
	return clone
}

// Tensor is a frozen tensor: a safetensors dtype and its little-endian, row-major bytes.
type Tensor struct {
	DType string
	Shape []int
	Data  []byte
}

// Model is a decoded model. The caller owns Parameters and may train them in place, unless Options.ShareModels is set.
// Frozen and Shapes are always shared, and must not be modified.
type Model struct {
	Parameters Parameters
	Frozen     map[string]Tensor
	// Shapes has the shape of each tensor of Parameters.
	Shapes map[string][]int
	etag   string
	// original is the cached model that this one is a copy of, or nil. It is the base of an update's delta.
	original *Model
	// base is the model that the packed download was relative to, or nil.
	base *baseModel
}

func (c *Cluster) copyUnlessShared(model *Model) *Model {
	if c.sharesModels {
		return model
	}
	return &Model{Parameters: model.Parameters.Clone(), Frozen: model.Frozen, Shapes: model.Shapes, etag: model.etag, original: model}
}

func (c *Cluster) cloneUnlessShared(parameters Parameters) Parameters {
	if c.sharesModels {
		return parameters
	}
	return parameters.Clone()
}

// GroupModel is the model of a group at a version.
type GroupModel struct {
	*Model
	Group, Version uint64
}

// describeInvalidModel does not wrap err, because an *api.Problem would read as a refusal by the cluster.
func describeInvalidModel(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("invalid model: %s", err.Error())
}

func parseParameters(body []byte, schema []api.TensorSchema) (parameters Parameters, _ error) {
	file, err := tensor.Parse(body)
	if err == nil {
		parameters, err = decodeParameters(file, schema)
	}
	return parameters, describeInvalidModel(err)
}

// decodeParameters returns the trainable tensors that are not packed.
func decodeParameters(file *tensor.File, schema []api.TensorSchema) (Parameters, error) {
	parameters := Parameters{}
	for _, t := range schema {
		if t.Trainable && !file.HasPacked(t.Name) {
			values, err := file.GetFloats(t.Name, t.Shape)
			if err != nil {
				return nil, err
			}
			parameters[t.Name] = values.Decode()
		}
	}
	return parameters, nil
}

// readModel returns the model that reply holds or names. held is the model that the request named in Acfl-Have, or nil.
func (c *Client) readModel(ctx context.Context, reply *http.Response, group uint64, held *Model) (model *Model, err error) {
	etag := reply.Header.Get("ETag")
	if held != nil && held.etag == etag {
		model = held
	}
	if model = cmp.Or(model, c.cluster.models.findModel(etag)); model != nil {
		_, err := io.Copy(io.Discard, reply.Body) // Draining keeps the connection reusable.
		return model, err
	}
	decode := func(body []byte) (err error) {
		model, err = c.decodeModel(ctx, group, body)
		return err
	}
	var body partialBody
	err = body.readReply(reply, c.cluster.computeMaxModelBytes())
	if path := reply.Header.Get(api.HeaderModelURL); (err != nil || reply.StatusCode == http.StatusNoContent) &&
		strings.HasPrefix(path, api.ModelsPath) {
		err = c.downloadModelBody(ctx, path, body, decode)
	} else if err == nil {
		err = decode(body.data)
	}
	if err != nil {
		return nil, err
	}
	model.Frozen, model.Shapes = c.cluster.reference.Frozen, c.cluster.reference.Shapes
	if model.etag = etag; etag != "" {
		model = c.cluster.models.addModel(group, model)
	}
	return model, nil
}

// computeMaxModelBytes returns a bound on the size of a model in any encoding.
func (c *Cluster) computeMaxModelBytes() int64 {
	// This fits the four header entries of a packed tensor with the longest name.
	const maxHeaderBytesPerTensor = 8192
	schema := c.task.Load()
	return int64(4*schema.ParameterCount + maxHeaderBytesPerTensor*len(schema.Tensors))
}

func (c *Client) decodeModel(ctx context.Context, group uint64, body []byte) (model *Model, err error) {
	if c.cluster.discardsModels {
		return &Model{}, nil
	}
	if c.cluster.downloadEncoding == api.EncodingPacked {
		model, err = c.decodePackedModel(ctx, group, body)
	} else {
		model = &Model{}
		model.Parameters, err = parseParameters(body, c.cluster.task.Load().Tensors)
	}
	if err != nil {
		return nil, err
	}
	if err := requireFiniteParameters(model.Parameters, c.cluster.task.Load().Tensors); err != nil {
		return nil, err
	}
	return model, nil
}

func requireFiniteParameters(parameters Parameters, schema []api.TensorSchema) error {
	for _, t := range schema {
		if values, found := parameters[t.Name]; t.Trainable && (!found || !tensor.IsFinite(values)) {
			return fmt.Errorf("invalid model: tensor %q is missing or has a value that is not finite", t.Name)
		}
	}
	return nil
}

// listShapes returns Model.Shapes.
func listShapes(schema []api.TensorSchema) map[string][]int {
	shapes := map[string][]int{}
	for _, t := range schema {
		if t.Trainable {
			shapes[t.Name] = t.Shape
		}
	}
	return shapes
}

var errModelExpired = errors.New("the model's URL has expired")

// downloadModelBody is sender.downloadBody for a model that a reply named.
func (c *Client) downloadModelBody(ctx context.Context, path string, body partialBody, decode func([]byte) error) error {
	err := c.cluster.sender.downloadBody(ctx, c.newRequest(http.MethodGet, path), body, c.cluster.computeMaxModelBytes(), decode)
	if HasCode(err, api.CodeModelNotFound) {
		// Not wrapped, so that the request that named the model is repeated, and names a newer one.
		return fmt.Errorf("%w: %s", errModelExpired, err.Error())
	}
	if err != nil {
		return permanentError{err}
	}
	return nil
}

func parseModelHeaders(header http.Header) (group, version uint64, err error) {
	if group, err = parseNumericHeader(header, api.HeaderGroup); err == nil {
		version, err = parseNumericHeader(header, api.HeaderVersion)
	}
	return group, version, err
}

// getOpaqueHeader treats a value of over maxBytes as absent, since the cluster would refuse its echo.
func getOpaqueHeader(header http.Header, name string, maxBytes int) string {
	if value := header.Get(name); len(value) <= maxBytes {
		return value
	}
	return ""
}

func parseNumericHeader(header http.Header, name string) (uint64, error) {
	value, err := strconv.ParseUint(header.Get(name), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("reply header %s: %w", name, err)
	}
	return value, nil
}
