package transport

import (
	"encoding/binary"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/acfl/acfl/internal/base/syncutil"
)

const (
	// pacedWriteBytes is the size of one write of a paced frame. Smaller frames are never delayed.
	pacedWriteBytes = 56 << 10
	// pacedBurstBytes covers the lateness of a timer.
	pacedBurstBytes        = 4 * pacedWriteBytes
	minPacedBytesPerSecond = 48 << 20
	// A period starts at the rate at which the previous one's bytes take targetPeriodDuration.
	// After SteadyPacingDuration the rate doubles in each rateDoublingInterval. Lifting the limit at once would cause a burst.
	targetPeriodDuration = 3500 * time.Millisecond
	rateDoublingInterval = 2 * time.Second
	maxRateDoublings     = 10
	// foregroundTimeout is the time after a bulk call for which background frames are paced.
	foregroundTimeout = 200 * time.Millisecond
	// backgroundCallFlag marks the ID of a Background call, so that its reply is paced too.
	backgroundCallFlag = 1 << 48

	// SteadyPacingDuration is the time that a caller should allow for the pacing of one period.
	SteadyPacingDuration = 6 * time.Second
)

// pacer limits the rate of all Background frames that a node sends, so that they build no queue on the network
// in front of Bulk calls. A node does not know the rate of its link, so it uses the lowest one that ends
// a period in time. See journal/epoch-traffic.md.
type pacer struct {
	limiter *rate.Limiter

	mutex                           sync.Mutex
	periodStart, lastForegroundTime time.Time
	periodBytes, steadyRate         float64
}

func newPacer() *pacer {
	return &pacer{limiter: rate.NewLimiter(minPacedBytesPerSecond, pacedBurstBytes), steadyRate: minPacedBytesPerSecond}
}

// BeginBackgroundPeriod announces a set of Background transfers that resembles the previous one.
func (t *Transport) BeginBackgroundPeriod() {
	p := t.pacer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.steadyRate = max(minPacedBytesPerSecond, p.periodBytes/targetPeriodDuration.Seconds())
	p.periodStart, p.periodBytes = time.Now(), 0
}

func (p *pacer) recordForegroundCall() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastForegroundTime = time.Now()
}

// reserveWrite returns the time until pacedWriteBytes may be sent.
func (p *pacer) reserveWrite() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.periodBytes += pacedWriteBytes
	doublings := max(0, (time.Since(p.periodStart)-SteadyPacingDuration).Seconds()/rateDoublingInterval.Seconds())
	if time.Since(p.lastForegroundTime) >= foregroundTimeout || doublings > maxRateDoublings {
		return 0
	}
	p.limiter.SetLimit(rate.Limit(p.steadyRate * math.Exp2(doublings)))
	return p.limiter.ReserveN(time.Now(), pacedWriteBytes).Delay()
}

func (c *connection) writeFrame(s *socket, encoded []byte) error {
	isBackground := binary.LittleEndian.Uint64(encoded[callIDOffset:])&backgroundCallFlag != 0
	for ; isBackground && len(encoded) > pacedWriteBytes; encoded = encoded[pacedWriteBytes:] {
		syncutil.Sleep(c.ctx, c.transport.pacer.reserveWrite())
		if _, err := s.stream.Write(encoded[:pacedWriteBytes]); err != nil {
			return err
		}
		if err := s.flushWrites(); err != nil {
			return err
		}
	}
	_, err := s.stream.Write(encoded)
	return err
}
