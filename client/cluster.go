// Package client is the Go client of an acfl cluster.
//
// Connect returns a Cluster, which any number of Clients share. A Client is one participant in
// training: it owns the sequence numbers, the outbox, retries, failover and the version floor.
// Admin makes the operator's calls. A refusal by the cluster wraps an *api.Problem.
package client

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// Defaults of Options.
const (
	DefaultAttemptTimeout = time.Minute
	DefaultRetryTimeout   = 2 * time.Minute
)

// TokenFunc returns a bearer token. It is called for every attempt, so it should cache.
type TokenFunc func(ctx context.Context) (string, error)

// Options configure a Cluster or an Admin. Only Endpoints is required.
type Options struct {
	// Endpoints are the base URLs of the nodes, or of one load balancer.
	Endpoints []string
	// Task is the name of a task. If it is empty, the endpoints select the task, which is normally the default one.
	Task string
	// Token authenticates Connect, and each Client that has no token of its own.
	Token TokenFunc
	// RootCAs verifies the nodes. Nil selects the system's roots.
	RootCAs *x509.CertPool
	// HTTPClient replaces the default client, and RootCAs with it.
	HTTPClient *http.Client

	// Encoding applies to uploads, downloads and signatures, unless their own field is set. The default depends on the size of the model.
	Encoding                                            api.Encoding
	UploadEncoding, DownloadEncoding, SignatureEncoding api.Encoding

	// CacheDirectory keeps the reference, the frozen tensors, the graph and the base of packed models across restarts.
	// One process at a time uses it. If it is empty, every Connect downloads them.
	CacheDirectory string
	// ExternalTensors supplies the frozen tensors of which the task has only digests. Connect verifies them, and ignores
	// other names. They become part of Model.Frozen, so their data must not change.
	ExternalTensors map[string]Tensor
	// UseModelURLs downloads each model from its immutable URL instead of in the reply to the check-in. It is off
	// because it adds a request. Set it if an HTTP cache is in front of the nodes. See journal/packed-encoding.md.
	UseModelURLs bool

	// ShareModels gives all Clients the same Model for the same bytes, which saves a copy of the parameters at each
	// check-in. It is off because a shared Model must never be modified. Set it in a process that runs thousands of
	// Clients. See journal/client-failover.md.
	ShareModels bool
	// DiscardModels leaves each downloaded model undecoded, so its Parameters are nil, and its base is not downloaded.
	// That saves a model's memory and decoding time for each release. It is off because such a client cannot train.
	// Set it in a load generator that uploads an EncodedDelta. See journal/target-load.md.
	DiscardModels bool

	// AttemptTimeout bounds the time for which a request transfers no bytes. Dead, paused and partitioned
	// nodes are detected by probes, within about a second.
	AttemptTimeout time.Duration
	// RetryTimeout is the time after which a call starts no further attempt.
	RetryTimeout time.Duration
	// OnRetry observes each failed attempt that may be repeated. It is called concurrently,
	// with the context of the call.
	OnRetry func(ctx context.Context, endpoint string, err error)
}

// Cluster holds what its Clients share: connections, node health, the task, and decoded models.
// It is safe for concurrent use.
type Cluster struct {
	sender                       *sender
	token                        TokenFunc
	downloadEncoding             api.Encoding
	uploadDType, signatureDType  tensor.DType
	packsUploads, discardsModels bool
	sharesModels, usesModelURLs  bool
	cacheDirectory               string
	cacheFileMutex               sync.Mutex

	task        atomic.Pointer[api.Task]
	taskRefresh *semaphore.Weighted
	reference   *Model
	sketches    map[string]sketch
	// masks has the result of tensor.FindMasks for each trainable tensor of the reference.
	masks      map[string][]int
	models     *modelCache
	latestBase atomic.Pointer[baseModel]
	// referenceFile is the cache file that sketches read, or nil.
	referenceFile *os.File
	// lockingClients is the set of the *Clients that hold the lock of a store.
	lockingClients sync.Map
	// taskRefreshCount counts the started refreshes.
	taskRefreshCount atomic.Uint64
	// sharedRefreshNumber is the taskRefreshCount of the latest refresh whose outcome applies to every Client.
	// taskRefresh guards it.
	sharedRefreshNumber uint64
}

