package client

import (
	"runtime"
	"testing"
	"weak"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestClosedClusterRetainsNoModel(t *testing.T) {
	var model, reference weak.Pointer[Model]
	runWithHarness(t, Options{ShareModels: true}, func(h *harness) {
		device := require.Value(h.cluster.NewClient("a", ClientOptions{}))
		model, reference = weak.Make(require.Value(device.CheckIn(h.Context(), nil)).Model), weak.Make(h.cluster.reference)
	})
	runtime.GC()
	require.True(t, model.Value() == nil && reference.Value() == nil, "a model is reachable after its Cluster was closed")
}
