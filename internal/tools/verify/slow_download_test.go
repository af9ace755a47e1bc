package verify

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// The cluster is correct: it publishes an empty epoch during each download.
func TestModelsAreReadFromClusterThatPublishesBetweenReads(t *testing.T) {
	options := Options{ParameterCount: 2, SignatureSize: 1}
	workload := newWorkload(options)
	var epochCount, epochsPerRead atomic.Uint64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		version := 1 + epochCount.Add(epochsPerRead.Load())
		if request.URL.Path == "/v1/groups" {
			fmt.Fprintf(w, `{"version": %d, "groups": [{"id": 1}]}`, version)
			return
		}
		w.Header().Set(api.HeaderVersion, fmt.Sprint(version))
		_, _ = w.Write(bytes.Join(workload.encodeTask(0), nil))
	}))
	defer server.Close()
	options.Endpoints, options.HTTPClient = []string{server.URL}, server.Client()
	r := &Run{options: options, workload: workload, startTime: time.Now(), endpoints: make([]endpointState, 1)}
	r.history.Updates = make([]*Update, 1)
	require.Value(r.readAllModels(t.Context(), 0))
	epochsPerRead.Store(1)
	_, err := r.readAllModels(t.Context(), 0)
	require.NoError(t, err)
}
