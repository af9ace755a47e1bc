package server

import (
	"bytes"
	"crypto/tls"
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/acfl/acfl/internal/serve/auth"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestLargeModelArrivesIntactOverTLS(t *testing.T) {
	pair, err := auth.GenerateAuthority("test")
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	require.NoError(t, err)
	coordinator := &fakeCoordinator{modelBody: make([]byte, maxTestBodyBytes+1)}
	_, err = rand.NewChaCha8([32]byte{}).Read(coordinator.modelBody)
	require.NoError(t, err)
	f := startServer(t, coordinator, func(options *Options) {
		options.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"h2", "http/1.1"}}
	})
	for _, useHTTP2 := range []bool{false, true} {
		// The certificate has no host name; this test is about the bytes.
		client := &http.Client{
			Transport: &http.Transport{ForceAttemptHTTP2: useHTTP2, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}},
		}
		for range 2 {
			r, err := readReply(client.Get("https://" + f.address + "/v1/groups/7/model")) //nolint:bodyclose // readReply closes it.
			if err != nil || !bytes.Equal(r.body, coordinator.modelBody) {
				t.Fatalf("HTTP/2 = %t: got %d bytes and error %v", useHTTP2, len(r.body), err)
			}
		}
		client.CloseIdleConnections()
		require.WaitUntil(t, testTimeout, "the table forgets the connection", func() bool { return f.server.connections.open.Len() == 0 })
	}
}
