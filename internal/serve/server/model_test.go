package server

import (
	"context"
	"net/http"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/serve/auth"
)

// frozenCoordinator has frozen tensors on both sides of a model, and serves testModel under every name.
type frozenCoordinator struct{ fakeCoordinator }

func (*frozenCoordinator) AddFrozenTensors(_ context.Context, body []byte) ([][]byte, error) {
	return [][]byte{[]byte("12"), nil, body, []byte("34")}, nil
}

func (*frozenCoordinator) GetNamedModel(context.Context, string, string) (api.Model, error) {
	return api.Model{ETag: testModel.ETag, Body: testModel.Body}, nil
}

func TestFrozenTensorsAreServedUnlessOmitted(t *testing.T) {
	runOverEachProtocol(t, &frozenCoordinator{}, nil, func(f *fixture) {
		for _, target := range []string{"GET /v1/groups/7/model", "POST /v1/clients/alice/checkins"} {
			whole := f.sendRequest(target, nil, api.HeaderTask, "task")
			trainable := f.sendRequest(target, nil, api.HeaderTask, "task", api.HeaderFrozen, api.FrozenOmit)
			if string(whole.body) != "12model34" || string(trainable.body) != "model" ||
				whole.header.Get("ETag") == trainable.header.Get("ETag") {
				f.Errorf("%s: got %+v and %+v, expected two bodies with different ETags", target, whole, trainable)
			}
			f.requireCode(f.sendRequest(target, nil, api.HeaderTask, "task", api.HeaderFrozen, "no"), api.CodeInvalidRequest)
		}
		if part := f.sendRequest("GET /v1/groups/7/model", nil, "Range", "bytes=4-7"); string(part.body) != "del3" {
			f.Errorf("the range is %q, expected %q", part.body, "del3")
		}
	})
}

func TestCacheMustRevalidateModelURLWithEachToken(t *testing.T) {
	verifier, tokens := createTokens(t)
	f := startServer(t, &frozenCoordinator{}, func(options *Options) { options.Verifier = verifier })
	const target = "GET /v1/models/abc"
	authorization := "Bearer " + tokens[auth.RoleClient]
	first := f.sendRequest(target, nil, "Authorization", authorization)
	// A stored Acfl-Version would be replayed to later clients.
	if first.header.Get("Cache-Control") != "public, no-cache" || first.header.Get(api.HeaderVersion) != "" {
		t.Errorf("the headers are %v, expected a public reply without a version", first.header)
	}
	if status := f.sendRequest(target, nil, "Authorization", authorization,
		"If-None-Match", testModel.ETag).status; status != http.StatusNotModified {
		t.Errorf("revalidation has status %d, expected 304", status)
	}
	f.requireCode(f.sendRequest(target, nil, "If-None-Match", testModel.ETag), api.CodeUnauthenticated)
	// The requests share one connection, so the earlier ones are counted once this one is answered.
	f.sendRequest("GET /healthz", nil)
	if byteCount := testutil.ToFloat64(f.server.metrics.bodyBytes.WithLabelValues("get_model",
		"reply")); int(byteCount) != len(testModel.Body) {
		t.Errorf("acfl_http_body_bytes_total is %v, expected %d", byteCount, len(testModel.Body))
	}
}
