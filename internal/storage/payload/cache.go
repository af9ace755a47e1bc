package payload

import (
	"sync/atomic"

	"github.com/acfl/acfl/internal/base/bytecache"
)

// Cache holds the payloads that this node received as their ingress, or has rebuilt and will read again, until they are deleted.
// The stores of all tasks share its capacity, and each reads only its own entries.
//
// It evicts the oldest. Those are the held updates of small groups, which their owner rebuilds for fewer bytes than their
// ingress would forward. The newest include those of the large groups, which their ingress replaces with one sum.
type Cache = bytecache.Cache[cacheKey]

type cacheKey struct {
	Key
	cache     *storeCache
	isRebuilt bool
}

// NewCache returns the cache of one node.
func NewCache(limitBytes int64) *Cache {
	shared := bytecache.New[cacheKey](limitBytes)
	shared.OnEvict = func(key cacheKey) {
		if !key.isRebuilt {
			key.cache.recordAbsence(key.Stamp)
		}
	}
	return shared
}

// storeCache is the part of a Cache that belongs to one store.
type storeCache struct {
	shared           *Cache
	firstCachedStamp atomic.Uint64
}

// recordAbsence must not be called concurrently.
func (c *storeCache) recordAbsence(stamp uint64) {
	c.firstCachedStamp.Store(max(c.firstCachedStamp.Load(), stamp+1))
}

func (c *storeCache) addPayload(key Key, data []byte) { c.shared.Add(cacheKey{key, c, false}, data) }

func (c *storeCache) getPayload(key Key) ([]byte, bool) {
	if data, exists := c.shared.Get(cacheKey{key, c, false}); exists {
		return data, true
	}
	return c.shared.Get(cacheKey{key, c, true})
}

func (c *storeCache) dropPayloads(isDropped func(Key) bool) {
	c.shared.DeleteFunc(func(key cacheKey) bool { return key.cache == c && isDropped(key.Key) })
}

// GetFirstCachedStamp returns the stamp from which this node has every payload in memory that it received as their ingress.
// After a restart it is an estimate.
func (s *Store) GetFirstCachedStamp() uint64 { return s.cache.firstCachedStamp.Load() }

// CachePayload keeps data, which Read has returned for key, for a second Read.
func (s *Store) CachePayload(key Key, data []byte) {
	if _, exists := s.cache.getPayload(key); !exists {
		s.cache.shared.Add(cacheKey{key, s.cache, true}, data)
	}
}
