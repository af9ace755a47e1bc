package bench

import (
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestRandomChoiceSkipsClosedPortsAndKeepsAHostUntilItRefuses(t *testing.T) {
	var endpoints []string
	for index := range 3 {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if body, _ := io.ReadAll(r.Body); string(body) != "accept" {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		}))
		defer server.Close()
		if endpoints = append(endpoints, server.URL); index == 2 {
			server.Close()
		}
	}
	transport, visible, err := scopedTransport{shared: &http.Transport{}, mode: ConnectionsPooled}.hideEndpoints(endpoints)
	require.NoError(t, err)
	ctx, _ := transport.scopeConnections(t.Context())
	sendBody := func(body string) (host string) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, visible[0], strings.NewReader(body))
		require.NoError(t, err)
		reply, err := transport.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
		return reply.Request.URL.Host
	}
	usedHosts := map[string]bool{}
	for range 50 {
		host := sendBody("accept")
		if next := sendBody("refuse"); next != host {
			t.Fatalf("the request after a success on %s went to %s", host, next)
		}
		usedHosts[host] = true
	}
	if len(usedHosts) != 2 {
		t.Errorf("requests went to %v, expected both open ports", usedHosts)
	}
}

func TestLargestGroupGetsItsShare(t *testing.T) {
	thresholds := newWorkload(Config{GroupCount: 50, SignatureSize: 1, ParameterCount: 1, LargestGroupShare: 0.6}).groupThresholds
	if share := thresholds[0] / thresholds[49]; math.Abs(share-0.6) > 1e-9 {
		t.Errorf("the first group has a share of %v, expected 0.6", share)
	}
}

func TestRefusedDownloadOfBaseIsARefusalOfItsCheckIn(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			w.Header().Set(api.HeaderModelURL, api.FormatModelURL("model", "base"))
		} else {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	transport := scopedTransport{shared: &http.Transport{}, mode: ConnectionsPooled}
	ctx, _ := transport.scopeConnections(t.Context())
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, server.URL+"/v1/clients/phone/checkins", nil)
	require.NoError(t, err)
	reply, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusServiceUnavailable || reply.Request.Method != http.MethodPost {
		t.Errorf("got status %d for a %s, expected 503 for the POST", reply.StatusCode, reply.Request.Method)
	}
}
