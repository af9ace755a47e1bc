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

func TestPeriodOfOneScopeDoesNotResetTheRateOfAnother(t *testing.T) {
	runWithPair(t, func(t *testing.T, _ *memnet.Network, first, second *transport.Transport) {
		scope := first.NewScope(1)
		second.NewScope(1).Handle(backgroundEchoMethod, echoRequest)
		first.BeginBackgroundPeriod(1)
		runWithBulkCalls(t, first, func() {
			time.Sleep(transport.SteadyPacingDuration + 2*time.Second)
			scope.BeginBackgroundPeriod(1)
			expectEcho(t, first, backgroundEchoMethod, oneSecondBytes/4, 110*time.Millisecond, 150*time.Millisecond)
			expectEcho(t, scope, backgroundEchoMethod, oneSecondBytes/4, 220*time.Millisecond, 300*time.Millisecond)
		})
	})
}
