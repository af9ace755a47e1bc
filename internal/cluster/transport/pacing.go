package transport

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/acfl/acfl/internal/base/syncutil"
)

const (
	// A Background frame below minPacedBytes is never delayed. The others are paced in writes of pacedWriteBytes,
	// which fit a socket's buffer with their TLS overhead.
	minPacedBytes   = 56 << 10
	pacedWriteBytes = bulkBufferBytes * 7 / 8
	// The rate exceeds the mean of the last pacingTimeConstant by headroomBytesPerSecond.
	headroomBytesPerSecond = 48 << 20
	pacingTimeConstant     = 4 * time.Second
	// foregroundTimeout is the time after a bulk call for which background frames are paced.
	foregroundTimeout = 200 * time.Millisecond
	// backgroundCallFlag marks the ID of a Background call, so that its reply is paced too.
	backgroundCallFlag = 1 << 48
)

// pacer limits the rate of all Background frames that a node sends, so that they build no queue on the network in front
// of Bulk calls. A node does not know the rate of its link, so it stays near its own mean rate. That spreads periodic
// bursts evenly, and a backlog raises the rate by 12 MiB/s in each second. See journal/flush-interval.md.
type pacer struct {
	sent    RateMeter
	limiter *rate.Limiter

	mutex              sync.Mutex
	lastForegroundTime time.Time
}

func newPacer() *pacer {
	return &pacer{sent: RateMeter{timeConstant: pacingTimeConstant}, limiter: rate.NewLimiter(headroomBytesPerSecond, pacedWriteBytes)}
}

func (p *pacer) recordForegroundCall() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastForegroundTime = time.Now()
}

// reserveWrite returns the time until byteCount bytes may be sent.
func (p *pacer) reserveWrite(byteCount int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	meanRate := p.sent.AddCount(byteCount)
	if time.Since(p.lastForegroundTime) >= foregroundTimeout {
		return 0
	}
	p.limiter.SetLimit(rate.Limit(meanRate + headroomBytesPerSecond))
	return p.limiter.ReserveN(time.Now(), byteCount).Delay()
}

func (c *connection) writeFrame(s *socket, queued queuedFrame) error {
	isPaced := queued.countBytes() >= minPacedBytes && binary.LittleEndian.Uint64(queued.pooled[callIDOffset:])&backgroundCallFlag != 0
	if err := c.writeBytes(s, queued.pooled, isPaced); err != nil || len(queued.shared) == 0 {
		return err
	}
	return c.writeBytes(s, queued.shared, isPaced)
}

func (c *connection) writeBytes(s *socket, encoded []byte, isPaced bool) error {
	if !isPaced {
		_, err := s.stream.Write(encoded)
		return err
	}
	for piece := range slices.Chunk(encoded, pacedWriteBytes) {
		syncutil.Sleep(c.ctx, c.transport.pacer.reserveWrite(len(piece)))
		if _, err := s.stream.Write(piece); err != nil {
			return err
		}
		if err := s.flushWrites(); err != nil {
			return err
		}
	}
	return nil
}
