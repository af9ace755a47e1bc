package payload

import (
	"sync"

	"github.com/acfl/acfl/internal/base/bytecache"
)

// Rebuilt payloads may take 1/rebuiltCacheDivisor of the cache's limit.
const rebuiltCacheDivisor = 5

// A cache holds the payloads that this node received as their ingress, until they are deleted. When full it rejects
// new ones: the oldest are read first. A rebuilt payload is read again soon or never, so it evicts earlier ones.
type cache struct {
	rebuilt *bytecache.Cache[Key]

	mutex     sync.Mutex
	freeBytes int64
	payloads  map[Key][]byte
}

func newCache(limitBytes int64) *cache {
	rebuiltBytes := limitBytes / rebuiltCacheDivisor
	return &cache{rebuilt: bytecache.New[Key](rebuiltBytes), freeBytes: limitBytes - rebuiltBytes, payloads: map[Key][]byte{}}
}

func (c *cache) addPayload(key Key, data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, exists := c.payloads[key]; !exists && int64(cap(data)) <= c.freeBytes {
		c.payloads[key] = data
		c.freeBytes -= int64(cap(data))
	}
}

func (c *cache) getPayload(key Key) ([]byte, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if data, exists := c.payloads[key]; exists {
		return data, true
	}
	return c.rebuilt.Get(key)
}

func (c *cache) dropPayloads(isDropped func(Key) bool) {
	c.rebuilt.DeleteFunc(isDropped)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, data := range c.payloads {
		if isDropped(key) {
			delete(c.payloads, key)
			c.freeBytes += int64(cap(data))
		}
	}
}
