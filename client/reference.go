package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// immutableBody is a reply that never changes within a task.
type immutableBody struct {
	// The cache file fileName holds the body of path.
	fileName, path string
	// compressionQuery extends path in the request, and expand converts that reply to the body of path. Both are optional.
	compressionQuery string
	expand           func(reply []byte, schema *api.Task) ([]byte, error)
}

// getCacheKey has a prefix, without which a key is of release 0.3.0 or older, and can label another task's body.
func (b immutableBody) getCacheKey() string { return "verified" + b.path }

const omitExternalQuery = "?" + api.ExternalParameter + "=" + api.FrozenOmit

var (
	referenceBody = immutableBody{
		referenceFileName, taskPath + "/reference?form=compact", "&compression=" + api.CompressionPlanes, task.ExpandReference,
	}
	frozenBody = immutableBody{fileName: frozenFileName, path: taskPath + "/frozen"}
	graphBody  = immutableBody{fileName: graphFileName, path: taskPath + "/graph"}
)

// loadReference sets the reference model, its frozen tensors and the sketches.
func (c *Cluster) loadReference(ctx context.Context) error {
	var reference referenceSource
	var sketches map[string]parsedSketch
	err := c.loadImmutable(ctx, referenceBody, func(body []byte) error {
		reference.body = body
		return withParsedFile(func(file *tensor.File) (err error) {
			sketches, err = c.decodeReference(file)
			return err
		})(body)
	})
	if err != nil {
		return err
	}
	if c.cacheDirectory != "" {
		// An open file outlasts its removal or replacement. Without it, the sketches are copied.
		c.referenceFile, _ = os.Open(filepath.Join(c.cacheDirectory, referenceFileName))
		reference.file, reference.bodyOffset = c.referenceFile, int64(len(referenceBody.getCacheKey()+"\n"))
	}
	c.sketches = map[string]sketch{}
	for name, parsed := range sketches {
		c.sketches[name] = reference.newSketch(parsed)
	}
	if c.reference.Frozen != nil {
		return nil
	}
	source := frozenBody
	if slices.ContainsFunc(c.task.Load().Tensors, api.TensorSchema.IsExternal) {
		source.path += omitExternalQuery
	}
	return c.loadImmutable(ctx, source, withParsedFile(func(file *tensor.File) (err error) {
		c.reference.Frozen, err = selectFrozenTensors(file, c.task.Load().Tensors)
		return err
	}))
}

// GetGraph returns the task's gradient graph, from which the application creates a GraphRunner.
// It downloads the graph unless Options.CacheDirectory has it.
func (c *Cluster) GetGraph(ctx context.Context) (graph []byte, _ error) {
	expected := c.task.Load().Graph
	if expected == nil {
		return nil, errors.New("the task has no graph; create it with acfl task create --graph")
	}
	err := c.loadImmutable(ctx, graphBody, func(body []byte) error {
		if actual := api.DescribeFile(body); actual != *expected {
			return fmt.Errorf("the graph has SHA-256 %s, expected %s", actual.SHA256, expected.SHA256)
		}
		graph = body
		return nil
	})
	return graph, err
}

// withParsedFile returns a decoder of safetensors bodies.
func withParsedFile(decode func(*tensor.File) error) func(body []byte) error {
	return func(body []byte) error {
		file, err := tensor.Parse(body)
		if err == nil {
			err = decode(file)
		}
		return describeInvalidModel(err)
	}
}

// loadImmutable decodes the cache file of source, or else downloads the body and stores it in that file.
func (c *Cluster) loadImmutable(ctx context.Context, source immutableBody, decodeBody func([]byte) error) error {
	cacheKey := source.getCacheKey()
	storedKey, storedBody := c.loadCacheFile(source.fileName)
	if storedKey == cacheKey {
		return decodeBody(storedBody)
	}
	r := request{path: source.path + source.compressionQuery, token: c.token}
	r.readReply = func(reply *http.Response) error { return c.verifyReplyTask(ctx, reply.Header, c.token) }
	return c.sender.downloadBody(ctx, r, partialBody{}, maxReplyBytes, func(body []byte) (err error) {
		if source.expand != nil {
			if body, err = source.expand(body, c.task.Load()); err != nil {
				return describeInvalidModel(err)
			}
		}
		if err := decodeBody(body); err != nil {
			return err
		}
		_ = c.clearAndSaveCacheFile(source.fileName, cacheKey, body) // The next process downloads what the cache lacks.
		return nil
	})
}

// decodeReference leaves c.reference.Frozen nil unless file holds all frozen tensors of the task, which may be none.
func (c *Cluster) decodeReference(file *tensor.File) (map[string]parsedSketch, error) {
	schema := c.task.Load()
	parameters, err := decodeParameters(file, schema.Tensors)
	if err != nil {
		return nil, err
	}
	frozen, _ := selectFrozenTensors(file, schema.Tensors)
	c.reference = &Model{Parameters: parameters, Frozen: frozen, Shapes: listShapes(schema.Tensors)}
	sketches := map[string]parsedSketch{}
	for _, t := range schema.Tensors {
		if t.Trainable {
			if sketches[t.Name], err = parseSketch(file, t, schema.SignatureSize); err != nil {
				return nil, err
			}
		}
	}
	return sketches, nil
}

// selectFrozenTensors returns views of the frozen tensors in file, which has no external ones.
func selectFrozenTensors(file *tensor.File, schema []api.TensorSchema) (map[string]Tensor, error) {
	tensors := map[string]Tensor{}
	for _, t := range schema {
		if !t.IsServedFrozen() {
			continue
		}
		frozen, found := file.FindTensor(t.Name)
		if !found || !slices.Equal(frozen.Shape, t.Shape) {
			return nil, fmt.Errorf("expected a frozen tensor %q of shape %v", t.Name, t.Shape)
		}
		tensors[t.Name] = Tensor{string(frozen.DType), frozen.Shape, frozen.Data}
	}
	return tensors, nil
}
