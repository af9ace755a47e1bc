package segment

import (
	"errors"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const writeBufferBytes = 1 << 20

// A blockWriter appends to a file in whole blocks, with direct I/O where the
// file system supports it. Its first error is sticky.
type blockWriter struct {
	vfs.File
	// offset includes the buffered bytes.
	offset   int64
	buffer   []byte
	isDirect bool
	err      error
}

func (b *blockWriter) resetFile(file vfs.File) {
	if b.buffer == nil {
		// Direct I/O needs an aligned address.
		unaligned := make([]byte, writeBufferBytes+blockBytes)
		b.buffer = unaligned[-uintptr(unsafe.Pointer(&unaligned[0]))%blockBytes:]
	}
	*b = blockWriter{File: file, buffer: b.buffer[:0], isDirect: setDirect(file, true)}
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
		var count int
		count, b.err = b.Write(b.buffer)
		// EINVAL means that the device's sectors are larger than blockBytes.
		if b.isDirect && errors.Is(b.err, syscall.EINVAL) && setDirect(b.File, false) {
			b.isDirect = false
			_, b.err = b.Write(b.buffer[count:])
		}
	}
	b.buffer = b.buffer[:0]
}

// padBlock fills the last block with zeros.
func (b *blockWriter) padBlock() {
	var zeros [blockBytes]byte
	b.appendBytes(zeros[:-b.offset&(blockBytes-1)])
}

// syncBlocks pads the last block and makes all appended bytes durable.
func (b *blockWriter) syncBlocks() error {
	b.padBlock()
	if b.flushBuffer(); b.err == nil {
		b.err = b.SyncData()
	}
	return b.err
}
