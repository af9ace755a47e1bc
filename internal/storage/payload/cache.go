package payload

import "sync"

// A cache holds the payloads that this node received as their ingress or rebuilt, until it
// has summed them. When full it rejects new payloads: the oldest are read first.
type cache struct {
	mutex     sync.Mutex
	freeBytes int64
	payloads  map[Key][]byte
}

func newCache(limitBytes int64) *cache {
	return &cache{freeBytes: limitBytes, payloads: map[Key][]byte{}}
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
	data, exists := c.payloads[key]
	return data, exists
}

func (c *cache) dropPayloads(isDropped func(Key) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, data := range c.payloads {
		if isDropped(key) {
			delete(c.payloads, key)
			c.freeBytes += int64(cap(data))
		}
	}
}
