package catalog

import (
	"bytes"
	"maps"
	"testing"

	"github.com/acfl/acfl/internal/storage/blob"
)

func TestSplitKeepsEveryBlobWithinLimit(t *testing.T) {
	const maxBytes = 30
	var batch Batch
	for size := range 50 {
		batch.Add(make([]byte, size))
	}
	union, blobCount := map[blob.Digest][]byte{}, 0
	for _, part := range batch.split(blob.PlacementCopies, maxBytes) {
		byteCount := 0
		for digest, data := range part {
			union[digest] = data
			byteCount += len(data)
			blobCount++
		}
		if byteCount > maxBytes && len(part) > 1 {
			t.Errorf("a part has %d blobs with %d bytes", len(part), byteCount)
		}
	}
	if blobCount != len(batch.blobs) || !maps.EqualFunc(union, batch.blobs, bytes.Equal) {
		t.Errorf("the parts hold %d blobs, expected exactly the %d of the batch", blobCount, len(batch.blobs))
	}
}
