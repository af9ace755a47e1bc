package server

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestStalledUploadsOfOneClientDoNotFillBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := config.NewDefault().Limits
		clients, budget := require.Value(newClientLimiter(limits)), newBodyBudget(8*pacedBodyBytes, 0)
		receiveBody := func(clientID string, body io.Reader) error {
			e := newExchange(writerWithoutDeadline{}, httptest.NewRequest(http.MethodPut, "/", body), &limits)
			e.request.ContentLength = pacedBodyBytes
			usage := require.Value(clients.admitRequest(e, clientID))
			defer usage.releaseSlot()
			return e.handleBody(budget, pacedBodyBytes, func([]byte) error { return nil })
		}
		var sending sync.WaitGroup
		for range limits.ClientConcurrency {
			sending.Go(func() {
				_ = receiveBody("stalled", io.MultiReader(bytes.NewReader(make([]byte, initialBufferBytes)), io.LimitReader(&pacedReader{interval: time.Hour}, 1)))
			})
			synctest.Wait()
		}
		err := receiveBody("other", bytes.NewReader(make([]byte, pacedBodyBytes)))
		sending.Wait()
		require.NoError(t, err)
	})
}
