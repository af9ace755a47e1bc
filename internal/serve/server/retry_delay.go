package server

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// Retry-After is at most baseRetryAfterSeconds without overload. Its cap leaves the libraries several attempts.
	baseRetryAfterSeconds = 3
	maxRetryAfterSeconds  = 30
	// overloadTimeConstant is the time over which the counts decay.
	overloadTimeConstant = 2 * time.Second
	// priorSuccessCount keeps a few refusals on an idle node from counting as overload.
	priorSuccessCount = 100
)

// retryDelay scales Retry-After with the ratio of the node's recent attempts to its successes.
// The more clients wait, the more seldom each returns, so their attempts grow only with the root of their number.
type retryDelay struct {
	mutex                      sync.Mutex
	successCount, refusalCount float64
	decayTime                  time.Time
}

func (d *retryDelay) recordSuccess() { d.addCounts(1, 0) }

// recordRefusal counts a request or a connection that was shed.
func (d *retryDelay) recordRefusal() { d.addCounts(0, 1) }

func (d *retryDelay) addCounts(successCount, refusalCount float64) (attemptsPerSuccess float64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	factor := math.Exp(-now.Sub(d.decayTime).Seconds() / overloadTimeConstant.Seconds())
	d.successCount, d.refusalCount, d.decayTime = factor*d.successCount+successCount, factor*d.refusalCount+refusalCount, now
	return 1 + d.refusalCount/(d.successCount+priorSuccessCount)
}

// drawSeconds returns a random Retry-After, and counts a refusal if isShed is true.
func (d *retryDelay) drawSeconds(isShed bool) int {
	if !isShed {
		return 1 + rand.IntN(baseRetryAfterSeconds)
	}
	return 1 + rand.IntN(int(min(baseRetryAfterSeconds*d.addCounts(0, 1), maxRetryAfterSeconds)))
}
