package store

import (
	"bytes"
	"sync"

	"github.com/zeebo/xxh3"
)

const (
	slotPairBytes = 126 // makes a slot two cache lines
	minSlotCount  = 1 << 8
	maxSlotCount  = 1 << 19 // 64 MiB
)

// writeCache is a direct-mapped cache of recently written small values. A hit
// reads one slot, where Pebble follows dozens of pointers in each memtable.
//
// Invariant: a slot equals both the committed state and the open batch. So a
// write evicts its key at once, and only the batch's commit inserts it. Reads
// never insert, which could race with a write.
type writeCache struct {
	mutex       sync.RWMutex
	slots       []cacheSlot // a power of two, or none
	insertCount int         // saturates at maxSlotCount
}

// cacheSlot has no pointers, so the garbage collector does not scan the cache.
type cacheSlot struct {
	keyBytes   uint8 // 0 in an empty slot
	valueBytes uint8
	pair       [slotPairBytes]byte
}

// cacheUpdate is one write's effect on the slot of keyHash.
type cacheUpdate struct {
	keyHash uint64
	slot    cacheSlot // empty after a deletion or a large value
}

func (c *writeCache) findSlot(keyHash uint64) *cacheSlot {
	return &c.slots[keyHash&uint64(len(c.slots)-1)]
}

// getValue returns a copy of the value of key, or nil on a miss.
func (c *writeCache) getValue(key []byte) []byte {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if len(c.slots) == 0 || len(key) == 0 {
		return nil
	}
	slot := c.findSlot(xxh3.Hash(key))
	if !bytes.Equal(slot.pair[:slot.keyBytes], key) {
		return nil
	}
	return bytes.Clone(slot.pair[slot.keyBytes:][:slot.valueBytes])
}

// beginWrite evicts key, and returns the update to apply once the write is
// committed. A nil value is not cached.
func (c *writeCache) beginWrite(key, value []byte) cacheUpdate {
	update := cacheUpdate{keyHash: xxh3.Hash(key)}
	if value != nil && len(key)+len(value) <= slotPairBytes {
		update.slot.keyBytes = uint8(copy(update.slot.pair[:], key))
		update.slot.valueBytes = uint8(copy(update.slot.pair[len(key):], value))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.slots) > 0 {
		c.findSlot(update.keyHash).keyBytes = 0
	}
	return update
}

func (c *writeCache) applyUpdates(updates []cacheUpdate) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The cache grows with the writes, so a short-lived store stays small.
	c.insertCount = min(c.insertCount+len(updates), maxSlotCount)
	for len(c.slots) < max(min(2*c.insertCount, maxSlotCount), minSlotCount) {
		c.growSlots()
	}
	for index := range updates {
		*c.findSlot(updates[index].keyHash) = updates[index].slot
	}
}

func (c *writeCache) evictAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clear(c.slots)
}

func (c *writeCache) growSlots() {
	previous := c.slots
	c.slots = make([]cacheSlot, max(2*len(previous), minSlotCount))
	for index := range previous {
		if slot := &previous[index]; slot.keyBytes > 0 {
			*c.findSlot(xxh3.Hash(slot.pair[:slot.keyBytes])) = *slot
		}
	}
}
