package server

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/serve/auth"
	"github.com/acfl/acfl/internal/testutil/require"
)

func encodeHTTP2Frame(frameType, flags byte, streamID uint32, payload string) []byte {
	return append(
		binary.BigEndian.AppendUint32([]byte{0, byte(len(payload) >> 8), byte(len(payload)), frameType, flags}, streamID), payload...)
}

func appendHPACKString(block []byte, text string) []byte {
	const maxPrefixValue = 127
	if block = append(block, byte(min(len(text), maxPrefixValue))); len(text) >= maxPrefixValue {
		block = binary.AppendUvarint(block, uint64(len(text)-maxPrefixValue))
	}
	return append(block, text...)
}

func encodeHeaderBlock(method, path string, headers ...string) string {
	var block []byte
	for field := range slices.Chunk(append([]string{
		":method", method, ":scheme", "http", ":authority", "h", ":path", path,
	}, headers...), 2) {
		block = appendHPACKString(appendHPACKString(append(block, 0), field[0]), field[1])
	}
	return string(block)
}

// stallHTTP2Replies sends requests under a flow-control window of 0, and reads the headers of their replies.
func (f *fixture) stallHTTP2Replies(path string, requestCount uint32, headers ...string) *rawConnection {
	const headersFrame, settingsFrame, endStreamAndHeaders = 1, 4, 5
	block := encodeHeaderBlock("GET", path, headers...)
	connection := f.openConnection()
	frames := slices.Concat([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), encodeHTTP2Frame(settingsFrame, 0, 0, "\x00\x04\x00\x00\x00\x00"))
	for index := range requestCount {
		frames = append(frames, encodeHTTP2Frame(headersFrame, endStreamAndHeaders, 2*index+1, block)...)
	}
	require.Value(connection.Write(frames))
	for header := make([]byte, 9); requestCount > 0; {
		require.Value(io.ReadFull(connection.reader, header))
		require.Value(connection.reader.Discard(int(binary.BigEndian.Uint32(header) >> 8)))
		if header[3] == headersFrame {
			requestCount--
		}
	}
	return connection
}

func TestUnreadAnonymousRepliesAreBounded(t *testing.T) {
	const streamCount = 128
	for _, path := range []string{"/v1/task", "/healthz", "//redirected"} {
		t.Run(path, func(t *testing.T) {
			verifier, tokens := createTokens(t)
			f := startServer(t, &fakeCoordinator{}, func(options *Options) {
				options.Verifier, options.Limits.TransferTimeout.Duration = verifier, 10*testTimeout
			})
			oldest := f.stallHTTP2Replies(path, streamCount)
			for range maxAnonymousReplyCount / streamCount {
				f.stallHTTP2Replies(path, streamCount)
			}
			if _, err := io.Copy(io.Discard, oldest.reader); os.IsTimeout(err) {
				t.Error("the connection of the oldest unread reply is open, expected it to be closed")
			}
			f.requireReceipt(f.sendRequest("PUT /v1/clients/alice/updates/1",
				newUpdateBody(), "Authorization", "Bearer "+tokens[auth.RoleClient]))
		})
	}
}

// net/http refuses the header "te: x" without calling a handler.
func TestUnreadRepliesOfHTTPLibraryAreBounded(t *testing.T) {
	verifier, tokens := createTokens(t)
	f := startServer(t, &fakeCoordinator{}, func(options *Options) {
		options.Verifier, options.Limits.TransferTimeout.Duration = verifier, 10*testTimeout
	})
	authenticated := f.stallHTTP2Replies("/v1/task", 1, "authorization", "Bearer "+tokens[auth.RoleClient])
	for range 3 * maxStalledConnectionCount {
		f.stallHTTP2Replies("/v1/task", 4, "te", "x")
	}
	require.WaitUntil(t, testTimeout, "the excess connections are closed", func() bool {
		return f.server.connections.open.Len() == maxStalledConnectionCount+1
	})
	require.Value(authenticated.Write(encodeHTTP2Frame(8, 0, 1, "\x00\x01\x00\x00")))
	_, err := authenticated.reader.ReadByte()
	require.NoError(t, err)
}

func TestSlowSendersOfRefusedBodiesAreNoUnreadReplies(t *testing.T) {
	verifier, _ := createTokens(t)
	runInSimulatedTime(t, &fakeCoordinator{}, func(options *Options) {
		options.Verifier = verifier
	}, func(t *testing.T, listener pipeListener) {
		var connections []net.Conn
		for range maxAnonymousReplyCount + 1 {
			connection := listener.startRequest(t, "PUT /v1/clients/alice/updates/1", "Content-Length: 1\r\n")
			require.Value(readReply(http.ReadResponse(bufio.NewReader(connection), nil))) //nolint:bodyclose // readReply closes it.
			connections = append(connections, connection)
		}
		for _, connection := range connections {
			require.Value(connection.Write([]byte{0}))
		}
	})
}

func TestRefusalOfRequestWithManyFieldsArrivesAndFreesThem(t *testing.T) {
	const connectionCount, maxBytesPerConnection = 100, 64 << 10
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // The second cycle empties each sync.Pool.
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	verifier, _ := createTokens(t)
	for _, fields := range []string{"Trailer: " + joinFieldNames(3000, ","), joinFieldNames(900, ":\r\n") + ":"} {
		runInSimulatedTime(t, &fakeCoordinator{}, func(options *Options) {
			options.Verifier = verifier
		}, func(t *testing.T, listener pipeListener) {
			initialBytes := measureHeap()
			for range connectionCount {
				connection := listener.startRequest(t, "PUT /tasks/other/v1/clients/%2F/updates/1",
					"Transfer-Encoding: chunked\r\n"+fields+"\r\n")
				require.Value(readReply(http.ReadResponse(bufio.NewReader(connection), nil))) //nolint:bodyclose // readReply closes it.
				require.Value(io.WriteString(connection, "1\r\nx\r\n"))
			}
			heldBytes := (measureHeap() - initialBytes) / connectionCount
			require.True(t, heldBytes <= maxBytesPerConnection,
				"each connection holds %d bytes, expected at most %d", heldBytes, maxBytesPerConnection)
		})
	}
}

// net/http keeps about 140 bytes for each field, before any handler runs.
func TestUnfinishedRequestWithThousandsOfFieldsIsRefused(t *testing.T) {
	runInSimulatedTime(t, &fakeCoordinator{}, nil, func(t *testing.T, listener pipeListener) {
		connection, serverSide := net.Pipe()
		defer connection.Close()
		listener <- serverSide
		require.NoError(t, connection.SetDeadline(time.Now().Add(time.Second)))
		_, _ = io.WriteString(connection, "GET /healthz HTTP/1.1\r\n"+joinFieldNames(2600, ":\r\n")) // It fails if the node refuses the request.
		_, err := connection.Read(make([]byte, 1))
		require.True(t, !os.IsTimeout(err), "the node keeps the request, expected a refusal")
	})
}
