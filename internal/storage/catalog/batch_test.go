package catalog

import (
	"reflect"
	"testing"

	"github.com/acfl/acfl/internal/storage/blob"
)

func TestSplitKeepsEveryBlobWithinLimit(t *testing.T) {
	const maxBytes = 30
	var batch Batch
	for size := range 50 {
		batch.Add(make([]byte, size))
	}
	var union []blob.Chunk
	for _, part := range batch.splitChunks(blob.PlacementCopies, nil, maxBytes) {
		byteCount := 0
		for _, chunk := range part {
			union, byteCount = append(union, chunk), byteCount+len(chunk.Data)
		}
		if byteCount > maxBytes && len(part) > 1 {
			t.Errorf("a part has %d chunks with %d bytes", len(part), byteCount)
		}
	}
	if len(union) != 50 || !reflect.DeepEqual(union, batch.chunks) {
		t.Errorf("the parts hold %d chunks, expected exactly the 50 of the batch", len(union))
	}
}
