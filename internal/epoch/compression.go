package epoch

import (
	"bytes"

	"github.com/klauspost/compress/zstd"

	"github.com/acfl/acfl/internal/base/bufferpool"
	"github.com/acfl/acfl/internal/storage/payload"
)

// A payload is the body of an update, or one Zstandard frame of it. The two are distinct,
// because a body starts with the length of its header, and the frame's magic number exceeds any body's length.

// compressionBlockBytes gives the limits, the scales and each packing of a packed tensor their own Huffman table.
// See journal/peer-bytes.md.
const compressionBlockBytes = 16 << 10

// The options are constants, so the constructors cannot fail.
var payloadDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(payload.MaxPayloadBytes))

func newPayloadEncoder() *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
		zstd.WithWindowSize(compressionBlockBytes), zstd.WithEncoderCRC(false))
	return encoder
}

// CompressBody returns the smaller form of payload for body.
func (r *Runner) CompressBody(body []byte) []byte {
	buffer := bufferpool.Get(r.payloadEncoder.MaxEncodedSize(len(body)))
	defer bufferpool.Put(buffer)
	if frame := r.payloadEncoder.EncodeAll(body, buffer[:0]); len(frame) < len(body) {
		return bytes.Clone(frame)
	}
	return body
}

// visitDecompressed calls visit with the body in data, which visit must not retain. It returns errCorruptPayload for a malformed frame.
func visitDecompressed(data []byte, visit func(body []byte) error) error {
	var header zstd.Header
	if isFrame := header.Decode(data) == nil && !header.Skippable; !isFrame {
		return visit(data)
	}
	buffer := bufferpool.Get(int(min(header.FrameContentSize, payload.MaxPayloadBytes)))
	defer bufferpool.Put(buffer)
	body, err := payloadDecoder.DecodeAll(data, buffer[:0])
	if err != nil {
		return errCorruptPayload
	}
	return visit(body)
}
