package coordinator

import (
	"crypto/rand"
	"slices"
	"sync"
)

// attemptGenerator issues unique 128-bit attempt IDs. Each 256 consecutive ones
// share a random prefix, which an abbreviated AcceptBatch carries only once.
type attemptGenerator struct {
	mutex  sync.Mutex
	prefix [15]byte
	suffix byte
}

func (g *attemptGenerator) generateAttemptID() []byte {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.suffix == 0 {
		rand.Read(g.prefix[:])
	}
	g.suffix++
	return slices.Concat(g.prefix[:], []byte{g.suffix})
}
