package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/testutil/require"
)

// throttledReader delivers 30 KB a second.
type throttledReader struct {
	ctx    context.Context
	source io.Reader
}

func (r throttledReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer[:min(len(buffer), 16<<10)])
	if !syncutil.Sleep(r.ctx, time.Duration(count)*time.Second/30_000) {
		return 0, context.Cause(r.ctx)
	}
	return count, err
}

// The clock is simulated. Each direction takes 280 s, and saturates the link so that every probe times out.
func TestSlowLinkCompletesInOneAttempt(t *testing.T) {
	body := make([]byte, 8<<20)
	for _, socketBufferBytes := range []int64{0, maxBufferedBytes} {
		synctest.Test(t, func(t *testing.T) {
			var attemptCount atomic.Int32
			transport := roundTripFunc(func(r *http.Request) (*http.Response, error) {
				if r.URL.Path == "/readyz" {
					return nil, blockUntilCancelled(nil, r)
				}
				attemptCount.Add(1)
				if _, err := io.CopyN(io.Discard, throttledReader{r.Context(), r.Body}, r.ContentLength-socketBufferBytes); err != nil {
					return nil, err
				}
				buffered := bytes.NewReader(require.Value(io.ReadAll(r.Body)))
				if _, err := io.Copy(io.Discard, throttledReader{r.Context(), buffered}); err != nil {
					return nil, err
				}
				return &http.Response{
					StatusCode: http.StatusOK, Body: io.NopCloser(throttledReader{r.Context(), bytes.NewReader(body)}),
				}, nil
			})
			s := require.Value(newSender(Options{
				Endpoints: []string{"https://a.test", "https://b.test", "https://c.test"}, HTTPClient: &http.Client{Transport: transport},
			}))
			defer s.close()
			err := s.sendRequest(t.Context(), request{method: http.MethodPut, path: "/", body: body, readReply: func(reply *http.Response) error {
				_, err := io.CopyN(io.Discard, reply.Body, int64(len(body)))
				return err
			}})
			if err != nil || attemptCount.Load() != 1 {
				t.Errorf("socket buffer of %d bytes: error = %v after %d attempts", socketBufferBytes, err, attemptCount.Load())
			}
		})
	}
}

// countUploadsAfterLostProbes delays an upload to a ready node, whose first lostCount probes time out.
func countUploadsAfterLostProbes(t *testing.T, lostCount int32) int32 {
	var uploadCount, probeCount atomic.Int32
	synctest.Test(t, func(t *testing.T) {
		var uploadHost atomic.Value
		transport := roundTripFunc(func(r *http.Request) (*http.Response, error) {
			delay := 100 * time.Millisecond
			if r.Method == http.MethodPut {
				uploadCount.Add(1)
				uploadHost.Store(r.URL.Host)
				delay = 10 * time.Second
			} else if r.URL.Host == uploadHost.Load() && probeCount.Add(1) <= lostCount {
				delay = time.Minute
			}
			if !syncutil.Sleep(r.Context(), delay) {
				return nil, context.Cause(r.Context())
			}
			return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
		})
		s := require.Value(newSender(Options{
			Endpoints: []string{"https://a.test", "https://b.test"}, HTTPClient: &http.Client{Transport: transport},
		}))
		defer s.close()
		require.NoError(t, s.sendRequest(t.Context(), request{method: http.MethodPut, path: "/", body: []byte{1}}))
	})
	return uploadCount.Load()
}

func TestOneLostProbeDoesNotRestartUpload(t *testing.T) {
	count := countUploadsAfterLostProbes(t, 1)
	require.True(t, count == 1, "the upload was sent %d times, expected once", count)
}

// Two lost probes are indistinguishable from a dead node.
func TestTwoLostProbesResendUploadOnce(t *testing.T) {
	count := countUploadsAfterLostProbes(t, 2)
	require.True(t, count == 2, "the upload was sent %d times, expected twice", count)
}
