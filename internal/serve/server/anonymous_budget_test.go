package server

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/serve/auth"
	"github.com/acfl/acfl/internal/testutil/require"
)

func joinFieldNames(count int64, separator string) string {
	var names []string
	for index := range count {
		names = append(names, strconv.FormatInt(index, 36))
	}
	return strings.Join(names, separator)
}

func TestInputBeforeAuthenticationIsBounded(t *testing.T) {
	const settingsFrame, pingFrame, endHeaders = 4, 6, 4
	preface := http2Preface + string(encodeHTTP2Frame(settingsFrame, 0, 0, ""))
	encodeStreams := func(count uint32) (frames string) {
		for index := range count {
			frames += string(encodeHTTP2Frame(frameTypeHeaders, endHeaders, 2*index+1, encodeHeaderBlock("PUT", "/v1/task", "te", "x")))
		}
		return frames
	}
	// From Go 1.27 on, net/http itself refuses a request with more than 500 header values.
	const fieldCount, nameSuffix = 490, "-padding-to-twenty"
	verifier, _ := createTokens(t)
	for name, c := range map[string]struct {
		input           string
		connectionCount int64
	}{
		"fields": {"GET /healthz HTTP/1.1\r\n" + joinFieldNames(fieldCount, nameSuffix+":\r\n"), 1300},
		"trailer names": {
			"PUT /v1/task HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\nTrailer: " + joinFieldNames(fieldCount, nameSuffix+",") +
				"\r\n\r\n", 1300,
		},
		"streams": {preface + encodeStreams(200), 20},
		"bodies": {
			preface + encodeStreams(1) + strings.Repeat(string(encodeHTTP2Frame(frameTypeData, 0, 1, strings.Repeat("x", 16<<10))), 60), 100,
		},
		"pings": {preface + strings.Repeat(string(encodeHTTP2Frame(pingFrame, 0, 0, "12345678")), 9000), 70},
	} {
		t.Run(name, func(t *testing.T) {
			runInSimulatedTime(t, &fakeCoordinator{}, func(options *Options) {
				options.Verifier = verifier
			}, func(t *testing.T, listener pipeListener) {
				complete := make(chan net.Conn, c.connectionCount)
				input := []byte(c.input)
				for range c.connectionCount {
					connection, serverSide := net.Pipe()
					defer connection.Close()
					listener <- serverSide
					go func() {
						if _, err := connection.Write(input); err == nil {
							complete <- connection
						}
					}()
					synctest.Wait()
				}
				var count int64
				for range len(complete) {
					// SetDeadline fails if the node has closed the pipe.
					if (<-complete).SetDeadline(time.Time{}) == nil {
						count++
					}
				}
				require.True(t, count > 0 && count < c.connectionCount,
					"the node holds the whole input of %d of %d connections, expected only a part of them", count, c.connectionCount)
			})
		})
	}
}

func TestFullAnonymousBudgetDelaysNoOrdinaryRequest(t *testing.T) {
	verifier, tokens := createTokens(t)
	runOverEachProtocol(t, &fakeCoordinator{}, func(options *Options) { options.Verifier = verifier }, func(f *fixture) {
		require.NoError(f, f.server.anonymousMemory.Acquire(f.Context(), anonymousBudgetBytes))
		for range 2 * anonymousAllowanceBytes / bytesPerFrame {
			status := f.sendRequest("GET /healthz", nil).status
			require.True(f, status == http.StatusOK, "the health check got status %d", status)
		}
		f.requireReceipt(f.sendRequest("PUT /v1/clients/alice/updates/1", bytes.NewReader(make([]byte, maxTestBodyBytes)),
			"Authorization", "Bearer "+tokens[auth.RoleClient], "Cookie", strings.Repeat("x", 2<<10)))
	})
}

func TestClosedConnectionsReturnAnonymousBudget(t *testing.T) {
	verifier, _ := createTokens(t)
	f := startServer(t, &fakeCoordinator{}, func(options *Options) { options.Verifier = verifier })
	connection := f.stallHTTP2Replies("/v1/task", 100, "te", "x")
	isBudgetFree := func() bool { return f.server.anonymousMemory.TryAcquire(anonymousBudgetBytes) }
	require.True(t, !isBudgetFree(), "100 streams reserved no memory")
	connection.Close()
	require.WaitUntil(t, testTimeout, "the whole budget is free", isBudgetFree)
}

func TestOversizedTLSHandshakeIsRefused(t *testing.T) {
	runInSimulatedTime(t, &fakeCoordinator{}, func(options *Options) {
		options.TLS = &tls.Config{}
	}, func(t *testing.T, listener pipeListener) {
		connection, serverSide := net.Pipe()
		defer connection.Close()
		listener <- serverSide
		// Each record has 16 KiB. The first starts a ClientHello of 65,535 bytes.
		record := append([]byte("\x16\x03\x01\x40\x00\x01\x00\xff\xff"), make([]byte, 16<<10-4)...)
		_, err := connection.Write(slices.Repeat(record, 3))
		require.ErrorContains(t, err, io.ErrClosedPipe.Error())
	})
}
