package catalog

import (
	"sync/atomic"

	"github.com/acfl/acfl/internal/base/bytecache"
)

// maxBaseBodyBytes holds about 25 releases for each of 50 groups of 1.4 million parameters.
const maxBaseBodyBytes = 768 << 20

// BaseCache keeps the whole packed bodies of the models that a node has served, which clients hold as their base.
// One busy group can fill it, so the stores of all tasks share its capacity. Each store reads only its own entries.
type BaseCache struct {
	bodies     *bytecache.Cache[baseKey]
	scopeCount atomic.Uint64
}

type baseKey struct {
	scopeNumber uint64
	name        string
}

// NewBaseCache returns the cache of one node.
func NewBaseCache() *BaseCache { return &BaseCache{bodies: bytecache.New[baseKey](maxBaseBodyBytes)} }

// baseScope is the part of a BaseCache that belongs to one store.
type baseScope struct {
	bodies *bytecache.Cache[baseKey]
	number uint64
}

func (c *BaseCache) newScope() baseScope { return baseScope{c.bodies, c.scopeCount.Add(1)} }

func (s baseScope) addBody(name string, body []byte) { s.bodies.Add(baseKey{s.number, name}, body) }

func (s baseScope) findBody(name string) (body []byte, isCached bool) {
	return s.bodies.Get(baseKey{s.number, name})
}
