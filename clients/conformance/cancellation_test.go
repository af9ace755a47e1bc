package conformance

import (
	"net/http"
	"strings"
	"testing"
)

func init() { suites["small_model"].scenarios["cancellation"] = checkCancellation }

// checkCancellation stops a round during each kind of request. The upload has taken effect, and only its reply is withheld.
func checkCancellation(t *testing.T, d *device) {
	if !strings.HasSuffix(t.Name(), "/c") {
		t.Skip("the other clients use the cancellation of their language")
	}
	for _, kind := range []requestKind{kindDownload, kindAsk, kindCheckIn, kindUpload} {
		arrival := make(chan struct{})
		d.injectFaults(kind, replaceReply(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
			close(arrival)
			withholdReply(w, r, node)
		}))
		d.sendCommand("cancel")
		<-arrival
		if kind == kindUpload {
			d.requireReply("", "cancelled 1")
		} else {
			d.requireReply("", "cancelled 0")
		}
		d.requireMaxAttemptCount(kind, 1)
	}
	d.requireReceipt(resume, 1)
	d.requireIdenticalUploads(2)
}
