package conformance

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/acfl/acfl/api"
)

func init() { suites["small_model"].scenarios["connection_reuse"] = checkConnectionReuse }

// checkConnectionReuse requires that the steps of a round share a TLS handshake, and that a failed node's connection is given up.
func checkConnectionReuse(t *testing.T, d *device) {
	var failedAddress atomic.Value
	d.injectPersistentFault(kindUpload, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if failedAddress.CompareAndSwap(nil, r.RemoteAddr); failedAddress.Load() == r.RemoteAddr {
			sendProblem(api.CodeUnavailable)(w, r, node)
		} else {
			node.ServeHTTP(w, r)
		}
	})
	d.requireReply("round", "round 1 0")
	d.cluster.receiptCount.Add(1)
	uploads := d.requireIdenticalUploads(2)
	earlier := slices.Concat(d.listAttempts(kindAsk), d.listAttempts(kindCheckIn))
	if !slices.ContainsFunc(earlier, func(a attempt) bool { return a.RemoteAddr == uploads[0].RemoteAddr }) {
		t.Error("the upload has opened a new connection")
	}
	if uploads[1].RemoteAddr == uploads[0].RemoteAddr {
		t.Error("the client resent on a connection to the failed node")
	}
}
