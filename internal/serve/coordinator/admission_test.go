package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestTimeoutCoversTheReplicationOfALargeBody(t *testing.T) {
	body := make([]byte, 128<<20)
	synctest.Test(t, func(t *testing.T) {
		c := addCoordinator(t, &TaskSet{})
		for byteCount, expected := range map[int]time.Duration{0: 5 * time.Second, 1 << 20: 5 * time.Second, 40 << 20: 10 * time.Second, len(body): 30 * time.Second} {
			ctx, end := c.beginRequest(t.Context(), body[:byteCount])
			deadline, _ := ctx.Deadline()
			end()
			require.True(t, time.Until(deadline) == expected, "%d bytes have a timeout of %v, expected %v", byteCount, time.Until(deadline), expected)
		}
	})
}
