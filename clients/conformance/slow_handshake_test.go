package conformance

import (
	"crypto/tls"
	"net/http/httptest"
	"testing"
	"time"
)

// checkSlowHandshake delays each TLS handshake by less than the request timeout.
func checkSlowHandshake(t *testing.T, d *device) {
	// The cached downloads save a client without persistent connections three slow handshakes.
	d.checkIn()
	d.killDriver()
	server := httptest.NewUnstartedServer(d.proxy)
	server.Config.ErrorLog = d.Config.ErrorLog
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		time.Sleep(3500 * time.Millisecond)
		return d.TLS, nil
	}}
	server.StartTLS()
	t.Cleanup(server.Close)
	d.endpoints = []string{server.URL}
	d.checkIn()
}
