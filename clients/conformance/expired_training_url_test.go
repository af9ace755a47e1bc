package conformance

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func init() {
	suites["constant_model"].scenarios["expired_training_url"] = checkExpiredTrainingURL
	suites["constant_model"].scenarios["training_url_always_expires"] = checkTrainingURLAlwaysExpires
}

// On a slow link the training URL expires during the download of the served model, and so again during each repetition of it.
func checkExpiredTrainingURL(t *testing.T, d *device) {
	var downloadCount atomic.Int64
	d.injectPersistentFault(kindCheckIn, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		r.Header.Del(api.HeaderEvaluate)
		reply := recordReply(r, node)
		if reply.Code == http.StatusOK && reply.Body.Len() > 0 && downloadCount.Add(1) == 1 {
			reply.Header().Set(api.HeaderTrainingURL, api.ModelsPath+"expired")
		}
		replayReply(reply)(w, r, node)
	})
	d.checkInAndEvaluate(noNaN)
	d.requireDownload(api.ModelsPath+"expired", true)
	require.True(t, downloadCount.Load() == 1, "the client downloaded one served model %d times", downloadCount.Load())
}

// In a group that releases faster than the link delivers a model, Acfl-Have never matches, and no training URL is requested in time.
func checkTrainingURLAlwaysExpires(t *testing.T, d *device) {
	const expectedCheckInCount = 3
	var downloadCount atomic.Int64
	d.injectPersistentFault(kindCheckIn, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		hasOffer := r.Header.Get(api.HeaderEvaluate) != ""
		r.Header.Del(api.HeaderEvaluate)
		r.Header.Del(api.HeaderHave)
		reply := recordReply(r, node)
		// The second condition ends the retries before their timeout.
		if reply.Code == http.StatusOK && downloadCount.Add(1) <= expectedCheckInCount && hasOffer {
			reply.Header().Set(api.HeaderTrainingURL, api.ModelsPath+"expired")
		}
		replayReply(reply)(w, r, node)
	})
	d.checkInAndEvaluate(noNaN)
	require.True(t, downloadCount.Load() == expectedCheckInCount,
		"the client sent %d check-ins, expected 2 with an offer and 1 without", downloadCount.Load())
}
