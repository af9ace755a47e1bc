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
	// A heavily loaded node uses these two instead, except for Broadcast calls: few nodes make them in a period, and their bytes
	// cannot be predicted. All nodes send the others at the same time.
	minLoadedBytesPerSecond = 16 << 20
	loadedPeriodDuration    = 5 * time.Second
	// foregroundTimeout is the time after a bulk call for which background frames are paced.
	foregroundTimeout = 200 * time.Millisecond
	// backgroundCallFlag marks the ID of a Background call, so that its reply is paced too.
	backgroundCallFlag = 1 << 48
	broadcastCallFlag  = 1 << 49
	// The highest byte of that ID is Method.periodIndex.
	periodIndexShift = 56

	// SteadyPacingDuration is the time that a caller should allow for the pacing of one period.
	SteadyPacingDuration = 6 * time.Second
)

// pacer limits the rate of all Background frames that a node sends, so that they build no queue on the network
// in front of Bulk calls. A node does not know the rate of its link, so it uses the lowest one that ends
// a period in time. See journal/epoch-traffic.md.
type pacer struct {
	mutex              sync.Mutex
	lastForegroundTime time.Time
	// Each scope has its own periods. Otherwise short periods of one would keep the rate of another from rising.
	periods map[periodKey]*period
}

type periodKey struct {
	index       uint8
	isBroadcast bool
}

type period struct {
	limiter        *rate.Limiter
	startTime      time.Time
	steadyDuration time.Duration
	// meanByteCount covers the last few periods, since a node's share of the releases varies.
	byteCount, meanByteCount, steadyRate float64
}

func newPacer() *pacer { return &pacer{periods: map[periodKey]*period{}} }

// getPeriod requires mutex.
func (p *pacer) getPeriod(key periodKey) *period {
	if p.periods[key] == nil {
		p.periods[key] = &period{limiter: rate.NewLimiter(minPacedBytesPerSecond, pacedBurstBytes), steadyRate: minPacedBytesPerSecond}
	}
	return p.periods[key]
}

// BeginBackgroundPeriod announces a set of Background transfers that resembles the previous ones.
// slowdown, at least 1, divides their rate and multiplies SteadyPacingDuration.
func (t *Transport) BeginBackgroundPeriod(slowdown float64) {
	minRate, targetDuration := float64(minPacedBytesPerSecond), targetPeriodDuration
	t.pacer.beginPeriod(periodKey{t.scope.getPeriodIndex(), true}, minRate, targetDuration, slowdown)
	if t.IsHeavilyLoaded() {
		// slowdown does not lengthen loadedPeriodDuration, because the payloads of a longer epoch need more disk space.
		minRate, targetDuration = minLoadedBytesPerSecond, max(targetDuration, time.Duration(float64(loadedPeriodDuration)/slowdown))
	}
	t.pacer.beginPeriod(periodKey{t.scope.getPeriodIndex(), false}, minRate, targetDuration, slowdown)
}

func (p *pacer) beginPeriod(key periodKey, minRate float64, targetDuration time.Duration, slowdown float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current := p.getPeriod(key)
	current.meanByteCount = (current.meanByteCount + current.byteCount) / 2
	current.steadyRate = max(minRate, current.meanByteCount/targetDuration.Seconds()) / slowdown
	current.steadyDuration = time.Duration(slowdown * float64(SteadyPacingDuration))
	current.startTime, current.byteCount = time.Now(), 0
}

// IsPacing reports whether this node has recently made a Bulk call, so that Background transfers must leave it room.
func (t *Transport) IsPacing() bool {
	t.pacer.mutex.Lock()
	defer t.pacer.mutex.Unlock()
	return time.Since(t.pacer.lastForegroundTime) < foregroundTimeout
}

func (p *pacer) recordForegroundCall() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastForegroundTime = time.Now()
}

// reserveWrite returns the time until pacedWriteBytes may be sent.
func (p *pacer) reserveWrite(key periodKey) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current := p.getPeriod(key)
	current.byteCount += pacedWriteBytes
	doublings := max(0, (time.Since(current.startTime)-current.steadyDuration).Seconds()/rateDoublingInterval.Seconds())
	if time.Since(p.lastForegroundTime) >= foregroundTimeout || doublings > maxRateDoublings {
		return 0
	}
	current.limiter.SetLimit(rate.Limit(current.steadyRate * math.Exp2(doublings)))
	return current.limiter.ReserveN(time.Now(), pacedWriteBytes).Delay()
}

func (c *connection) writeFrame(s *socket, encoded []byte) error {
	callID := binary.LittleEndian.Uint64(encoded[callIDOffset:])
	isBackground, key := callID&backgroundCallFlag != 0, periodKey{uint8(callID >> periodIndexShift), callID&broadcastCallFlag != 0}
	for ; isBackground && len(encoded) > pacedWriteBytes; encoded = encoded[pacedWriteBytes:] {
		syncutil.Sleep(c.ctx, c.transport.pacer.reserveWrite(key))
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
