package blob

import (
	"container/list"
	"sync"
)

type cachedBlob struct {
	digest Digest
	data   []byte
}

// A cache is a byte-bounded map that evicts the least recently used blob.
type cache struct {
	mutex     sync.Mutex
	freeBytes int64
	// recency holds cachedBlob values, the most recent first.
	recency  list.List
	elements map[Digest]*list.Element
}

func newCache(limitBytes int64) *cache {
	return &cache{freeBytes: limitBytes, elements: map[Digest]*list.Element{}}
}

func (c *cache) getBlob(d Digest) ([]byte, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element, exists := c.elements[d]
	if !exists {
		return nil, false
	}
	c.recency.MoveToFront(element)
	return element.Value.(cachedBlob).data, true
}

func (c *cache) addBlob(d Digest, data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element, exists := c.elements[d]; exists {
		c.removeElement(element)
	}
	c.elements[d] = c.recency.PushFront(cachedBlob{d, data})
	c.freeBytes -= int64(cap(data))
	for c.freeBytes < 0 && c.recency.Len() > 0 {
		c.removeElement(c.recency.Back())
	}
}

func (c *cache) dropBlobs(matches func(Digest) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for d, element := range c.elements {
		if matches(d) {
			c.removeElement(element)
		}
	}
}

func (c *cache) removeElement(element *list.Element) {
	removed := c.recency.Remove(element).(cachedBlob)
	delete(c.elements, removed.digest)
	c.freeBytes += int64(cap(removed.data))
}
