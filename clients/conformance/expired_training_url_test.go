package conformance

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func init() { suites["constant_model"].scenarios["expired_training_url"] = checkExpiredTrainingURL }

// On a slow link the training URL expires during the download of the served model, and so again during each repetition of it.
func checkExpiredTrainingURL(t *testing.T, d *device) {
	var downloadCount atomic.Int64
	d.injectPersistentFault(http.MethodPost, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		r.Header.Del(api.HeaderEvaluate)
		reply := recordReply(r, node)
		if reply.Code == http.StatusOK && reply.Body.Len() > 0 && downloadCount.Add(1) == 1 {
			reply.Header().Set(api.HeaderTrainingURL, api.ModelsPath+"expired")
		}
		replayReply(reply)(w, r, node)
	})
	d.checkInAndEvaluate(noNaN)
	d.requireDownload(api.ModelsPath+"expired", true)
	require.True(markLanguages(t, "go", "java", "python"), downloadCount.Load() == 1, "the client downloaded one served model %d times", downloadCount.Load())
}
