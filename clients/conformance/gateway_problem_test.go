package conformance

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func init() {
	suites["small_model"].scenarios["gateway_401"] = checkGatewayUnauthorized
	suites["small_model"].scenarios["gateway_413"] = checkGatewayBodyLimit
	suites["small_model"].scenarios["gateway_429"] = checkGatewayRateLimit
	suites["small_model"].scenarios["error_table"] = checkErrorTable
	suites["small_model"].scenarios["unreadable_refusal"] = checkUnreadableRefusal
}

// isUpdateKept reports whether an update gets a receipt after a gateway has refused it once with a problem document of its own.
func (d *device) isUpdateKept(status int, document string) bool {
	d.checkIn()
	d.injectFaults(kindUpload, addHeader("Content-Type", "application/problem+json", sendText(status, document)))
	var hasReceipt bool
	for _, command := range []string{upload, resume} {
		d.sendCommand(command)
		hasReceipt = strings.HasPrefix(d.readReply(), "receipt") || hasReceipt
	}
	d.requireIdenticalUploads(1)
	d.requireReply(resume, "empty")
	return hasReceipt
}

func checkGatewayUnauthorized(t *testing.T, d *device) {
	isKept := d.isUpdateKept(http.StatusUnauthorized,
		`{"status":401,"code":"gateway_session_expired","title":"Unauthorized","detail":"expired"}`)
	require.True(t, isKept, "the client dropped its update after a gateway's 401")
}

func checkGatewayBodyLimit(t *testing.T, d *device) {
	isKept := d.isUpdateKept(http.StatusRequestEntityTooLarge, `{"status":413,"title":"Content Too Large"}`)
	require.True(t, !isKept, "the client resent its update after a gateway's 413")
}

func checkGatewayRateLimit(t *testing.T, d *device) {
	isKept := d.isUpdateKept(http.StatusTooManyRequests,
		`{"status":429,"code":"gateway_limit","title":"Too Many Requests","detail":"limit"}`)
	require.True(t, isKept, "the client dropped its update after a gateway's 429")
}

// checkErrorTable requires that a client knows each 4xx code of the API, and takes a code under another status for a gateway's.
func checkErrorTable(t *testing.T, d *device) {
	keptCodes := []api.Code{
		api.CodeBodyTimeout, api.CodeForbidden, api.CodeMethodNotAllowed, api.CodeNotFound, api.CodeRateLimited,
		api.CodeSequenceConflict, api.CodeTaskNotFound, api.CodeTruncatedBody, api.CodeUnauthenticated,
	}
	const format = `{"status":%d,"code":%q}`
	for code, status := range api.StatusByCode {
		// A conflict renumbers the update, which checkReinstallation covers. No PUT gets offset_mismatch.
		if status < http.StatusInternalServerError && code != api.CodeSequenceConflict && code != api.CodeOffsetMismatch {
			isKept := d.isUpdateKept(status, fmt.Sprintf(format, status, code))
			require.True(t, isKept == slices.Contains(keptCodes, code), "code %s: the update is kept = %v", code, isKept)
		}
	}
	for _, status := range []int{http.StatusBadRequest, http.StatusForbidden} {
		require.True(t, d.isUpdateKept(status, fmt.Sprintf(format, status, api.CodeTicketExpired)),
			"the client dropped its update after a gateway's %d", status)
	}
}

// checkUnreadableRefusal requires that the status decides if a gateway compresses or cuts off the body of its refusal.
func checkUnreadableRefusal(_ *testing.T, d *device) {
	d.checkIn()
	for name, value := range map[string]string{"Content-Encoding": "br", "Content-Length": "1000"} {
		d.injectFaults(kindUpload, addHeader(name, value, sendText(http.StatusRequestEntityTooLarge, "refused")))
		d.requireError(upload, "413")
		d.requireReply(resume, "empty")
	}
}
