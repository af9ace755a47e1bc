package task

import (
	"bytes"
	"io"

	"github.com/klauspost/compress/gzip"
)

// compressBytes returns a gzip file of data, without spare capacity.
func compressBytes(data []byte, level int) []byte {
	var compressed bytes.Buffer
	// The levels are constants, and a bytes.Buffer cannot fail.
	writer, _ := gzip.NewWriterLevel(&compressed, level)
	_, _ = writer.Write(data)
	_ = writer.Close()
	return bytes.Clone(compressed.Bytes())
}

// decompressBytes returns the first maxBytes of the content of a gzip file.
func decompressBytes(compressed []byte, maxBytes int) ([]byte, error) {
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(reader, int64(maxBytes)))
}
