package conformance

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// requireResends applies each of faults to the first attempt of an upload.
func requireResends(d *device, faults ...fault) {
	d.checkIn()
	for index, f := range faults {
		d.injectFaults(kindUpload, f)
		d.requireReceipt(upload, index+1)
		d.requireIdenticalUploads(2)
	}
	d.requireReply(resume, "empty")
}

func checkUnknownOutcome(_ *testing.T, d *device) {
	requireResends(d,
		closeConnection,
		replaceReply(closeConnection),
		truncateReply,
		sendProblem(api.CodeOutcomeUnknown),
		replaceReply(sendProblem(api.CodeOutcomeUnknown)),
		replaceReply(sendProblem(api.CodeInternal)),
		replaceReply(sendText(http.StatusBadGateway, "no backend")),
		replaceReply(sendText(http.StatusGatewayTimeout, "")),
		sendText(http.StatusOK, "<html>Sign in to this network</html>"),
		sendText(http.StatusOK, "{}"),
		sendText(http.StatusOK, `{"sequence":999,"group":1,"epoch":1,"index":1,"balance":1,"duplicate":false}`),
		sendText(http.StatusBadRequest, "incomplete request"),
		sendText(http.StatusNotFound, "default backend"),
	)
}

func checkTransientRefusals(_ *testing.T, d *device) {
	requireResends(d,
		sendProblem(api.CodeTruncatedBody),
		sendProblem(api.CodeBodyTimeout),
		sendProblem(api.CodeRateLimited),
		sendProblem(api.CodeOverloaded),
		sendProblem(api.CodeUnavailable),
		sendText(http.StatusRequestTimeout, ""),
		addHeader("Retry-After", "invalid", sendText(http.StatusTooManyRequests, "")),
	)
}

// checkProxyReplies requires that no reply without a problem document loses an update.
func checkProxyReplies(t *testing.T, d *device) {
	for _, status := range []int{401, 403, 405, 411, 414, 415, 417, 431, 501, 505} {
		require.True(t, d.isUpdateKept(status, "<html>Refused</html>"), "the client dropped its update after status %d", status)
	}
}

func checkRetryAfter(t *testing.T, d *device) {
	d.checkIn()
	for index, f := range []fault{
		addHeader("Retry-After", "1", sendProblem(api.CodeRateLimited)),
		addHeader("Retry-After", "1", sendProblem(api.CodeUnavailable)),
	} {
		d.injectFaults(kindUpload, f)
		d.requireReceipt(upload, index+1)
		attempts := d.requireIdenticalUploads(2)
		if delay := attempts[1].arrivalTime.Sub(attempts[0].arrivalTime); delay < time.Second {
			t.Errorf("the client resent update %d after %v, expected at least 1s", index+1, delay)
		}
	}
	// A delay beyond the retry timeout ends the call at once.
	for index, value := range []string{"3600", time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)} {
		d.injectFaults(kindUpload, addHeader("Retry-After", value, sendProblem(api.CodeOverloaded)))
		d.requireError(upload, "overloaded")
		d.requireReceipt(resume, index+3)
	}
}

func checkRetryTimeout(_ *testing.T, d *device) {
	d.checkIn()
	d.injectFaults(kindUpload, addHeader("Retry-After", "3600", sendProblem(api.CodeOutcomeUnknown)))
	d.requireError(upload, "outcome_unknown")
	d.requireError("upload 0.5 1", "outbox")
	d.requireMaxAttemptCount(kindUpload, 1)

	d.killDriver()
	d.retryTimeout = time.Second
	d.injectPersistentFault(kindUpload, closeConnection)
	d.requireError(resume, "")
	// An exponential backoff from 25 ms fits this many attempts.
	d.requireMaxAttemptCount(kindUpload, 6)

	d.killDriver()
	d.retryTimeout = time.Minute
	d.injectFaults(kindUpload)
	d.requireReceipt(resume, 1)
}

// listRefusals returns faults by the text that the client's error must contain.
func listRefusals(codes []api.Code, proxyStatuses []int) map[string]fault {
	faults := map[string]fault{}
	for _, code := range codes {
		faults[string(code)] = sendProblem(code)
	}
	for _, status := range proxyStatuses {
		faults[fmt.Sprint(status)] = sendText(status, "<html>Refused</html>")
	}
	return faults
}

