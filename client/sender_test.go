package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/testutil/require"
)

// Durations in these tests are on the fake clock.

func TestUploadFailsOverFromBadNode(t *testing.T) {
	for name, test := range map[string]struct {
		fault    fault
		maxDelay time.Duration
	}{
		"dead":        {resetConnection, 0},
		"paused":      {blockUntilCancelled, probeDelay + probeTimeout},
		"partitioned": {replyWithProblem(api.CodeUnavailable, "2"), 0},
	} {
		runWithHarness(t, Options{}, func(h *harness) {
			c := h.newClient(nil)
			assignment := h.checkIn(c)
			host := h.findRequests("checkins")[0].URL.Host
			h.setFault(host, -1, test.fault)
			start := time.Now()
			require.Value(c.Upload(h.Context(), assignment, h.newUpdate()))
			if delay := time.Since(start); delay > test.maxDelay || len(h.findRequests(host+"/v1")) != 1 {
				h.Errorf("%s node: failover took %v and %d attempts there", name, delay, len(h.findRequests(host+"/v1")))
			}
			countCheckInsAtHost := func() int {
				for range 200 {
					h.checkIn(h.newClient(nil))
					time.Sleep(50 * time.Millisecond)
				}
				return len(h.findRequests(host + "/v1"))
			}
			h.setFault(host, -1, test.fault)
			if count := countCheckInsAtHost(); count != 0 {
				h.Errorf("%s node: got %d requests while it was down", name, count)
			}
			h.clearFault()
			if countCheckInsAtHost() == 0 {
				h.Errorf("%s node: got no request after it recovered", name)
			}
		})
	}
}

func TestCostlyNodeGetsFewerCheckIns(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		h.setFault("checkins", -1, func(w http.ResponseWriter, r *http.Request) error {
			w.Header().Set(api.HeaderCost, map[string]string{"a.test": "9000", "b.test": "1500", "c.test": "1500"}[r.URL.Host])
			return h.serve(w, r)
		})
		for range 900 {
			h.checkIn(h.newClient(nil))
		}
		// The node is selected only if it is drawn twice: 100 times on average, instead of 300.
		if count := len(h.findRequests("a.test/v1")); count == 0 || count > 190 {
			h.Errorf("the costly node got %d of 900 check-ins", count)
		}
	})
}

func TestSlowReadyNodeGetsNoSecondUpload(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		c := h.newClient(nil)
		assignment := h.checkIn(c)
		h.setFault("/updates/", -1, func(w http.ResponseWriter, r *http.Request) error {
			if !syncutil.Sleep(r.Context(), 20*time.Second) {
				return r.Context().Err()
			}
			return h.serve(w, r)
		})
		require.Value(c.Upload(h.Context(), assignment, h.newUpdate()))
		if count := len(h.findRequests("/updates/")); count != 1 {
			h.Errorf("the upload was sent %d times", count)
		}
	})
}

func TestAttemptTimeoutEndsStalledRequestToReadyNode(t *testing.T) {
	runWithHarness(t, Options{AttemptTimeout: 5 * time.Second}, func(h *harness) {
		h.setFault("checkins", 1, blockUntilCancelled)
		start := time.Now()
		h.checkIn(h.newClient(nil))
		if delay := time.Since(start); delay != 5*time.Second {
			h.Errorf("the check-in took %v", delay)
		}
	})
}

func TestRetryWaitsForRetryAfter(t *testing.T) {
	// Overload concerns the cluster. Unavailability does only once every node has reported it.
	for code, count := range map[api.Code]int{api.CodeOverloaded: 1, api.CodeRateLimited: 1, api.CodeUnavailable: 3} {
		runWithHarness(t, Options{}, func(h *harness) {
			h.setFault("checkins", count, replyWithProblem(code, "7"))
			start := time.Now()
			h.checkIn(h.newClient(nil))
			if delay := time.Since(start); delay < 7*time.Second || delay > 8*time.Second {
				h.Errorf("%s: the check-in took %v, expected 7 s and jitter", code, delay)
			}
		})
	}
}

