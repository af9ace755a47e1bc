package task

import (
	"testing"

	"github.com/klauspost/compress/gzip"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestDecompressionStopsAtMaxBytes(t *testing.T) {
	const maxBytes = 100
	compressed := compressParts(gzip.DefaultCompression, make([]byte, 1<<20))
	if content := require.Value(decompressBytes(compressed, maxBytes)); len(content) != maxBytes {
		t.Errorf("got %d bytes, expected %d", len(content), maxBytes)
	}
}
