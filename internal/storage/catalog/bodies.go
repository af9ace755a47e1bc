package catalog

import (
	"context"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/bytecache"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/learn/task"
)

const (
	maxServedBodyBytes = 1 << 30
	maxRecentBodyBytes = 256 << 20
	// maxDifferenceParametersPerSecond bounds the work that clients can cause by naming bases, to about half a core.
	maxDifferenceParametersPerSecond = 32 << 20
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

// bodyCache lets all requests for a body share one encoding. Its caches share the memory of a body.
type bodyCache struct {
	// served has the bodies of the models that groups serve now.
	served *bytecache.Cache[bodyKey]
	// recent keeps packed bodies after their release is replaced, for interrupted downloads and updates of a base.
	recent           *bytecache.Cache[bodyKey]
	bases            baseScope
	fetches          singleflight.Group
	encodings        singleflight.Group
	differenceBudget *rate.Limiter
	// differenceSlot keeps those differences on one core. Evaluators ask for the points of all new trials at once.
	differenceSlot chan struct{}
	// prefetchedView has the heads that packServedModels has cached.
	prefetchedView atomic.Pointer[ledger.View]
	// peers is nil in a store that encodes every body itself.
	peers  *transport.Transport
	nodeID uint64
}

func newBodyCache(bases *BaseCache) *bodyCache {
	return &bodyCache{
		served:           bytecache.New[bodyKey](maxServedBodyBytes),
		recent:           bytecache.New[bodyKey](maxRecentBodyBytes),
		bases:            bases.newScope(),
		differenceSlot:   make(chan struct{}, 1),
		differenceBudget: rate.NewLimiter(maxDifferenceParametersPerSecond, maxDifferenceParametersPerSecond),
	}
}

func (c *bodyCache) findModel(key bodyKey) (_ api.Model, isCached bool) {
	for _, cache := range []*bytecache.Cache[bodyKey]{c.served, c.recent} {
		if body, isCached := cache.Get(key); isCached {
			return key.describeBody(body), true
		}
	}
	if key.baseName == "" {
		if body, isCached := c.bases.findBody(key.name); isCached {
			return key.describeBody(body), true
		}
	}
	return api.Model{}, false
}

// loadBody returns the cached body of key, or else the result of load, which is cached unless it is nil.
// Concurrent calls with the same flights share one load.
func (c *bodyCache) loadBody(ctx context.Context, flights *singleflight.Group, key bodyKey, load func(context.Context) ([]byte, error)) ([]byte, error) {
	if model, isCached := c.findModel(key); isCached {
		return model.Body, nil
	}
	outcome := flights.DoChan(key.formatLocation(), func() (any, error) {
		// Other callers share the result, and the blob store and the encoders have their own timeouts.
		body, err := load(context.WithoutCancel(ctx))
		if err == nil && body != nil {
			c.served.Add(key, body)
			if key.isPacked() {
				c.recent.Add(key, body)
			}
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

// dropOutdated removes the models that no check-in at state names from c.served.
func (c *bodyCache) dropOutdated(state *State) {
	c.served.DeleteFunc(func(key bodyKey) bool { return !state.releasedModels[getNameStem(key.name)].isCurrent })
}
