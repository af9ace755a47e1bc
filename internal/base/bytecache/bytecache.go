// Package bytecache is a cache of byte slices that is bounded by their memory.
package bytecache

import (
	"container/list"
	"sync"
)

type entry[Key comparable] struct {
	key  Key
	data []byte
}

// Cache evicts the least recently used entries. It is safe for concurrent use.
type Cache[Key comparable] struct {
	// OnEvict, if set before the first use, is called for each entry that the limit removes. It must not use the cache.
	OnEvict func(Key)

	mutex     sync.Mutex
	freeBytes int64
	// recency holds entry values, the most recent first.
	recency  list.List
	elements map[Key]*list.Element
}

// New returns a cache whose slices have a total capacity of at most limitBytes.
func New[Key comparable](limitBytes int64) *Cache[Key] {
	return &Cache[Key]{freeBytes: limitBytes, elements: map[Key]*list.Element{}}
}

// Get returns the data of key, which the caller must not modify.
func (c *Cache[Key]) Get(key Key) (data []byte, exists bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element, exists := c.elements[key]
	if !exists {
		return nil, false
	}
	c.recency.MoveToFront(element)
	return element.Value.(entry[Key]).data, true
}

// Peek is Get without an effect on the order of eviction.
func (c *Cache[Key]) Peek(key Key) (data []byte, exists bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element, exists := c.elements[key]; exists {
		return element.Value.(entry[Key]).data, true
	}
	return nil, false
}

// Add keeps data, which the caller must not modify afterwards.
func (c *Cache[Key]) Add(key Key, data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element, exists := c.elements[key]; exists {
		c.removeElement(element)
	}
	c.elements[key] = c.recency.PushFront(entry[Key]{key, data})
	c.freeBytes -= int64(cap(data))
	for c.freeBytes < 0 && c.recency.Len() > 0 {
		if evicted := c.removeElement(c.recency.Back()); c.OnEvict != nil {
			c.OnEvict(evicted)
		}
	}
}

// DeleteFunc removes the entries whose key matches.
func (c *Cache[Key]) DeleteFunc(matches func(Key) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, element := range c.elements {
		if matches(key) {
			c.removeElement(element)
		}
	}
}

// DemoteFunc makes the entries whose key matches the first to be evicted, in their present order.
func (c *Cache[Key]) DemoteFunc(matches func(Key) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.recency.Front()
	for range c.recency.Len() {
		next := element.Next()
		if matches(element.Value.(entry[Key]).key) {
			c.recency.MoveToBack(element)
		}
		element = next
	}
}

func (c *Cache[Key]) removeElement(element *list.Element) Key {
	removed := c.recency.Remove(element).(entry[Key])
	delete(c.elements, removed.key)
	c.freeBytes += int64(cap(removed.data))
	return removed.key
}
