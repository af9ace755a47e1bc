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
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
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
func TestIdleConnectionsFitInConstantTermOfMemoryFormula(t *testing.T) {
	// constantTermBytes is the term of docs/operations.md for the whole process, before the garbage collector's factor.
	const constantTermBytes, connectionCount = 1.2e9, 200
	const settingsFrame, endStream, endHeaders = 4, 1, 4
	verifier, tokens := createTokens(t)
	var bytesPerConnection int64
	runInSimulatedTime(t, &fakeCoordinator{}, func(options *Options) { options.Verifier = verifier }, func(t *testing.T, listener pipeListener) {
		var connections []net.Conn
		for range connectionCount {
			connection, serverSide := net.Pipe()
			defer connection.Close()
			connections = append(connections, connection)
			listener <- serverSide
			go func() { _, _ = io.Copy(io.Discard, connection) }()
			require.Value(connection.Write(slices.Concat([]byte(http2Preface), encodeHTTP2Frame(settingsFrame, 0, 0, ""),
				encodeHTTP2Frame(frameTypeHeaders, endHeaders, 1, encodeHeaderBlock("PUT", "/v1/clients/alice/updates/1", "authorization", "Bearer "+tokens[auth.RoleClient])),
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
	maxCount := int64(config.NewDefault().Limits.MaxConnections)
	require.True(xfail.Mark(t), maxCount*bytesPerConnection <= constantTermBytes,
		"%d connections hold %d bytes each, expected at most %.0f in total", maxCount, bytesPerConnection, constantTermBytes)
}
