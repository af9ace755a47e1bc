package task

import (
	"bytes"
	"slices"
	"sync"
	"weak"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// baseCache keeps decoded bases until the garbage collector frees them. Clients request the points of a trial
// at the same time and with the same base, whose decoding is half of the time of a difference.
type baseCache struct {
	mutex sync.Mutex
	bases []weak.Pointer[decodedBase]
}

type decodedBase struct {
	body []byte
	// getBlocks decodes body once. Its result is immutable.
	getBlocks func() ([][]tensor.Block, error)
}

func (c *baseCache) findOrAdd(body []byte, decode func([]byte) ([][]tensor.Block, error)) *decodedBase {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.bases = slices.DeleteFunc(c.bases, func(pointer weak.Pointer[decodedBase]) bool { return pointer.Value() == nil })
	for _, pointer := range c.bases {
		if base := pointer.Value(); base != nil && bytes.Equal(base.body, body) {
			return base
		}
	}
	base := &decodedBase{body, sync.OnceValues(func() ([][]tensor.Block, error) { return decode(body) })}
	c.bases = append(c.bases, weak.Make(base))
	return base
}