// Connect downloads the task, and its reference model unless options.CacheDirectory has it.
// While a Client with that directory may send no request, it takes the task from there too.
func Connect(ctx context.Context, options Options) (*Cluster, error) {
	// An invalid encoding is reported before any request.
	if _, err := options.ResolveEncodings(0); err != nil {
		return nil, err
	}
	sender, err := newSender(options)
	if err != nil {
		return nil, err
	}
	c := &Cluster{
		sender:         sender,
		token:          options.Token,
		sharesModels:   options.ShareModels,
		discardsModels: options.DiscardModels,
		usesModelURLs:  options.UseModelURLs,
		cacheDirectory: options.CacheDirectory,
		taskRefresh:    semaphore.NewWeighted(1),
		models:         newModelCache(options.ShareModels),
	}
	if err := c.loadTask(ctx, options); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Close closes each Client that has locked a FileStore, stops the health probes and closes idle connections and cache files.
func (c *Cluster) Close() {
	for client := range c.lockingClients.Range {
		_ = client.(*Client).Close() // The lock file holds no data.
	}
	c.sender.close()
	_ = c.referenceFile.Close() // It is only read, and nil is safe.
}

// GetTask returns the task, with the client_config that was current at the latest check-in.
// The caller owns the result.
func (c *Cluster) GetTask() api.Task {
	schema := *c.task.Load()
	schema.ClientConfig, schema.Tensors = slices.Clone(schema.ClientConfig), slices.Clone(schema.Tensors)
	schema.Metrics = slices.Clone(schema.Metrics)
	for index, t := range schema.Tensors {
		schema.Tensors[index].Shape, schema.Tensors[index].Aliases = slices.Clone(t.Shape), slices.Clone(t.Aliases)
	}
	if schema.Privacy != nil {
		schema.Privacy = new(*schema.Privacy)
	}
	if schema.Graph != nil {
		schema.Graph = new(*schema.Graph)
	}
	return schema
}

// GetReference returns the frozen model at which signatures are computed.
func (c *Cluster) GetReference() *Model { return c.copyUnlessShared(c.reference) }

// ComputeSignature sketches the mean (not the sum) of the loss gradient over a client's examples,
// taken at the reference model.
func (c *Cluster) ComputeSignature(meanGradient Parameters) ([]float32, error) {
	if err := c.validateParameters(meanGradient); err != nil {
		return nil, fmt.Errorf("gradient: %w", err)
	}
	schema := c.task.Load()
	sums := make([]float64, schema.SignatureSize)
	for _, t := range schema.Tensors {
		if sketch, isTrainable := c.sketches[t.Name]; isTrainable {
			if err := sketch.addGradient(sums, meanGradient[t.Name]); err != nil {
				return nil, fmt.Errorf("read the cache file %q: %w", referenceFileName, err)
			}
		}
	}
	signature := make([]float32, len(sums))
	for i, sum := range sums {
		signature[i] = float32(sum)
	}
	return signature, nil
}

// validateParameters requires exactly the trainable tensors, with values that the cluster accepts.
func (c *Cluster) validateParameters(parameters Parameters) error {
	for name := range parameters {
		if _, found := c.reference.Parameters[name]; !found {
			return api.NewProblem(api.CodeUnknownTensor, "tensor %q is not a trainable tensor of the task", name)
		}
	}
	for _, schema := range c.task.Load().Tensors {
		if !schema.Trainable {
			continue
		}
		values, found := parameters[schema.Name]
		if !found {
			return api.NewProblem(api.CodeMissingTensor, "tensor %q is missing", schema.Name)
		}
		if err := validateValues(schema.Name, values, len(c.reference.Parameters[schema.Name]), schema.Statistic != ""); err != nil {
			return err
		}
	}
	return nil
}

func validateValues(name string, values []float32, expectedLength int, isStatistic bool) error {
	if len(values) != expectedLength {
		return api.NewProblem(api.CodeShapeMismatch, "tensor %q has %d elements, expected %d", name, len(values), expectedLength)
	}
	return task.ValidateNorms(name, tensor.Measure(values), isStatistic)
}

func (c *Cluster) loadTask(ctx context.Context, options Options) error {
	// The stored task can lack the external tensors of an updated application, or its reference.
	if schema := c.loadDeferredTask(); schema != nil && c.setTask(ctx, schema, options) == nil {
		return nil
	}
	c.deleteDeferredTask()
	schema, err := c.downloadTask(ctx, request{token: c.token})
	if err != nil {
		return err
	}
	return c.setTask(ctx, &schema, options)
}

func (c *Cluster) setTask(ctx context.Context, schema *api.Task, options Options) error {
	c.task.Store(schema)
	// Connect has validated the encodings.
	options, _ = options.ResolveEncodings(schema.ParameterCount)
	c.uploadDType, _ = tensor.GetDType(options.UploadEncoding)
	c.signatureDType, _ = tensor.GetDType(options.SignatureEncoding)
	c.downloadEncoding, c.packsUploads = options.DownloadEncoding, options.UploadEncoding == api.EncodingPacked
	external, err := selectExternalTensors(options.ExternalTensors, schema.Tensors)
	if err != nil {
		return err
	}
	c.latestBase.Store(c.loadBase())
	if err := c.loadReference(ctx); err != nil {
		return err
	}
	maps.Copy(c.reference.Frozen, external)
	c.masks = map[string][]int{}
	for name, values := range c.reference.Parameters {
		c.masks[name] = tensor.FindMasks(values)
	}
	return nil
}

// downloadTask takes the token and the retry options from r.
func (c *Cluster) downloadTask(ctx context.Context, r request) (schema api.Task, err error) {
	r.method, r.path = http.MethodGet, taskPath
	r.readReply = func(reply *http.Response) error {
		schema = api.Task{}
		if err := decodeJSONInto(&schema)(reply); err != nil || schema.TaskID != "" && len(schema.Tensors) > 0 {
			return err
		}
		return errors.New("the reply has no task_id or no tensors")
	}
	err = c.sender.sendRequest(ctx, r)
	return schema, err
}

// refreshTask downloads the task again if settingsVersion is newer. Concurrent callers share one request.
// With r.isSinglePass, it also returns nil if a refresh that started after this call failed or found no newer version.
func (c *Cluster) refreshTask(ctx context.Context, settingsVersion uint64, r request) error {
	if c.task.Load().SettingsVersion >= settingsVersion {
		return nil
	}
	refreshCount := c.taskRefreshCount.Load()
	if err := c.taskRefresh.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.taskRefresh.Release(1)
	current := c.task.Load()
	if current.SettingsVersion >= settingsVersion || r.isSinglePass && c.sharedRefreshNumber > refreshCount {
		return nil
	}
	refreshNumber := c.taskRefreshCount.Add(1)
	next, err := c.downloadSameTask(ctx, r)
	// Each Client has its own ctx and r.token.
	if err == nil || ctx.Err() == nil && !canBeTokenFailure(err) {
		c.sharedRefreshNumber = refreshNumber
	}
	if err != nil {
		return err
	}
	c.task.Store(&next)
	return nil
}
