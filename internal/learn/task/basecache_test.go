package task

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/acfl/acfl/internal/learn/tensor"
)

func TestConcurrentDifferencesDecodeEachBaseOnce(t *testing.T) {
	var cache baseCache
	var decodeCount atomic.Int64
	decode := func(body []byte) ([][]tensor.Block, error) {
		decodeCount.Add(1)
		return make([][]tensor.Block, body[0]), nil
	}
	var callers sync.WaitGroup
	bases := make([]*decodedBase, 12)
	for index := range bases {
		callers.Go(func() {
			bases[index] = cache.findOrAdd([]byte{byte(index % 3)}, decode)
			if blocks, _ := bases[index].getBlocks(); len(blocks) != index%3 {
				t.Errorf("caller %d got the blocks of base %d", index, len(blocks))
			}
		})
	}
	if callers.Wait(); decodeCount.Load() != 3 {
		t.Errorf("3 bases were decoded %d times", decodeCount.Load())
	}
}