func TestRetriesBackOffAndEnd(t *testing.T) {
	runWithHarness(t, Options{RetryTimeout: 30 * time.Second}, func(h *harness) {
		h.setFault("", -1, resetConnection)
		start := time.Now()
		_, err := h.newClient(nil).CheckIn(h.Context(), nil)
		if count := len(h.findRequests("checkins")); !errors.Is(err, errConnectionReset) ||
			time.Since(start) > 30*time.Second || count < 10 || count > 30 {
			h.Errorf("error = %v after %v and %d attempts", err, time.Since(start), count)
		}
		ctx, cancel := context.WithTimeout(h.Context(), time.Second)
		defer cancel()
		if _, err := h.newClient(nil).CheckIn(ctx, nil); !errors.Is(err, context.DeadlineExceeded) {
			h.Errorf("error = %v, expected the context's", err)
		}
	})
}

func TestOperationAvoidsPausedNodesAndIsNeverRepeated(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		time.Sleep(time.Second)
		h.setFault("", -1, func(w http.ResponseWriter, r *http.Request) error {
			if r.URL.Host != "b.test" {
				return blockUntilCancelled(w, r)
			} else if r.URL.Path == "/readyz" {
				return nil
			}
			return errConnectionReset
		})
		_, err := h.admin.Operate(h.Context(), api.Operation{Type: api.EventSplit, Group: 1})
		if requests := h.findRequests("operations"); !errors.Is(err, errConnectionReset) ||
			len(requests) != 1 || requests[0].Header.Get("Authorization") != "Bearer admin-token" {
			h.Errorf("error = %v after %d requests", err, len(requests))
		}
	})
}

func TestOperationAvoidsANodeThatServesOnlyItsStatus(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		h.setFault("", -1, func(w http.ResponseWriter, r *http.Request) error {
			if r.URL.Host != "b.test" && r.URL.Path != "/v1/status" {
				return replyWithProblem(api.CodeUnavailable, "1")(w, r)
			}
			return h.serve(w, r)
		})
		for range 20 {
			require.Value(h.admin.GetStatus(h.Context()))
		}
		for range 20 {
			_ = h.admin.RemoveMember(h.Context(), 1) // The fake cluster has no such route.
		}
		if count := len(h.findRequests("b.test/v1/members")); count != 20 {
			h.Errorf("%d of 20 requests went to the ready node", count)
		}
	})
}

func TestListEventsFollowsPagination(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		pages := map[string]api.EventList{
			"4": {Events: []api.Event{{Sequence: 5}, {Sequence: 6}}, HasMore: true}, "6": {Events: []api.Event{{Sequence: 7}}},
		}
		h.setFault("events", -1, func(w http.ResponseWriter, r *http.Request) error {
			return json.NewEncoder(w).Encode(pages[r.URL.Query().Get("after")])
		})
		if events := require.Value(h.admin.ListEvents(h.Context(), 4)); len(events) != 3 || events[2].Sequence != 7 {
			h.Errorf("events = %+v", events)
		}
	})
}

func TestConnectReportsConfigurationErrorsWithoutRetrying(t *testing.T) {
	untrusted := httptest.NewTLSServer(http.NotFoundHandler())
	defer untrusted.Close()
	for expected, options := range map[string]Options{
		"at least one endpoint": {},
		"not an http":           {Endpoints: []string{"node.test:8443"}},
		"unknown encoding":      {Endpoints: []string{untrusted.URL}, DownloadEncoding: "f8"},
		"certificate":           {Endpoints: []string{untrusted.URL}},
	} {
		options.OnRetry = func(_ context.Context, _ string, err error) { t.Fatalf("retry after %v", err) }
		if _, err := Connect(t.Context(), options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}

func TestCertificateErrorIsPermanentOnlyOnEveryNode(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		untrusted := &tls.CertificateVerificationError{Err: x509.UnknownAuthorityError{}}
		refuseCertificate := func(http.ResponseWriter, *http.Request) error { return untrusted }
		c := h.newClient(nil)
		h.checkIn(c)
		h.setFault(h.findRequests("checkins")[0].URL.Host, -1, refuseCertificate)
		if _, err := c.CheckIn(h.Context(), h.newUpdate().Signature); err != nil {
			h.Errorf("error = %v with one untrusted node, expected a failover", err)
		}
		h.setFault("", -1, refuseCertificate)
		start := time.Now()
		if _, err := c.CheckIn(h.Context(), nil); !errors.Is(err, untrusted) || time.Since(start) != 0 {
			h.Errorf("error = %v after %v, expected the certificate error without a backoff", err, time.Since(start))
		}
	})
}

