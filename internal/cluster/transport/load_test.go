package transport_test

import (
	"testing"
	"time"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/cluster/transport/memnet"
)

func TestLoadFollowsClientAndBulkBytesButNotBackgroundBytes(t *testing.T) {
	const interval, bodyBytes = 50 * time.Millisecond, 2 << 20 // 40 MiB/s
	runWithPair(t, func(t *testing.T, _ *memnet.Network, first, _ *transport.Transport) {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for _, method := range []transport.Method{backgroundEchoMethod, bulkEchoMethod, backgroundEchoMethod} {
			for range 30 {
				<-ticker.C
				first.RecordClientBytes(bodyBytes)
				expectEcho(t, first, method, bodyBytes, 0, interval)
			}
			if isHeavy := first.IsHeavilyLoaded(); isHeavy != method.Bulk {
				t.Fatalf("IsHeavilyLoaded is %t after calls of %+v", isHeavy, method)
			}
		}
	})
}
