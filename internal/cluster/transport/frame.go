package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"

	"github.com/acfl/acfl/internal/base/bufferpool"
)

// After the handshake, which fixes protocolVersion, a connection carries
// frames. Integers are little-endian. The call ID may have backgroundCallFlag and largeReplyCallFlag.
//
//	+---------------+--------+-----------------+------------+--------+------+
//	| body length 4 | kind 1 | method length 1 | call ID 8  | method | body |
//	+---------------+--------+-----------------+------------+--------+------+
const (
	kindOffset       = 4
	callIDOffset     = 6
	frameHeaderBytes = 14
	maxMethodBytes   = math.MaxUint8

	// MaxBodyBytes is the limit on one request, reply or message, except for Method.HasLargeReply.
	MaxBodyBytes = 256 << 20
	// largeReplyCallFlag marks the ID of a call whose reply may be split into frames of replyPartBytes.
	largeReplyCallFlag = 1 << 50
	replyPartBytes     = maxQueuedBytes
	// minSharedBytes is the size from which a reply's copy costs more than a TLS record for its header.
	minSharedBytes = 16 << 10
)

type frameKind uint8

const (
	// Sent by the dialing node.
	kindRequest frameKind = iota + 1
	kindCancel
	kindMessage
	kindPing
	// Sent by the accepting node.
	kindReply
	kindError
	kindPong
	// kindReplyPart precedes the kindReply frame that has the end of the reply.
	kindReplyPart
)

type frame struct {
	kind   frameKind
	callID uint64
	method string
	body   []byte
}

// SumLengths returns the size of the body that consists of parts.
func SumLengths(parts [][]byte) int {
	total := 0
	for _, part := range parts {
		total += len(part)
	}
	return total
}

func checkBodySize(size int) error {
	if size > MaxBodyBytes {
		return fmt.Errorf("frame body of %d bytes exceeds the limit of %d", size, MaxBodyBytes)
	}
	return nil
}

// encodeFrame copies parts into a pooled buffer. The copy lets a canceled Call
// return, and its caller reuse parts, while the socket is still blocked.
func encodeFrame(kind frameKind, callID uint64, method string, parts ...[]byte) []byte {
	bodyBytes := SumLengths(parts)
	encoded := bufferpool.Get(frameHeaderBytes + len(method) + bodyBytes)[:0]
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(bodyBytes))
	encoded = append(encoded, byte(kind), byte(len(method)))
	encoded = binary.LittleEndian.AppendUint64(encoded, callID)
	return appendParts(append(encoded, method...), parts)
}

// shareBody returns a frame that refers to body, which must not change afterwards.
func shareBody(kind frameKind, callID uint64, body []byte) queuedFrame {
	header := encodeFrame(kind, callID, "")
	binary.LittleEndian.PutUint32(header, uint32(len(body)))
	return queuedFrame{header, body}
}

func appendParts(buffer []byte, parts [][]byte) []byte {
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return buffer
}

type frameReader struct {
	source  io.Reader
	scratch [maxMethodBytes]byte
}

// readFrame returns the next frame. Its body comes from bufferpool.
func (r *frameReader) readFrame() (frame, error) {
	header := r.scratch[:frameHeaderBytes]
	if _, err := io.ReadFull(r.source, header); err != nil {
		return frame{}, err
	}
	bodyBytes := binary.LittleEndian.Uint32(header)
	result := frame{kind: frameKind(header[kindOffset]), callID: binary.LittleEndian.Uint64(header[callIDOffset:])}
	if result.kind < kindRequest || result.kind > kindReplyPart {
		return frame{}, fmt.Errorf("unknown frame kind %d", result.kind)
	}
	if err := checkBodySize(int(bodyBytes)); err != nil {
		return frame{}, err
	}
	method := r.scratch[:header[5]]
	if _, err := io.ReadFull(r.source, method); err != nil {
		return frame{}, err
	}
	result.method = string(method)
	result.body = bufferpool.Get(int(bodyBytes))
	if _, err := io.ReadFull(r.source, result.body); err != nil {
		return frame{}, err
	}
	return result, nil
}
