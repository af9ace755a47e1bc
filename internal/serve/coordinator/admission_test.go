package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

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

func TestSmallPayloadDoesNotWaitForLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Coordinator{commitBytes: semaphore.NewWeighted(maxCommitBytes)}
		defer require.Value(c.reserveCommitBytes(t.Context(), 2*maxCommitBytes))()
		startTime := time.Now()
		release, err := c.reserveCommitBytes(t.Context(), 1<<20)
		require.True(t, err == nil && time.Since(startTime) == 0, "the payload waited for %v, with the error %v", time.Since(startTime), err)
		release()
		_, err = c.reserveCommitBytes(t.Context(), 2<<20)
		require.True(t, err != nil, "a second large payload was admitted")
	})
}
