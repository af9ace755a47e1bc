package transport_test

import (
	"bytes"
	"context"
	"testing"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/cluster/transport/memnet"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestLargeReplyExceedsTheFrameLimit(t *testing.T) {
	runWithPair(t, func(t *testing.T, _ *memnet.Network, first, second *transport.Transport) {
		expected := make([]byte, transport.MaxBodyBytes+1)
		for offset := 0; offset < len(expected); offset += 1 << 20 {
			expected[offset] = byte(offset>>20%251 + 1)
		}
		method := transport.Method{Name: "large", Background: true}
		second.Handle(method, func(context.Context, uint64, []byte) ([]byte, error) { return expected, nil })
		_, err := first.Call(t.Context(), 2, method)
		require.ErrorContains(t, err, "exceeds the limit")
		method.HasLargeReply = true
		reply, err := first.Call(t.Context(), 2, method)
		require.NoError(t, err)
		if !bytes.Equal(reply, expected) {
			t.Errorf("the reply of %d bytes differs from the expected one of %d", len(reply), len(expected))
		}
	})
}
