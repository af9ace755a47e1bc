package transport_test

import (
	"testing"
	"time"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/cluster/transport/memnet"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestScopeHasItsOwnHandlersAndLifetime(t *testing.T) {
	runWithPair(t, func(t *testing.T, _ *memnet.Network, first, second *transport.Transport) {
		caller, callee := first.NewScope(1), second.NewScope(1)
		canceled := handleBlocking(callee)
		second.NewScope(11).Handle(echoMethod, echoRequest)
		_, err := caller.Call(t.Context(), 2, echoMethod)
		require.ErrorContains(t, err, "unknown method")

		time.AfterFunc(time.Second, func() { _ = callee.Close() })
		_, err = caller.Call(t.Context(), 2, blockMethod)
		require.ErrorContains(t, err, "context canceled")
		<-canceled
		_, err = caller.Call(t.Context(), 2, blockMethod)
		require.ErrorContains(t, err, "unknown method")
		require.Value(first.Call(t.Context(), 2, echoMethod))
		require.Value(first.NewScope(11).Call(t.Context(), 2, echoMethod))
	})
}
