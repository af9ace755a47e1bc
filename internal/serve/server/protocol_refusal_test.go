package server

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/serve/dashboard"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestProtocolRefusalIsAProblemAndArrivesAfterTheBody(t *testing.T) {
	const start = "PUT /v1/clients/alice/updates/1 HTTP/1.1\r\nHost: localhost\r\n"
	body := make([]byte, 16_000_000) // It exceeds the socket buffers.
	for name, c := range map[string]struct {
		head     string
		expected api.Code
	}{
		"request line":      {"PUT\r\n", api.CodeForbidden},
		"path escape":       {"PUT /%zz HTTP/1.1\r\nHost: localhost\r\n", api.CodeForbidden},
		"missing host":      {"PUT / HTTP/1.1\r\n", api.CodeForbidden},
		"header name":       {start + "a b: c\r\n", api.CodeForbidden},
		"expectation":       {start + "Expect: other\r\n", api.CodeForbidden},
		"header size":       {start + "Cookie: " + strings.Repeat("x", 2*maxHeaderBytes) + "\r\n", api.CodeForbidden},
		"transfer encoding": {start + "Transfer-Encoding: gzip\r\n", api.CodeForbidden},
		"version":           {"PUT / HTTP/3.0\r\nHost: localhost\r\n", api.CodeForbidden},
		"asterisk":          {"OPTIONS * HTTP/1.1\r\nHost: localhost\r\n", api.CodeNotFound},
		"connect":           {"CONNECT localhost:1 HTTP/1.1\r\nHost: localhost\r\n", api.CodeNotFound},
		"dashboard file":    {"GET " + dashboard.Path + "absent HTTP/1.1\r\nHost: localhost\r\n", api.CodeNotFound},
	} {
		t.Run(name, func(t *testing.T) {
			f := startServer(t, &fakeCoordinator{}, nil)
			reused := f.openConnection().startUpload("alice", 1, 1, "")
			f.requireReceipt(reused.readReply())
			for _, connection := range []*rawConnection{f.openConnection(), reused} {
				require.Value(io.WriteString(connection, c.head+"Content-Length: 16000000\r\n\r\n"))
				_, err := connection.Write(body)
				require.NoError(t, err)
				f.requireCode(connection.readReply(), c.expected)
			}
		})
	}
}

// net/http parses the part of a line that has arrived. With invalid_request the client would drop its update.
func TestTimeoutWithinHeaderLineIsRetryable(t *testing.T) {
	runInSimulatedTime(t, &fakeCoordinator{}, nil, func(t *testing.T, listener pipeListener) {
		connection, serverSide := net.Pipe()
		defer connection.Close()
		listener <- serverSide
		require.Value(io.WriteString(connection, "PUT /v1/clients/alice/updates/1 HTTP/1.1\r\nHo"))
		r := require.Value(readReply(http.ReadResponse(bufio.NewReader(connection), nil))) //nolint:bodyclose // readReply closes it.
		require.True(t, r.getCode() == api.CodeBodyTimeout, "got %s, expected body_timeout", r.body)
		// A connection that stays open for further input delays a shutdown.
		_, err := io.WriteString(connection, "st")
		require.ErrorIs(t, err, io.ErrClosedPipe)
	})
}

func TestPlainTextOnTLSPortIsAProblem(t *testing.T) {
	f := startServer(t, &fakeCoordinator{}, func(options *Options) { options.TLS = &tls.Config{} })
	f.requireCode(f.sendRequest("GET /healthz", nil), api.CodeForbidden)
}
