package transport_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/cluster/transport/memnet"
)

// maxUnpacedDuration covers a handshake and a round trip on the network of runWithPair.
const maxUnpacedDuration = 50 * time.Millisecond

// expectEcho checks the reply and the virtual duration of a call.
func expectEcho(t *testing.T, node *transport.Transport, method transport.Method, bodyBytes int, minDuration, maxDuration time.Duration) {
	t.Helper()
	body, startTime := make([]byte, bodyBytes), time.Now()
	rand.Read(body)
	reply, err := node.Call(t.Context(), 2, method, body)
	if err != nil || !bytes.Equal(reply, body) {
		t.Errorf("reply has %d bytes and error %v, expected the %d bytes of the request", len(reply), err, bodyBytes)
	}
	if duration := time.Since(startTime); duration < minDuration || duration > maxDuration {
		t.Errorf("call with %d bytes took %v, expected %v to %v", bodyBytes, duration, minDuration, maxDuration)
	}
}

var backgroundEchoMethod = transport.Method{Name: bulkEchoMethod.Name, Background: true}

// oneSecondBytes takes a second at the lowest paced rate.
const oneSecondBytes = 48 << 20

// runWithBulkCalls also checks that no bulk call is delayed while test runs.
func runWithBulkCalls(t *testing.T, node *transport.Transport, test func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	calls.Go(func() {
		for syncutil.Sleep(ctx, maxUnpacedDuration) {
			expectEcho(t, node, bulkEchoMethod, 100<<10, 0, maxUnpacedDuration)
		}
	})
	time.Sleep(2 * maxUnpacedDuration)
	test()
}

func TestBackgroundCallsShareOneRateOnlyBesideBulkCalls(t *testing.T) {
	runWithPair(t, func(t *testing.T, _ *memnet.Network, first, _ *transport.Transport) {
		expectEcho(t, first, backgroundEchoMethod, oneSecondBytes/8, 0, maxUnpacedDuration)
		runWithBulkCalls(t, first, func() {
			var calls sync.WaitGroup
			for range 2 {
				calls.Go(func() {
					expectEcho(t, first, backgroundEchoMethod, oneSecondBytes/8, 220*time.Millisecond, 300*time.Millisecond)
				})
				// Calls that select a lane at the same moment can share one, on which the first ends early.
				synctest.Wait()
			}
			calls.Wait()
		})
	})
}
