package transport_test

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/cluster/transport/memnet"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

const replacementAddress = "replacement"

// redirectingNetwork dials replacementAddress for the address of node 2 once isMoved is set, as after a change of a DNS record.
type redirectingNetwork struct {
	transport.Network
	isMoved atomic.Bool
}

func (n *redirectingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if n.isMoved.Load() && address == addresses[2] {
		address = replacementAddress
	}
	return n.Network.Dial(ctx, address)
}

// callFromFormerMachine moves the address of node 2 to a replacement, and renews the certificate of the former machine.
// It returns the error of that machine's calls to node 1, on its open connection and on a new one.
// With resetsFirst, node 1 also reconnects.
func callFromFormerMachine(t *testing.T, resetsFirst bool) error {
	configs, network := storetest.GenerateTLSConfigs(t, 2), memnet.New(1)
	redirection := &redirectingNetwork{Network: network.GetHost(addresses[1])}
	first := startNode(t, network, 1, func(o *transport.Options) {
		o.TLS, o.Network = configs[1], redirection
	})
	var certificate atomic.Pointer[tls.Certificate]
	certificate.Store(&configs[2].Certificates[0])
	renewed := storetest.GenerateTLSConfig(t, configs[1].RootCAs, 2)
	replacementConfig := storetest.GenerateTLSConfig(t, configs[1].RootCAs, 2)
	former := startNode(t, network, 2, func(o *transport.Options) {
		o.TLS = &tls.Config{
			RootCAs:              renewed.RootCAs,
			GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate.Load(), nil },
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate.Load(), nil },
		}
	})
	time.Sleep(time.Second)
	require.Value(former.Call(t.Context(), 1, echoMethod))

	redirection.isMoved.Store(true)
	startNode(t, network, 2, func(o *transport.Options) {
		o.TLS, o.Network, o.ListenAddress = replacementConfig, network.GetHost(replacementAddress), replacementAddress
	})
	if resetsFirst {
		first.ResetConnections()
	}
	time.Sleep(10 * time.Second)
	if _, err := former.Call(t.Context(), 1, echoMethod); err == nil {
		return nil
	}
	certificate.Store(&renewed.Certificates[0])
	former.ResetConnections()
	_, err := former.Call(t.Context(), 1, bulkEchoMethod)
	return err
}

func TestFormerMachineIsRefusedOnceMovedAddressIsDialed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.ErrorContains(t, callFromFormerMachine(t, true), "another process runs node 2")
	})
}

// The control connection of node 1 still leads to the former machine, until the replacement dials.
func TestRenewedCertificateOfFormerMachineIsRefusedAfterAddressMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.ErrorContains(t, callFromFormerMachine(t, false), "another process runs node 2")
	})
}
