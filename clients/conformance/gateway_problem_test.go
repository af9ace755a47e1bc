package conformance

import (
	"net/http"
	"strings"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func init() {
	suites["small_model"].scenarios["gateway_401"] = checkGatewayUnauthorized
	suites["small_model"].scenarios["gateway_413"] = checkGatewayBodyLimit
	suites["small_model"].scenarios["gateway_429"] = checkGatewayRateLimit
}

// isUpdateKept reports whether an update gets a receipt after a gateway has refused it once with a problem document of its own.
func (d *device) isUpdateKept(status int, document string) bool {
	d.checkIn()
	d.injectFaults(http.MethodPut, addHeader("Content-Type", "application/problem+json", sendText(status, document)))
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
	isKept := d.isUpdateKept(http.StatusUnauthorized, `{"status":401,"code":"gateway_session_expired","title":"Unauthorized","detail":"expired"}`)
	require.True(markLanguages(t, "go", "python"), isKept, "the client dropped its update after a gateway's 401")
}

func checkGatewayBodyLimit(t *testing.T, d *device) {
	isKept := d.isUpdateKept(http.StatusRequestEntityTooLarge, `{"status":413,"title":"Content Too Large"}`)
	require.True(markLanguages(t, "python"), !isKept, "the client resent its update after a gateway's 413")
}

func checkGatewayRateLimit(t *testing.T, d *device) {
	isKept := d.isUpdateKept(http.StatusTooManyRequests, `{"status":429,"code":"gateway_limit","title":"Too Many Requests","detail":"limit"}`)
	require.True(markLanguages(t, "java", "python"), isKept, "the client dropped its update after a gateway's 429")
}
