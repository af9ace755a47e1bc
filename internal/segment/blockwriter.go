package segment

import "github.com/cockroachdb/pebble/v2/vfs"

const writeBufferBytes = 1 << 20

// A blockWriter appends to a file in whole blocks. Its first error is sticky.
type blockWriter struct {
	vfs.File
	// offset includes the buffered bytes.
	offset int64
	buffer []byte
	err    error
}

func (b *blockWriter) reset(file vfs.File) {
	if b.buffer == nil {
		b.buffer = make([]byte, writeBufferBytes)
	}
	*b = blockWriter{File: file, buffer: b.buffer[:0]}
}

func (b *blockWriter) appendBytes(data []byte) {
	b.offset += int64(len(data))
	for len(data) > 0 {
		count := min(len(data), writeBufferBytes-len(b.buffer))
		b.buffer, data = append(b.buffer, data[:count]...), data[count:]
		if len(b.buffer) == writeBufferBytes {
			b.flushBuffer()
		}
	}
}

func (b *blockWriter) flushBuffer() {
	if b.err == nil && len(b.buffer) > 0 {
		_, b.err = b.Write(b.buffer)
	}
	b.buffer = b.buffer[:0]
}

// syncBlocks pads the last block with zeros and makes all appended bytes durable.
func (b *blockWriter) syncBlocks() error {
	var zeros [blockBytes]byte
	b.appendBytes(zeros[:-b.offset&(blockBytes-1)])
	if b.flushBuffer(); b.err == nil {
		b.err = b.SyncData()
	}
	return b.err
}
