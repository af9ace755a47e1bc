package server

import (
	"bytes"
	"encoding/binary"
)

const (
	http2Preface     = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHeaderBytes = 9
	pingFrameBytes   = frameHeaderBytes + 8

	frameTypeData         = 0
	frameTypeHeaders      = 1
	frameTypeSettings     = 4
	frameTypeContinuation = 9

	settingBytes             = 6
	settingInitialWindowSize = 4

	// http1BufferBytes is the size of net/http's read buffer.
	http1BufferBytes = 4 << 10
	// headerReadBytes bounds the part of a body that is read with the headers, and counted like them.
	headerReadBytes = 1 << 10
)

// The memory that net/http holds for each unit of input.
const (
	http1BytesPerHeaderByte = 2
	http2BytesPerHeaderByte = 8
	// bytesPerField also applies to each comma, because each name in a Trailer field becomes a map entry.
	bytesPerField = 140
	// bytesPerStream covers the headers that a few bytes can copy from the HPACK table.
	bytesPerStream = 128 << 10
	// bytesPerFrame covers a queued acknowledgment or reset.
	bytesPerFrame = 128
)

// memoryEstimate derives from a connection's plain text how much memory net/http holds for it.
// net/http allocates that memory before it calls a handler, and has no hook for it.
type memoryEstimate struct {
	// prefaceBytes is the length of the prefix of http2Preface that has arrived.
	prefaceBytes int
	isHTTP1      bool
	// requestBytes is the memory of the headers and buffered bodies of the requests in progress.
	requestBytes int

	// lineCount is the number of lines that were read with the current HTTP/1 request's headers.
	lineCount int
	// pipelinedBytes is the memory of the fields that net/http may have buffered for the next request.
	pipelinedBytes int

	frameHeader           []byte
	remainingPayloadBytes int
	// frameBufferBytes is the length of the longest frame, whose buffer net/http keeps.
	frameBufferBytes int
	lastStreamID     uint32
	// streamCount includes each stream until its handler returns, and permanently if net/http calls none.
	streamCount          int
	unansweredFrameCount int
	// frameQueueCapacity is the maximum of unansweredFrameCount, since net/http's queue never shrinks.
	frameQueueCapacity int

	isSettingsFrame bool
	partialSetting  []byte
	// hasSmallWindow is true once the caller has set the streams' initial window below nonBlockingOutputBytes.
	hasSmallWindow bool
}

// countBytes leaves out the first stream, which maxStalledConnectionCount bounds.
func (m *memoryEstimate) countBytes() int {
	return m.requestBytes + m.frameBufferBytes + max(0, m.streamCount-1)*bytesPerStream + m.frameQueueCapacity*bytesPerFrame
}

func (m *memoryEstimate) isHTTP2() bool { return m.prefaceBytes == len(http2Preface) }

// getReadLimit returns the maximum length of the next input. It keeps each HTTP/2 frame apart from the next,
// so that a request's headers never wait for the memory of its body.
func (m *memoryEstimate) getReadLimit(isReadingHeaders bool) int {
	switch {
	case m.isHTTP1 && isReadingHeaders:
		return headerReadBytes
	case m.isHTTP1:
		return http1BufferBytes
	case !m.isHTTP2():
		return len(http2Preface) - m.prefaceBytes
	case m.remainingPayloadBytes > 0:
		return m.remainingPayloadBytes
	}
	return frameHeaderBytes - len(m.frameHeader)
}

func (m *memoryEstimate) recordInput(data []byte, isReadingHeaders bool) {
	switch {
	case m.remainingPayloadBytes > 0:
		m.remainingPayloadBytes -= len(data)
		if m.isSettingsFrame {
			m.recordSettings(data)
		}
	case m.isHTTP2():
		if m.frameHeader = append(m.frameHeader, data...); len(m.frameHeader) == frameHeaderBytes {
			m.recordFrame(m.frameHeader)
			m.frameHeader = m.frameHeader[:0]
		}
	case !m.isHTTP1 && bytes.HasPrefix([]byte(http2Preface[m.prefaceBytes:]), data):
		m.prefaceBytes += len(data)
	default:
		m.isHTTP1 = true
		m.recordHTTP1Input(data, isReadingHeaders)
	}
}

func (m *memoryEstimate) recordHTTP1Input(data []byte, isReadingHeaders bool) {
	lineCount := bytes.Count(data, []byte("\n"))
	fieldBytes := (lineCount + bytes.Count(data, []byte(","))) * bytesPerField
	// net/http reads a single byte to detect a closed connection, even if its buffer is not empty.
	if len(data) > 1 {
		m.pipelinedBytes = fieldBytes
	}
	if isReadingHeaders {
		m.lineCount += lineCount
		m.requestBytes += fieldBytes + len(data)*http1BytesPerHeaderByte
	}
}

func (m *memoryEstimate) recordFrame(header []byte) {
	payloadBytes, frameType, streamID := int(binary.BigEndian.Uint32(header)>>8), header[3], binary.BigEndian.Uint32(header[5:])&^(1<<31)
	if payloadBytes > maxFrameBytes {
		return // net/http closes the connection without reading the payload.
	}
	m.remainingPayloadBytes, m.frameBufferBytes = payloadBytes, max(m.frameBufferBytes, payloadBytes)
	m.isSettingsFrame = frameType == frameTypeSettings
	m.unansweredFrameCount++
	m.frameQueueCapacity = max(m.frameQueueCapacity, m.unansweredFrameCount)
	if frameType == frameTypeHeaders && streamID > m.lastStreamID {
		m.lastStreamID = streamID
		m.streamCount++
	}
	if frameType == frameTypeHeaders || frameType == frameTypeContinuation {
		m.requestBytes += payloadBytes * http2BytesPerHeaderByte
	} else if frameType == frameTypeData && m.streamCount > 0 {
		m.requestBytes += payloadBytes
	}
}

func (m *memoryEstimate) recordSettings(data []byte) {
	for _, value := range data {
		if m.partialSetting = append(m.partialSetting, value); len(m.partialSetting) < settingBytes {
			continue
		}
		if binary.BigEndian.Uint16(m.partialSetting) == settingInitialWindowSize &&
			binary.BigEndian.Uint32(m.partialSetting[2:]) < nonBlockingOutputBytes {
			m.hasSmallWindow = true
		}
		m.partialSetting = m.partialSetting[:0]
	}
}

// recordOutput relies on net/http sending its queued control frames first, of which a PING is the longest.
func (m *memoryEstimate) recordOutput(byteCount int) {
	m.unansweredFrameCount = max(0, m.unansweredFrameCount-(byteCount+pingFrameBytes-1)/pingFrameBytes)
}

func (m *memoryEstimate) startHTTP1Request() {
	m.requestBytes, m.lineCount = m.pipelinedBytes, 0
}

func (m *memoryEstimate) dropHTTP1Request() { m.requestBytes = 0 }

func (m *memoryEstimate) finishStream() {
	if m.streamCount--; m.streamCount == 0 {
		m.requestBytes = 0
	}
}
