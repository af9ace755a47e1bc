package conformance

import (
	"net/http"
	"testing"
	"time"
)

func checkTokenProtection(t *testing.T, d *device) {
	port := startForbiddenServer(t)
	// The unspecified address reaches this machine, but is not a loopback address.
	unencryptedURL := "http://0.0.0.0:" + port
	d.endpoints = []string{unencryptedURL}
	d.requireError("check_in", "https")

	d.killDriver()
	d.endpoints = []string{d.URL}
	d.environment = []string{
		"HTTPS_PROXY=http://127.0.0.1:" + port,
		"JAVA_TOOL_OPTIONS=-Dhttp.nonProxyHosts= -Dhttps.proxyHost=127.0.0.1 -Dhttps.proxyPort=" + port,
	}
	d.checkIn()

	d.injectFaults(kindUpload,
		addHeader("Retry-After", "3600", addHeader("Location", unencryptedURL, sendText(http.StatusTemporaryRedirect, ""))))
	d.requireError(upload, "")
	d.requireReceipt(resume, 1)
}

// In checkUntrustedCertificate a client that keeps retrying exceeds driverTimeout.
func checkUntrustedCertificate(_ *testing.T, d *device) {
	d.caFile, d.retryTimeout = d.cluster.CredentialFiles.CAFile, time.Hour
	d.requireError("check_in", "certificate")
	d.requireMaxAttemptCount(kindDownload, 0)

	// One endpoint with a trusted certificate suffices.
	d.killDriver()
	d.endpoints = []string{d.URL, d.URL, d.URL, d.cluster.GetEndpoints()[0]}
	d.checkIn()
}
