package task

import (
	"bytes"
	"io"

	"github.com/klauspost/compress/gzip"
)

// compressParts returns a gzip file of the concatenated parts, without spare capacity. Each part has its own Huffman codes.
func compressParts(level int, parts ...[]byte) []byte {
	var compressed bytes.Buffer
	// The levels are constants, and a bytes.Buffer cannot fail.
	writer, _ := gzip.NewWriterLevel(&compressed, level)
	for _, part := range parts {
		_, _ = writer.Write(part)
		_ = writer.Flush()
	}
	_ = writer.Close()
	return bytes.Clone(compressed.Bytes())
}

func selectShorter(first, second []byte) []byte {
	if len(second) < len(first) {
		return second
	}
	return first
}

// decompressBytes returns the first maxBytes of the content of a gzip file.
func decompressBytes(compressed []byte, maxBytes int) ([]byte, error) {
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(reader, int64(maxBytes)))
}
