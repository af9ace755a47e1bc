package conformance

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func init() { suites["constant_model"].scenarios["cut_at_end_of_body"] = checkCutAtEndOfBody }

// checkCutAtEndOfBody closes a chunked download of a model between its last byte and the terminating chunk.
func checkCutAtEndOfBody(t *testing.T, d *device) {
	const maxRefusalCount = 2
	var isCut atomic.Bool
	var refusalCount atomic.Int64
	d.usesModelURLs = true
	d.injectPersistentFault(kindDownload, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		// This ends the retries before their timeout.
		if refusalCount.Load() == maxRefusalCount {
			r.Header.Del("Range")
		}
		reply := recordReply(r, node)
		if reply.Code == http.StatusRequestedRangeNotSatisfiable {
			refusalCount.Add(1)
		}
		reply.Header().Del("Content-Length")
		replayReply(reply)(w, r, node)
		if strings.HasPrefix(r.URL.Path, api.ModelsPath) && !isCut.Swap(true) {
			_ = http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		}
	})
	d.requireServedModel(t)
	require.True(t, isCut.Load(), "the client requested no model URL")
	require.True(t, refusalCount.Load() < maxRefusalCount, "the client repeated a range that got status 416")
}