// net/http follows a 301, 302 or 303 with a GET, whose success says nothing of the original request.
func TestRedirectThatChangesTheMethodIsAnError(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		h.setFault(taskPath, 1, func(w http.ResponseWriter, r *http.Request) error {
			http.Redirect(w, r, "https://b.test"+taskPath, http.StatusMovedPermanently)
			return nil
		})
		if _, err := h.admin.CreateTask(h.Context(), []byte("not a task")); err == nil || !strings.Contains(err.Error(), "redirect") {
			h.Errorf("error = %v, expected one that names the redirect", err)
		}
	})
}

func TestPermanentErrorIsNotRetried(t *testing.T) {
	redirectTo := func(location string) fault {
		return func(w http.ResponseWriter, r *http.Request) error {
			http.Redirect(w, r, location, http.StatusTemporaryRedirect)
			return nil
		}
	}
	for name, test := range map[string]struct {
		endpoint, token string
		fault           fault
		expected        string
	}{
		"token over http":   {"http://a.test", "secret", resetConnection, "requires https://"},
		"redirect to http":  {"https://a.test", "secret", redirectTo("http://a.test/v1/status"), "requires https://"},
		"redirect loop":     {"https://a.test", "secret", redirectTo("/v1/status"), "redirects"},
		"control character": {"https://a.test", "a\nb", resetConnection, "control character"},
	} {
		runWithHarness(t, Options{}, func(h *harness) {
			h.options.Endpoints = []string{test.endpoint}
			h.options.OnRetry = func(_ context.Context, _ string, err error) { h.Fatalf("%s: retry after %v", name, err) }
			admin := require.Value(NewAdmin(h.options, test.token))
			defer admin.Close()
			h.setFault("", -1, test.fault)
			_, statusErr := admin.GetStatus(h.Context())
			for _, err := range []error{statusErr, admin.RemoveMember(h.Context(), 1)} {
				if count := len(h.findRequests("http://")); err == nil || !strings.Contains(err.Error(), test.expected) || count > 0 {
					h.Errorf("%s: error = %v after %d unencrypted requests, expected %q", name, err, count, test.expected)
				}
			}
		})
	}
}

func TestProxyRefusalIsNotRetried(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusProxyAuthRequired)
	}))
	defer proxy.Close()
	transport := NewTransport(nil)
	transport.Proxy = http.ProxyURL(require.Value(url.Parse(proxy.URL)))
	_, err := Connect(t.Context(), Options{
		Endpoints: []string{"https://a.test"}, HTTPClient: &http.Client{Transport: transport},
		OnRetry: func(_ context.Context, _ string, err error) { t.Fatalf("retry after %v", err) },
	})
	if err == nil || !strings.Contains(err.Error(), "status 407") {
		t.Errorf("error = %v, expected the proxy's status", err)
	}
}

// A reset concerns one connection. The node passes its probes, so the transfers of other Clients must stay on it.
func TestResetDoesNotCancelTransfersOfOtherClients(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		const clientCount = 30
		var cancelCount atomic.Int32
		h.setFault("/updates/", -1, func(w http.ResponseWriter, r *http.Request) error {
			if !syncutil.Sleep(r.Context(), 20*time.Second) {
				cancelCount.Add(1)
				return r.Context().Err()
			}
			if strings.Contains(r.URL.Path, "client-0") && r.Method == http.MethodPut && time.Now().Second() < 30 {
				return errConnectionReset
			}
			return h.serve(w, r)
		})
		var uploads sync.WaitGroup
		for index := range clientCount {
			c := require.Value(h.cluster.NewClient(fmt.Sprint("client-", index), ClientOptions{}))
			uploads.Go(func() { require.Value(c.Upload(h.Context(), h.checkIn(c), h.newUpdate())) })
			time.Sleep(100 * time.Millisecond)
		}
		uploads.Wait()
		require.True(h, len(h.findRequests("client-0/updates")) > 1, "no upload was reset")
		require.True(h, cancelCount.Load() == 0, "one reset cancelled %d transfers", cancelCount.Load())
		h.assertAppliedCount(clientCount)
	})
}
