package client

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// runFailingRound runs a round of a new client whose trainer fails before the check-in.
func (h *harness) runFailingRound(ctx context.Context) {
	expected := errors.New("injected")
	_, err := h.newClient(nil).RunRound(ctx, Trainer{
		ComputeGradient: func(Parameters) (Parameters, error) { return nil, expected },
		Train:           func(Parameters, json.RawMessage) (int, error) { return 1, nil },
	})
	if !errors.Is(err, expected) {
		h.Errorf("RunRound returned %v, expected the trainer's error", err)
	}
}

func delayFault(handle fault) fault {
	return func(w http.ResponseWriter, r *http.Request) error {
		time.Sleep(probeDelay / 2)
		return handle(w, r)
	}
}

func TestFailingRoundsShareTaskRefresh(t *testing.T) {
	for _, isOnline := range []bool{true, false} {
		runWithHarness(t, Options{}, func(h *harness) {
			handle, expectedCount := resetConnection, len(h.options.Endpoints)
			if isOnline {
				handle, expectedCount = h.serve, 1
			}
			h.setFault("", -1, delayFault(handle))
			var rounds sync.WaitGroup
			for range 10 {
				rounds.Go(func() { h.runFailingRound(h.Context()) })
			}
			rounds.Wait()
			requestCount := len(h.findRequests(taskPath))
			require.True(h, requestCount == expectedCount, "%d task requests, expected %d", requestCount, expectedCount)
		})
	}
}

func TestCancelledOrRefusedTaskRefreshIsNotShared(t *testing.T) {
	for _, handle := range []fault{blockUntilCancelled, delayFault(replyWithProblem(api.CodeUnauthenticated, ""))} {
		runWithHarness(t, Options{}, func(h *harness) {
			h.setFault(taskPath, 1, handle)
			ctx, cancel := context.WithTimeout(h.Context(), time.Second)
			defer cancel()
			var firstRound sync.WaitGroup
			firstRound.Go(func() { h.runFailingRound(ctx) })
			synctest.Wait()
			h.runFailingRound(h.Context())
			firstRound.Wait()
			requestCount := len(h.findRequests(taskPath))
			require.True(h, requestCount == 2, "%d task requests, expected 2", requestCount)
		})
	}
}

func TestTaskRefreshAttemptsEachEndpointOnce(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		for range 20 {
			h.setFault(taskPath, -1, replyWithProblem(api.CodeOverloaded, ""))
			h.runFailingRound(h.Context())
			var hosts []string
			for _, r := range h.findRequests(taskPath) {
				hosts = append(hosts, r.URL.Host)
			}
			slices.Sort(hosts)
			require.True(h, slices.Equal(hosts, []string{"a.test", "b.test", "c.test"}), "hosts = %v, expected each endpoint once", hosts)
		}
	})
}
