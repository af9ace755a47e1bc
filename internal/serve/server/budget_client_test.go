package server

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// receiveBodyBesideStalledUploads returns the result of a complete body, while a budget of 8 bodies has
// limits.ClientConcurrency uploads of clientCount clients that stall after their first buffer.
func receiveBodyBesideStalledUploads(t *testing.T, clientCount int) (err error) {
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
		for index := range limits.ClientConcurrency {
			sending.Go(func() {
				_ = receiveBody(fmt.Sprint("stalled", index%clientCount), io.MultiReader(bytes.NewReader(make([]byte, initialBufferBytes)), io.LimitReader(&pacedReader{interval: time.Hour}, 1)))
			})
			synctest.Wait()
		}
		err = receiveBody("other", bytes.NewReader(make([]byte, pacedBodyBytes)))
		sending.Wait()
	})
	return err
}

func TestStalledUploadsOfOneClientDoNotFillBudget(t *testing.T) {
	require.NoError(t, receiveBodyBesideStalledUploads(t, 1))
}

func TestStalledUploadsOfManyClientsDoNotFillBudget(t *testing.T) {
	require.NoError(xfail.Mark(t), receiveBodyBesideStalledUploads(t, 16))
}
