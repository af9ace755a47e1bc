package verify

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
)

func TestModelDownloadsSpanVersionsOnlyBeforeTheFirstUpdate(t *testing.T) {
	options := Options{ParameterCount: 2, SignatureSize: 1}
	workload := newWorkload(options)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/groups" {
			fmt.Fprint(w, `{"version": 1, "groups": [{"id": 1}]}`)
			return
		}
		w.Header().Set(api.HeaderVersion, "2")
		_, _ = w.Write(bytes.Join(workload.encodeTask(0), nil))
	}))
	defer server.Close()
	options.Endpoints, options.HTTPClient = []string{server.URL}, server.Client()
	for updateCount := range 2 {
		r := &Run{options: options, workload: workload, startTime: time.Now(), endpoints: make([]endpointState, 1)}
		r.history.Updates = make([]*Update, updateCount)
		if _, err := r.readAllModels(t.Context(), 0); (err != nil) != (updateCount > 0) {
			t.Errorf("after %d updates, readAllModels returned the error %v", updateCount, err)
		}
	}
}
