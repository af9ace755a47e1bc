package blob

import (
	"context"
	"sync"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
)

const (
	// A repair or a backup reads from all running voters, and takes this much of each one's link.
	bytesPerNodeSecond = 16 << 20
	// While clients load a voter's link heavily, a repair takes 1/loadedRateDivisor of that.
	loadedRateDivisor = 8
	// maxRepairDuration raises either rate for a repair that would otherwise leave the cluster without its margin for longer.
	maxRepairDuration = 10 * time.Minute
	// burstDuration lets a small repair run without a delay.
	burstDuration = time.Second
)

func computeTransferDuration(byteCount, nodeCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / time.Duration(bytesPerNodeSecond*max(1, nodeCount))
}

// A pacer leaves the links to requests, while a returning zone lacks gigabytes. The zero value is valid.
type pacer struct {
	mutex sync.Mutex
	// endTime is when the transfers so far would end at the allowed rate.
	endTime time.Time
}

// waitForTransfer accounts for a transfer that may take duration, and delays the next one.
func (p *pacer) waitForTransfer(ctx context.Context, duration time.Duration) {
	p.mutex.Lock()
	delay := max(time.Until(p.endTime), -burstDuration) + duration
	p.endTime = time.Now().Add(delay)
	p.mutex.Unlock()
	if delay > 0 {
		syncutil.Sleep(ctx, delay)
	}
}
