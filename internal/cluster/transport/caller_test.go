package transport_test

import (
	"crypto/tls"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/cluster/transport/memnet"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

// startRenewablePair returns two nodes that check their callers, and a function that renews the certificate of second.
func startRenewablePair(t *testing.T) (first, second *transport.Transport, renewCertificate func()) {
	configs, network := storetest.GenerateTLSConfigs(t, 2), memnet.New(1)
	renewed := storetest.GenerateTLSConfig(t, configs[1].RootCAs, 2)
	var certificate atomic.Pointer[tls.Certificate]
	certificate.Store(&configs[2].Certificates[0])
	configs[2] = &tls.Config{
		RootCAs:              renewed.RootCAs,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate.Load(), nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate.Load(), nil },
	}
	configureNode := func(o *transport.Options) { o.TLS, o.OpenMethods = configs[o.NodeID], []transport.Method{} }
	first, second = startNode(t, network, 1, configureNode), startNode(t, network, 2, configureNode)
	time.Sleep(time.Second)
	return first, second, func() { certificate.Store(&renewed.Certificates[0]) }
}

func TestRenewalOfCertificateInterruptsNoCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, second, renewCertificate := startRenewablePair(t)
		require.Value(second.Call(t.Context(), 1, echoMethod))
		renewCertificate()
		// The bulk connection is new, and the control connection has the earlier certificate.
		for _, method := range []transport.Method{bulkEchoMethod, echoMethod} {
			_, err := second.Call(t.Context(), 1, method)
			require.NoError(t, err)
		}
	})
}

func TestUncheckedConnectionFromBeforeRenewalIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, renewCertificate := startRenewablePair(t)
		renewCertificate()
		require.Value(first.Call(t.Context(), 2, bulkEchoMethod))
		_, err := second.Call(t.Context(), 1, echoMethod)
		require.ErrorContains(t, err, "node 2 has another certificate")
		time.Sleep(2 * time.Second)
		_, err = second.Call(t.Context(), 1, echoMethod)
		require.NoError(t, err)
	})
}
