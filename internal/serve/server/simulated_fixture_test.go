package server

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/testutil/require"
)

// pipeListener accepts connections without a buffer, which work in simulated time.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l)
	return nil
}

func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// startRequest sends "METHOD PATH" and extraHeader on a new connection.
func (l pipeListener) startRequest(t *testing.T, target, extraHeader string) net.Conn {
	clientSide, serverSide := net.Pipe()
	t.Cleanup(func() { clientSide.Close() })
	l <- serverSide
	require.Value(fmt.Fprintf(clientSide, "%s HTTP/1.1\r\nHost: localhost\r\n%s\r\n", target, extraHeader))
	return clientSide
}

// runInSimulatedTime serves coordinator with the default limits, which configure may change.
func runInSimulatedTime(t *testing.T, coordinator Coordinator, configure func(*Options), test func(*testing.T, pipeListener)) {
	synctest.Test(t, func(t *testing.T) {
		options := Options{Limits: config.NewDefault().Limits, Logger: slog.New(slog.DiscardHandler), Registry: prometheus.NewRegistry()}
		if configure != nil {
			configure(&options)
		}
		server, listener := require.Value(New(newFakeTaskSet(coordinator, options.Limits), options)), make(pipeListener)
		served := make(chan error)
		go func() { served <- server.Serve(listener) }()
		t.Cleanup(func() {
			require.NoError(t, server.Shutdown(context.Background()))
			require.NoError(t, <-served)
		})
		test(t, listener)
	})
}

const backupChunkCount, backupChunkBytes = 64, 16 << 10

func newStreamingCoordinator() *fakeCoordinator {
	return &fakeCoordinator{backup: func(writer io.Writer) error {
		for range backupChunkCount {
			if _, err := writer.Write(make([]byte, backupChunkBytes)); err != nil {
				return err
			}
		}
		return nil
	}}
}

// startDownload returns the body of a reply with status 200, and its connection.
func (l pipeListener) startDownload(t *testing.T, path string) (io.Reader, net.Conn) {
	connection := l.startRequest(t, "GET "+path, "")
	response := require.Value(http.ReadResponse(bufio.NewReader(connection), nil)) //nolint:bodyclose // The connection is closed.
	require.True(t, response.StatusCode == http.StatusOK, "GET %s returned status %d", path, response.StatusCode)
	return response.Body, connection
}
