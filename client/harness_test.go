package client

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/bench/fakecluster"
)

func readVector(name string) []byte {
	return require.Value(os.ReadFile("../api/testdata/" + name))
}

func readFloatVectors(name string) Parameters {
	parameters := Parameters{}
	for _, t := range require.Value(tensor.Parse(readVector(name))).Tensors {
		parameters[t.Name], _ = t.ConvertToFloats()
	}
	return parameters
}

// fault handles a request in place of the fake cluster. Its error is a network failure.
type fault func(w http.ResponseWriter, r *http.Request) error

var errConnectionReset = errors.New("connection reset")

// harness is an in-memory http.RoundTripper with three nodes, on the fake clock of synctest.
type harness struct {
	*testing.T
	fake    *fakecluster.Cluster
	options Options
	cluster *Cluster
	admin   *Admin

	mutex    sync.Mutex
	fault    fault
	requests []*http.Request
}

func runWithHarness(t *testing.T, options Options, test func(h *harness)) {
	synctest.Test(t, func(t *testing.T) {
		h := &harness{T: t, fake: fakecluster.New(), options: options}
		h.options.Endpoints = []string{"https://a.test", "https://b.test", "https://c.test/"}
		h.options.HTTPClient = &http.Client{Transport: h}
		h.admin = require.Value(NewAdmin(h.options, "admin-token"))
		defer h.admin.Close()
		require.Value(h.admin.CreateTask(t.Context(), readVector("task.safetensors")))
		h.cluster = require.Value(Connect(t.Context(), h.options))
		defer h.cluster.Close()
		test(h)
	})
}

func (h *harness) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	if r.Body == nil {
		r.Body = http.NoBody
	}
	h.mutex.Lock()
	handle := h.fault
	h.requests = append(h.requests, r)
	h.mutex.Unlock()
	if handle == nil {
		handle = h.serve
	}
	recorder := httptest.NewRecorder()
	if err := handle(recorder, r); err != nil {
		return nil, err
	}
	reply := recorder.Result()
	reply.Request = r
	return reply, nil
}

func (h *harness) serve(w http.ResponseWriter, r *http.Request) error {
	h.fake.ServeHTTP(w, r)
	return nil
}

// setFault applies handle to the requests whose URL contains pattern, and clears the request log.
// A negative count means every such request.
func (h *harness) setFault(pattern string, count int, handle fault) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.requests = nil
	h.fault = func(w http.ResponseWriter, r *http.Request) error {
		h.mutex.Lock()
		isFaulty := count != 0 && strings.Contains(r.URL.String(), pattern)
		if isFaulty {
			count--
		}
		h.mutex.Unlock()
		if isFaulty {
			return handle(w, r)
		}
		return h.serve(w, r)
	}
}

func (h *harness) clearFault() { h.setFault("", 0, nil) }

func (h *harness) findRequests(pattern string) (matches []*http.Request) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, r := range h.requests {
		if strings.Contains(r.URL.String(), pattern) {
			matches = append(matches, r)
		}
	}
	return matches
}

func (h *harness) dropReply(w http.ResponseWriter, r *http.Request) error {
	h.fake.ServeHTTP(w, r)
	return errConnectionReset
}

func resetConnection(http.ResponseWriter, *http.Request) error { return errConnectionReset }

func blockUntilCancelled(_ http.ResponseWriter, r *http.Request) error {
	<-r.Context().Done()
	return context.Cause(r.Context())
}

func replyWithProblem(code api.Code, retryAfter string) fault {
	return func(w http.ResponseWriter, _ *http.Request) error {
		w.Header().Set("Retry-After", retryAfter)
		fakecluster.WriteProblem(w, api.NewProblem(code, "injected"))
		return nil
	}
}

func (h *harness) newClient(store Store) *Client {
	return require.Value(h.cluster.NewClient("user/1 é", ClientOptions{Store: store}))
}

// restartClient closes c, and returns a new Client of its store.
func (h *harness) restartClient(c *Client) *Client {
	require.NoError(h, c.Close())
	return h.newClient(c.options.Store)
}

func (h *harness) newUpdate() Update {
	gradient := readFloatVectors("gradient.safetensors")
	return Update{Delta: gradient, Signature: require.Value(h.cluster.ComputeSignature(gradient)), ExampleCount: 10}
}

func (h *harness) checkIn(c *Client) *Assignment {
	return require.Value(c.CheckIn(h.Context(), h.newUpdate().Signature))
}

func (h *harness) assertAppliedCount(expected uint64) {
	h.Helper()
	h.fake.AccessState(func(state *fakecluster.State) {
		if state.AppliedCount != expected {
			h.Errorf("%d updates were applied, expected %d", state.AppliedCount, expected)
		}
	})
}
