package server

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/testutil/require"
)

// cutBody is the body of an HTTP/1.1 request whose TLS connection ends with the last bytes: net/http reports the error once, and then io.EOF.
type cutBody struct{ *bytes.Reader }

func (b cutBody) Read(buffer []byte) (int, error) {
	count, err := b.Reader.Read(buffer)
	if err == nil && b.Len() == 0 {
		err = io.ErrUnexpectedEOF
	}
	return count, err
}

type deadlineWriter struct{ http.ResponseWriter }

func (deadlineWriter) SetReadDeadline(time.Time) error { return nil }

func TestBodyThatEndsEarlyIsTruncatedAtEveryLength(t *testing.T) {
	limits := &config.Limits{MinBytesPerSecond: 1}
	for _, length := range []int{1, copyBufferBytes - 1, copyBufferBytes, copyBufferBytes + 1, 3 * copyBufferBytes} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/", cutBody{bytes.NewReader(make([]byte, length))})
		e := &exchange{limits: limits, request: request, controller: http.NewResponseController(deadlineWriter{})}
		var received bytes.Buffer
		problem, _ := errors.AsType[*api.Problem](e.copyContent(&received, 1<<20))
		require.True(t, problem != nil && problem.Code == api.CodeTruncatedBody && received.Len() == length,
			"a body that ends after %d bytes gives %d bytes and the problem %v", length, received.Len(), problem)
	}
}
