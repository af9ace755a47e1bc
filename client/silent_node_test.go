package client

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// newPipeAdmin returns an Admin of one node in simulated time. writeReply answers each request.
func newPipeAdmin(t *testing.T, writeReply func(io.Writer)) *Admin {
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		clientSide, serverSide := net.Pipe()
		var handler sync.WaitGroup
		t.Cleanup(func() {
			serverSide.Close()
			handler.Wait()
		})
		handler.Go(func() {
			require.Value(http.ReadRequest(bufio.NewReader(serverSide)))
			writeReply(serverSide)
		})
		return clientSide, nil
	}}
	admin := require.Value(
		NewAdmin(Options{Endpoints: []string{"http://node.invalid"}, HTTPClient: &http.Client{Transport: transport}}, ""))
	t.Cleanup(admin.Close)
	return admin
}

func TestBackupFromSilentNodeEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admin := newPipeAdmin(t, func(w io.Writer) { fmt.Fprint(w, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n") })
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		require.True(t, admin.Backup(ctx, io.Discard) != nil, "a backup without a body succeeded")
		require.NoError(t, ctx.Err())
	})
}

// A node names a stalled task after its operator timeout of 2 minutes.
func TestErasureErrorNamesStalledTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body := require.Value(json.Marshal(api.NewProblem(api.CodeOutcomeUnknown, "task emoji is stalled")))
		eraseClient := func(replyDelay time.Duration) error {
			return newPipeAdmin(t, func(w io.Writer) {
				time.Sleep(replyDelay)
				fmt.Fprintf(w,
					"HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nContent-Type: application/problem+json\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
			}).EraseClient(t.Context(), "alice")
		}
		require.ErrorContains(t, eraseClient(30*time.Second), "emoji")
		require.ErrorContains(t, eraseClient(2*time.Minute), "emoji")
	})
}

type pausedWriter struct{}

func (pausedWriter) Write(data []byte) (int, error) {
	time.Sleep(time.Hour)
	return len(data), nil
}

func TestCallerThatPausesIsNoSilentNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admin := newPipeAdmin(t, func(w io.Writer) { fmt.Fprint(w, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok") })
		r := admin.newRequest(http.MethodGet, "/v1/backup", "")
		r.readReply = func(reply *http.Response) error {
			_, err := io.Copy(pausedWriter{}, iotest.OneByteReader(reply.Body))
			return err
		}
		require.NoError(t, admin.sender.sendOnce(t.Context(), r, nil))
	})
}
