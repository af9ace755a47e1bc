package task

import (
	"io"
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
		if body[0] == 0 {
			return nil, io.ErrUnexpectedEOF
		}
		return make([][]tensor.Block, body[0]), nil
	}
	var callers sync.WaitGroup
	bases := make([]*decodedBase, 12)
	for index := range bases {
		callers.Go(func() {
			bases[index] = cache.findOrAdd([]byte{byte(index % 3)}, decode)
			if blocks, err := bases[index].getBlocks(); len(blocks) != index%3 || (err != nil) != (index%3 == 0) {
				t.Errorf("caller %d got the blocks of base %d, and the error %v", index, len(blocks), err)
			}
		})
	}
	if callers.Wait(); decodeCount.Load() != 3 {
		t.Errorf("3 bases were decoded %d times", decodeCount.Load())
	}
}
