package transport_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/cluster/transport/memnet"
)

// hangingNetwork passes each dialed connection that carries calls to the test.
type hangingNetwork struct {
	transport.Network
	dialed chan *hangingConnection
}

func (n hangingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	raw, err := n.Network.Dial(ctx, address)
	return &hangingConnection{Conn: raw, dialed: n.dialed}, err
}

// A hung connection discards its writes without an error, as a firewall does once it has lost the flow's state.
type hangingConnection struct {
	net.Conn
	isHung atomic.Bool
	dialed chan *hangingConnection
}

func (c *hangingConnection) Write(data []byte) (int, error) {
	const kindOffset, bulkKind = 14, 1
	if bytes.HasPrefix(data, []byte("acfl")) && data[kindOffset] <= bulkKind {
		c.dialed <- c
	}
	if c.isHung.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// The other connection keeps the peer reachable. The timeouts are in virtual time.
func TestHungConnectionIsReplaced(t *testing.T) {
	methods := []transport.Method{echoMethod, bulkEchoMethod}
	for hungIndex, timeout := range []time.Duration{1100 * time.Millisecond, 4100 * time.Millisecond} {
		t.Run(methods[hungIndex].Name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, dialed := memnet.New(1), make(chan *hangingConnection, 100)
				startNode(t, network, 2)
				first := startNode(t, network, 1, func(options *transport.Options) {
					options.Network = hangingNetwork{options.Network, dialed}
				})
				var connections []*hangingConnection
				for _, method := range methods {
					if _, err := first.Call(t.Context(), 2, method); err != nil {
						t.Fatal(err)
					}
					connections = append(connections, <-dialed)
				}
				connections[hungIndex].isHung.Store(true)
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				if _, err := first.Call(ctx, 2, methods[hungIndex]); !errors.Is(err, transport.ErrUnreachable) || !first.IsReachable(2) {
					t.Fatalf("the call on the hung connection returned %v, and IsReachable %v", err, first.IsReachable(2))
				}
				if _, err := first.Call(t.Context(), 2, methods[hungIndex]); err != nil {
					t.Fatalf("the next call returned %v", err)
				}
				if time.Sleep(time.Minute); len(dialed) != 1 {
					t.Fatalf("%d connections were replaced, expected 1", len(dialed))
				}
			})
		})
	}
}
