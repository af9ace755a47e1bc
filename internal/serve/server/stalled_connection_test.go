package server

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/internal/serve/auth"
	"github.com/acfl/acfl/internal/testutil/require"
)

// delayedCoordinator delays each check-in before its authentication, as saturated processors do.
type delayedCoordinator struct{ fakeCoordinator }

func (*delayedCoordinator) ShedCheckIn() error {
	time.Sleep(5 * stallDelay)
	return nil
}

func (l pipeListener) dialPipe(context.Context, string, string) (net.Conn, error) {
	clientSide, serverSide := net.Pipe()
	l <- serverSide
	return clientSide, nil
}

func TestDelayedAuthenticationClosesNoHTTP2Connection(t *testing.T) {
	verifier, tokens := createTokens(t)
	runInSimulatedTime(t, &delayedCoordinator{}, func(options *Options) {
		options.Verifier = verifier
	}, func(t *testing.T, listener pipeListener) {
		var protocols http.Protocols
		protocols.SetUnencryptedHTTP2(true)
		var requests errgroup.Group
		for range 3 * maxStalledConnectionCount {
			transport := &http.Transport{Protocols: &protocols, DialContext: listener.dialPipe}
			defer transport.CloseIdleConnections()
			request := require.Value(http.NewRequest(http.MethodPost, "http://localhost/v1/clients/alice/checkins", nil))
			request.Header.Set("Authorization", "Bearer "+tokens[auth.RoleClient])
			requests.Go(func() error {
				_, err := readReply(transport.RoundTrip(request)) //nolint:bodyclose // readReply closes it.
				return err
			})
		}
		require.NoError(t, requests.Wait())
	})
}

func TestConnectionsThatCanBlockOutputAfterStallDelayAreBounded(t *testing.T) {
	const connectionCount, frameTypePing, endStreamAndHeaders = 3 * maxStalledConnectionCount, 6, 5
	verifier, _ := createTokens(t)
	request := slices.Concat([]byte(http2Preface), encodeHTTP2Frame(frameTypeSettings, 0, 0, ""),
		encodeHTTP2Frame(frameTypeHeaders, endStreamAndHeaders, 1, encodeHeaderBlock("POST", "/v1/clients/alice/checkins")))
	for name, frames := range map[string][]byte{
		"small window": encodeHTTP2Frame(frameTypeSettings, 0, 0, "\x00\x04\x00\x01\x00\x00"+"\x00\x04\x00\x00\x00\x01"),
		"large output": slices.Repeat(encodeHTTP2Frame(frameTypePing, 0, 0, "12345678"), nonBlockingOutputBytes/pingFrameBytes),
	} {
		t.Run(name, func(t *testing.T) {
			runInSimulatedTime(t, &delayedCoordinator{}, func(options *Options) {
				options.Verifier = verifier
			}, func(t *testing.T, listener pipeListener) {
				var connections []net.Conn
				var closedCount atomic.Int64
				for range connectionCount {
					connection := require.Value(listener.dialPipe(t.Context(), "", ""))
					defer connection.Close()
					go func() {
						_, _ = io.Copy(io.Discard, connection)
						closedCount.Add(1)
					}()
					require.Value(connection.Write(request))
					connections = append(connections, connection)
				}
				time.Sleep(2 * stallDelay)
				for _, connection := range connections {
					for part := range slices.Chunk(frames, 1) {
						require.Value(connection.Write(part))
					}
				}
				time.Sleep(2 * stallDelay)
				openCount := connectionCount - closedCount.Load()
				time.Sleep(2 * stallDelay) // The handlers return.
				require.True(t, openCount == maxStalledConnectionCount,
					"%d connections are open, expected %d", openCount, maxStalledConnectionCount)
			})
		})
	}
}
