package transport_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/cluster/transport/memnet"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestOnlyRepeatableCallToReachablePeerIsSentAgain(t *testing.T) {
	const maxSendCount = 5
	for name, test := range map[string]struct {
		isRepeatable, isIsolated bool
		faultCount               int32
		expectedCallCount        int32
		expectedError            error
	}{
		"not repeatable":   {false, false, 1, 1, transport.ErrUnreachable},
		"one reset":        {true, false, 1, 2, nil},
		"resets continue":  {true, false, 100, maxSendCount, transport.ErrUnreachable},
		"peer is isolated": {true, true, 1, 1, transport.ErrUnreachable},
	} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, func(t *testing.T, network *memnet.Network, first, second *transport.Transport) {
				method := transport.Method{Name: "fail", Background: true, IsRepeatable: test.isRepeatable}
				var callCount atomic.Int32
				second.Handle(method, func(context.Context, uint64, []byte) ([]byte, error) {
					if callCount.Add(1) > test.faultCount {
						return nil, nil
					}
					// A failed handshake of the control connection would make the peer unreachable.
					if time.Sleep(300 * time.Millisecond); test.isIsolated {
						network.Isolate(addresses[2])
					} else {
						network.ResetConnections(addresses[2])
					}
					return nil, nil
				})
				_, err := first.Call(t.Context(), 2, method)
				require.True(t, errors.Is(err, test.expectedError) && callCount.Load() == test.expectedCallCount,
					"the call returned %v after %d requests, expected %v after %d",
					err, callCount.Load(), test.expectedError, test.expectedCallCount)
			})
		})
	}
}
