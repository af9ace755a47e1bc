package server

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/testutil/require"
)

const (
	pacedBodyBytes = 1 << 20
	tlsRecordBytes = 16 << 10
)

// pacedReader delivers one TLS record in each interval.
type pacedReader struct {
	interval       time.Duration
	availableBytes int
}

func (r *pacedReader) Read(buffer []byte) (int, error) {
	if r.availableBytes == 0 {
		time.Sleep(r.interval)
		r.availableBytes = tlsRecordBytes
	}
	count := min(len(buffer), r.availableBytes)
	r.availableBytes -= count
	return count, nil
}

type writerWithoutDeadline struct{ http.ResponseWriter }

func (writerWithoutDeadline) SetReadDeadline(time.Time) error { return nil }

// receivePacedBody returns the number of bytes that the server read.
func receivePacedBody(budget *bodyBudget, taskName string, bytesPerSecond int64) (int, error) {
	limits := config.NewDefault().Limits
	body := io.LimitReader(&pacedReader{interval: tlsRecordBytes * time.Second / time.Duration(bytesPerSecond)}, pacedBodyBytes)
	e := newExchange(writerWithoutDeadline{}, httptest.NewRequest(http.MethodPut, "/", body), &limits)
	e.request.ContentLength, e.taskName = pacedBodyBytes, taskName
	err := e.handleBody(budget, pacedBodyBytes, func([]byte) error { return nil })
	return e.readBytes, err
}

func TestFullBudgetCompletesItsBodiesAndRefusesTheOthersEarly(t *testing.T) {
	const bodyCapacity = 16
	for _, bytesPerSecond := range []int64{config.NewDefault().Limits.MinBytesPerSecond, 64 << 10} {
		synctest.Test(t, func(t *testing.T) {
			budget := newBodyBudget(bodyCapacity*pacedBodyBytes, 0)
			var completedCount atomic.Int64
			var sending sync.WaitGroup
			for range 100 {
				sending.Go(func() {
					if readBytes, err := receivePacedBody(budget, "busy", bytesPerSecond); err == nil {
						completedCount.Add(1)
					} else if readBytes > initialBufferBytes {
						t.Errorf("a body was refused after %d bytes: %v", readBytes, err)
					}
				})
				time.Sleep(100 * time.Millisecond)
			}
			sending.Wait()
			// The initial buffers of the refused bodies take the space of one.
			if count := completedCount.Load(); count < bodyCapacity-1 {
				t.Errorf("%d bodies completed at %d bytes a second, expected %d", count, bytesPerSecond, bodyCapacity-1)
			}
		})
	}
}

func TestBusyTaskEvictsNoBodyWithinAnotherTasksShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newBodyBudget(8*pacedBodyBytes, pacedBodyBytes)
		var sending sync.WaitGroup
		for index := range 50 {
			sending.Go(func() {
				time.Sleep(time.Duration(1+index) * time.Second)
				_, _ = receivePacedBody(budget, "busy", 64<<10)
			})
		}
		_, err := receivePacedBody(budget, "quiet", 4<<10)
		sending.Wait()
		require.NoError(t, err)
	})
}
