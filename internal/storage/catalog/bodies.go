package catalog

import (
	"context"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/learn/task"
)

const (
	// maxDifferenceParametersPerSecond bounds the work that clients can cause by naming bases, to about half a core.
	maxDifferenceParametersPerSecond = 32 << 20
	// differenceBurstSeconds covers an epoch, since all its new heads are published at once.
	differenceBurstSeconds = 10
)

// bodyKey identifies an immutable reply body: a model, and the base that it is relative to, if any.
type bodyKey struct{ name, baseName string }

func (k bodyKey) formatETag() string {
	tag := k.name
	if k.baseName != "" {
		tag += "~" + k.baseName
	}
	if k.isPacked() {
		tag += "." + strconv.Itoa(task.PackedBodyVersion)
	}
	return `"` + tag + `"`
}

func (k bodyKey) formatLocation() string { return api.FormatModelURL(k.name, k.baseName) }

func (k bodyKey) isPacked() bool { return strings.HasSuffix(k.name, packedNameSuffix) }

// isOptional reports whether the key is a difference from another model, for which a client can get the whole model instead.
func (k bodyKey) isOptional() bool { return k.baseName != "" && k.baseName != k.name }

func (k bodyKey) describeBody(body []byte) api.Model {
	return api.Model{ETag: k.formatETag(), Location: k.formatLocation(), BaseName: k.baseName, IsPacked: k.isPacked(), Body: body}
}

// bodyCache is one store's part of a BodyMemory. It lets all requests for a body share one encoding.
type bodyCache struct {
	memory      *BodyMemory
	scopeNumber uint64
	// isPrivate keeps requests from affecting the order of eviction, which the latency of a download would reveal.
	isPrivate atomic.Bool
	// Each of these kinds of load can wait for a later one.
	fetches, encodings, reads singleflight.Group
	differenceBudget          *rate.Limiter
	// prefetchedView has the heads that packServedModels has cached.
	prefetchedView atomic.Pointer[ledger.View]
	// peers is nil in a store that encodes every body itself.
	peers  *transport.Transport
	nodeID uint64
}

func newBodyCache(memory *BodyMemory) *bodyCache {
	return &bodyCache{
		memory: memory, scopeNumber: memory.scopeCount.Add(1),
		differenceBudget: rate.NewLimiter(maxDifferenceParametersPerSecond, differenceBurstSeconds*maxDifferenceParametersPerSecond),
	}
}

func (c *bodyCache) addBody(key bodyKey, body []byte) {
	c.memory.replies.Add(scopedKey{c.scopeNumber, key}, body)
}

func (c *bodyCache) findBody(key bodyKey) (body []byte, isCached bool) {
	scoped := scopedKey{c.scopeNumber, key}
	if c.isPrivate.Load() {
		return c.memory.replies.Peek(scoped)
	}
	return c.memory.replies.Get(scoped)
}

// loadBody returns the cached body of key, or else the result of load, which is cached unless it is nil.
// Concurrent calls with the same flights share one load.
func (c *bodyCache) loadBody(
	ctx context.Context, flights *singleflight.Group, key bodyKey, load func(context.Context) ([]byte, error),
) ([]byte, error) {
	if body, isCached := c.findBody(key); isCached {
		return body, nil
	}
	outcome := flights.DoChan(key.formatLocation(), func() (any, error) {
		// Other callers share the result, and the blob store and the encoders have their own timeouts.
		body, err := load(context.WithoutCancel(ctx))
		if err == nil && body != nil {
			c.addBody(key, body)
		}
		return body, err
	})
	select {
	case result := <-outcome:
		return result.Val.([]byte), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// dropOutdated removes the models that no check-in at state names. Packed ones stay, for interrupted downloads and as bases,
// but their differences are evicted first: a small group's current ones are requested less often than the cache turns over.
func (c *bodyCache) dropOutdated(state *State) {
	c.isPrivate.Store(state.Privacy != nil)
	isOutdated := func(key scopedKey) bool {
		return key.scopeNumber == c.scopeNumber && !state.releasedModels[getNameStem(key.name)].isCurrent
	}
	c.memory.replies.DeleteFunc(func(key scopedKey) bool { return !key.isPacked() && isOutdated(key) })
	c.memory.replies.DemoteFunc(func(key scopedKey) bool { return key.baseName != "" && isOutdated(key) })
}
