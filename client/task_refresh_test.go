package client

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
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

// The first round starts a refresh. The others fail during it, and share a second one.
func TestFailingRoundsShareTaskRefresh(t *testing.T) {
	for _, name := range []string{"online", "offline", "deleted", "replaced"} {
		runWithHarness(t, Options{}, func(h *harness) {
			handle, expectedCount := h.serve, 2
			switch name {
			case "offline":
				handle, expectedCount = resetConnection, 2*len(h.options.Endpoints)
			case "deleted":
				handle = replyWithProblem(api.CodeTaskNotFound, "")
			case "replaced":
				handle = func(w http.ResponseWriter, _ *http.Request) error {
					schema := h.cluster.GetTask()
					schema.TaskID = "other"
					return json.NewEncoder(w).Encode(schema)
				}
			}
			h.setFault("", -1, func(w http.ResponseWriter, r *http.Request) error {
				if r.Header.Get(api.HeaderAsk) != "" {
					return h.serve(w, r)
				}
				return delayFault(handle)(w, r)
			})
			var rounds sync.WaitGroup
			for range 10 {
				rounds.Go(func() { h.runFailingRound(h.Context()) })
				synctest.Wait()
			}
			rounds.Wait()
			requestCount := len(h.findRequests(taskPath))
			require.True(h, requestCount == expectedCount, "%s: %d task requests, expected %d", name, requestCount, expectedCount)
		})
	}
}

func TestRoundDoesNotShareEarlierTaskRefresh(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		schema := h.cluster.GetTask()
		h.setFault(taskPath, -1, func(w http.ResponseWriter, _ *http.Request) error {
			defer time.Sleep(probeDelay / 2)
			return json.NewEncoder(w).Encode(schema)
		})
		var firstRound sync.WaitGroup
		firstRound.Go(func() { h.runFailingRound(h.Context()) })
		synctest.Wait()
		schema.SettingsVersion++
		h.runFailingRound(h.Context())
		firstRound.Wait()
		version := h.cluster.GetTask().SettingsVersion
		require.True(h, version == schema.SettingsVersion, "settings version %d, expected %d", version, schema.SettingsVersion)
	})
}

// Two rounds wait for a first refresh. The second refresh fails, so the last round needs a third.
func TestCancelledOrRefusedTaskRefreshIsNotShared(t *testing.T) {
	for _, handle := range []fault{
		blockUntilCancelled, delayFault(replyWithProblem(api.CodeUnauthenticated, "")), delayFault(replyWithProblem(api.CodeForbidden, "")),
	} {
		runWithHarness(t, Options{}, func(h *harness) {
			var requestNumber atomic.Int32
			h.setFault(taskPath, -1, func(w http.ResponseWriter, r *http.Request) error {
				if requestNumber.Add(1) == 2 {
					return handle(w, r)
				}
				return delayFault(h.serve)(w, r)
			})
			ctx, cancel := context.WithTimeout(h.Context(), time.Second)
			defer cancel()
			var rounds sync.WaitGroup
			for _, roundContext := range []context.Context{h.Context(), ctx, h.Context()} {
				rounds.Go(func() { h.runFailingRound(roundContext) })
				synctest.Wait()
			}
			rounds.Wait()
			requestCount := len(h.findRequests(taskPath))
			require.True(h, requestCount == 3, "%d task requests, expected 3", requestCount)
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
