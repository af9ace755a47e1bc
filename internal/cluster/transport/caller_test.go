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

// egressFilter drops the connection requests of a node while isBlocking is set.
type egressFilter struct {
	transport.Network
	isBlocking atomic.Bool
}

func (f *egressFilter) Dial(ctx context.Context, address string) (net.Conn, error) {
	if f.isBlocking.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return f.Network.Dial(ctx, address)
}

// startRenewablePair returns two nodes that check their callers, and a function that renews the certificate of second.
// The dials of first pass through filter.
func startRenewablePair(t *testing.T, filter *egressFilter) (first, second *transport.Transport, renewCertificate func()) {
	configs, network := storetest.GenerateTLSConfigs(t, 2), memnet.New(1)
	renewed := storetest.GenerateTLSConfig(t, configs[1].RootCAs, 2)
	var certificate atomic.Pointer[tls.Certificate]
	certificate.Store(&configs[2].Certificates[0])
	configs[2] = &tls.Config{
		RootCAs:              renewed.RootCAs,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate.Load(), nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate.Load(), nil },
	}
	configureNode := func(o *transport.Options) {
		o.TLS = configs[o.NodeID]
		if o.NodeID == 1 {
			filter.Network, o.Network = o.Network, filter
		}
	}
	first, second = startNode(t, network, 1, configureNode), startNode(t, network, 2, configureNode)
	first.HandleDiscovery(echoRequest)
	time.Sleep(time.Second)
	return first, second, func() { certificate.Store(&renewed.Certificates[0]) }
}

func TestRenewalOfCertificateInterruptsNoCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, second, renewCertificate := startRenewablePair(t, &egressFilter{})
		require.Value(second.Call(t.Context(), 1, echoMethod))
		renewCertificate()
		// The bulk connection is new, and the control connection has the earlier certificate.
		for _, method := range []transport.Method{bulkEchoMethod, echoMethod} {
			_, err := second.Call(t.Context(), 1, method)
			require.NoError(t, err)
		}
	})
}

func TestProcessIsConfirmedAgainAfterRenewalAndChangeOfPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, renewCertificate := startRenewablePair(t, &egressFilter{})
		renewCertificate()
		first.SetPeers(nil) // This discards the result of the handshake's check.
		first.SetPeers(addresses)
		require.Value(first.Call(t.Context(), 2, bulkEchoMethod))
		time.Sleep(time.Second)
		require.Value(second.Call(t.Context(), 1, echoMethod))
	})
}

// expectUnreachableUntilUnblocked checks that node 1 serves only discovery to caller, and every method once filter is open.
func expectUnreachableUntilUnblocked(t *testing.T, caller *transport.Transport, filter *egressFilter) {
	t.Helper()
	time.Sleep(2 * time.Second)
	for index := range 200 {
		require.True(t, !caller.IsReachable(1), "node 1 is reachable in sample %d", index)
		for _, method := range []transport.Method{echoMethod, bulkEchoMethod} {
			_, err := caller.Call(t.Context(), 1, method)
			require.ErrorIs(t, err, transport.ErrUnreachable)
		}
		_, err := caller.Discover(t.Context(), 1, addresses[1])
		require.True(t, err == nil, "discovery call %d failed: %v", index, err)
		time.Sleep(70 * time.Millisecond)
	}
	filter.isBlocking.Store(false)
	time.Sleep(4 * time.Second)
	for _, method := range []transport.Method{echoMethod, bulkEchoMethod} {
		_, err := caller.Call(t.Context(), 1, method)
		require.NoError(t, err)
	}
}

func TestNodeThatCannotDialAfterStartIsUnreachable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		filter := &egressFilter{}
		filter.isBlocking.Store(true)
		_, second, _ := startRenewablePair(t, filter)
		_, err := second.Call(t.Context(), 1, echoMethod)
		require.ErrorIs(t, err, transport.ErrUnreachable)
		expectUnreachableUntilUnblocked(t, second, filter)
	})
}

func TestRenewalIsConfirmedWithoutDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		filter := &egressFilter{}
		_, second, renewCertificate := startRenewablePair(t, filter)
		filter.isBlocking.Store(true)
		renewCertificate()
		second.ResetConnections()
		for _, method := range []transport.Method{echoMethod, bulkEchoMethod} {
			_, err := second.Call(t.Context(), 1, method)
			require.NoError(t, err)
		}
	})
}

// The second process has the certificate and key of the member, as a copy of its machine does.
func TestNoHandlerRunsForReplacedMachine(t *testing.T) {
	for _, isDialBlocked := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			configs, network := storetest.GenerateTLSConfigs(t, 2), memnet.New(1)
			filter := &egressFilter{Network: network.GetHost(addresses[1])}
			first := startNode(t, network, 1, func(o *transport.Options) {
				o.TLS, o.Network = configs[1], filter
			})
			startNode(t, network, 2, func(o *transport.Options) {
				o.TLS = configs[2].Clone()
				o.TLS.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &configs[2].Certificates[0], nil }
			})
			var handlerCount atomic.Int32
			methods := []transport.Method{{Name: "count"}, {Name: "bulk-count", Bulk: true}}
			for _, method := range methods {
				first.Handle(method, func(context.Context, uint64, []byte) ([]byte, error) {
					handlerCount.Add(1)
					return nil, nil
				})
				first.HandleMessage(method, func(uint64, []byte) { handlerCount.Add(1) })
			}
			time.Sleep(time.Second)
			filter.isBlocking.Store(isDialBlocked)
			replaced := startNode(t, network, 2, func(o *transport.Options) {
				o.TLS = configs[2]
				o.Network, o.ListenAddress = network.GetHost("former"), "former"
			})
			for range 20 {
				for _, method := range methods {
					replaced.Send(1, method, nil)
					_, err := replaced.Call(t.Context(), 1, method)
					require.True(t, err != nil, "%s succeeded with isDialBlocked %v", method.Name, isDialBlocked)
					time.Sleep(300 * time.Millisecond)
				}
			}
			require.True(t, handlerCount.Load() == 0, "%d handlers ran with isDialBlocked %v", handlerCount.Load(), isDialBlocked)
		})
	}
}