// In checkFinalRefusals and checkPreservingRefusals a second attempt would reach the node, and return a receipt.
func checkFinalRefusals(t *testing.T, d *device) {
	d.checkIn()
	refusals := listRefusals(
		[]api.Code{
			api.CodeInvalidRequest, api.CodeMalformedBody, api.CodeInvalidTicket,
			api.CodeTicketExpired, api.CodeBodyTooLarge, api.CodeNaNValue,
		},
		[]int{http.StatusRequestEntityTooLarge})
	for expectedText, f := range refusals {
		d.injectFaults(kindUpload, f)
		d.requireError(upload, expectedText)
		d.requireReply(resume, "empty")
	}
	d.requireReceipt(upload, len(refusals)+1)
	require.NoError(t, d.cluster.admin.BlockClient(t.Context(), d.clientID))
	d.requireError(upload, "client_blocked")
	d.requireReply(resume, "empty")
}

func checkPreservingRefusals(_ *testing.T, d *device) {
	d.checkIn()
	d.setToken("invalid")
	d.requireError(upload, "unauthenticated")
	d.setToken(d.cluster.issueToken("another client"))
	d.requireError(resume, "forbidden")
	d.setToken(d.cluster.issueToken(d.clientID))
	sequence := 1
	d.requireReceipt(resume, sequence)
	for expectedText, f := range listRefusals([]api.Code{api.CodeTaskNotFound, api.CodeNotFound, api.CodeMethodNotAllowed}, nil) {
		d.injectFaults(kindUpload, f)
		d.requireError(upload, expectedText)
		sequence++
		d.requireReceipt(resume, sequence)
		d.requireIdenticalUploads(2)
	}
}

// checkTCPBalancer binds every connection that exists at the first attempt to a failed node, which never closes it.
func checkTCPBalancer(t *testing.T, d *device) {
	d.checkIn()
	listBoundAttempts := sync.OnceValue(func() []attempt {
		return slices.Concat(d.listAttempts(kindDownload), d.listAttempts(kindCheckIn), d.listAttempts(kindUpload))
	})
	isBound := func(r *http.Request) bool {
		return slices.ContainsFunc(listBoundAttempts(), func(a attempt) bool { return a.RemoteAddr == r.RemoteAddr })
	}
	d.injectPersistentFault(kindUpload, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if isBound(r) {
			sendProblem(api.CodeUnavailable)(w, r, node)
		} else {
			node.ServeHTTP(w, r)
		}
	})
	d.requireReceipt(upload, 1)
	if isBound(d.requireIdenticalUploads(2)[1].Request) {
		t.Error("the client resent on a connection to the failed node")
	}
}

// checkFailover makes the endpoint that receives the first upload stop replying, while it still accepts connections.
func checkFailover(t *testing.T, d *device) {
	other := startProxy(t, d.cluster)
	d.endpoints, d.requestTimeout = []string{d.URL, other.URL}, time.Second
	d.checkIn()
	var selectHost sync.Once
	var pausedHost string
	for _, p := range []*proxy{d.proxy, other} {
		p.injectPersistentFault(kindUpload, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
			if selectHost.Do(func() { pausedHost = r.Host }); r.Host == pausedHost {
				withholdReply(w, r, node)
			}
			node.ServeHTTP(w, r)
		})
	}
	d.requireReceipt(upload, 1)
}

// checkLeaderLoss connects to the nodes themselves, and kills the leader during an upload.
func checkLeaderLoss(t *testing.T, d *device) {
	d.endpoints, d.caFile = d.cluster.GetEndpoints(), d.cluster.CredentialFiles.CAFile
	d.checkIn()
	d.requireReceipt(upload, 1)
	var leaderID uint64
	require.WaitUntil(t, time.Minute, "a node is the leader", func() bool {
		leaderID = require.Value(d.cluster.admin.GetStatus(t.Context())).LeaderID
		return leaderID != 0
	})
	require.NoError(t, d.cluster.Pause(leaderID))
	d.sendCommand(upload)
	time.Sleep(100 * time.Millisecond) // Any timing is valid; this one usually leaves the upload in progress.
	require.NoError(t, d.cluster.Kill(leaderID))
	if reply := d.readReply(); reply != "receipt 2" {
		t.Errorf("the reply is %q, expected receipt 2", reply)
	}
	d.checkIn()
	require.NoError(t, d.cluster.Restart(leaderID))
	require.NoError(t, d.cluster.WaitUntilReady(t.Context(), leaderID))
}
