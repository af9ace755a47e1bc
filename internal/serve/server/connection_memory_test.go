package server

import (
	"io"
	"net"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/serve/auth"
	"github.com/acfl/acfl/internal/testutil/require"
)

func measureLiveHeapBytes() int64 {
	// A sync.Pool keeps its items for two collections.
	runtime.GC()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// Each connection sends one upload, and stays open. net/http keeps the buffer of its longest frame.
func TestIdleConnectionFitsInMaxConnectionBytes(t *testing.T) {
	const connectionCount = 200
	const settingsFrame, endStream, endHeaders = 4, 1, 4
	verifier, tokens := createTokens(t)
	var bytesPerConnection int64
	runInSimulatedTime(t, &fakeCoordinator{}, func(options *Options) {
		options.Verifier = verifier
	}, func(t *testing.T, listener pipeListener) {
		var connections []net.Conn
		for range connectionCount {
			connection, serverSide := net.Pipe()
			defer connection.Close()
			connections = append(connections, connection)
			listener <- serverSide
			go func() { _, _ = io.Copy(io.Discard, connection) }()
			require.Value(connection.Write(slices.Concat([]byte(http2Preface), encodeHTTP2Frame(settingsFrame, 0, 0, ""),
				encodeHTTP2Frame(frameTypeHeaders, endHeaders, 1,
					encodeHeaderBlock("PUT", "/v1/clients/alice/updates/1", "authorization", "Bearer "+tokens[auth.RoleClient])),
				encodeHTTP2Frame(frameTypeData, endStream, 1, strings.Repeat("x", maxFrameBytes-1)))))
			synctest.Wait()
		}
		openBytes := measureLiveHeapBytes()
		for _, connection := range connections {
			// SetDeadline fails if the node has closed the pipe.
			require.NoError(t, connection.SetDeadline(time.Time{}))
			connection.Close()
		}
		time.Sleep(2 * idleTimeout) // Timers can refer to a closed connection.
		bytesPerConnection = (openBytes - measureLiveHeapBytes()) / connectionCount
	})
	require.True(t, maxFrameBytes <= bytesPerConnection && bytesPerConnection <= MaxConnectionBytes,
		"a connection holds %d bytes, expected its frame and at most %d", bytesPerConnection, MaxConnectionBytes)
}
