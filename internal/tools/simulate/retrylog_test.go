package simulate

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/acfl/acfl/internal/tools/simulate/model"
	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

func TestRetriesAreLoggedWithTheirCause(t *testing.T) {
	var isRetry atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && !isRetry.Swap(true) {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			writer.WriteHeader(http.StatusForbidden)
		}
	}))
	defer server.Close()
	var log strings.Builder
	w := &workload.Workload{
		Tensors: []model.Tensor{{Name: "w", Shape: []int{1}}}, InitialParameters: []float32{0}, SignatureScales: []float32{1},
	}
	_, err := ConnectCluster(t.Context(), w, ClusterOptions{Endpoints: []string{server.URL}, RetryLog: &log})
	if !strings.Contains(log.String(), "503") {
		t.Errorf("the log is %q after the error %v, expected status 503 in it", log.String(), err)
	}
}
