package server

import (
	"context"
	"errors"
	"math"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// anonymousAllowanceBytes are granted to each connection outside the budget. They cover the headers of an
	// ordinary request, so a caller with a token authenticates even while the budget is full.
	anonymousAllowanceBytes = 32 << 10
	// anonymousBudgetBytes are shared by all connections that have not authenticated.
	anonymousBudgetBytes = 64 << 20
	// anonymousEvictionAge is the time for which a connection may hold a part of the budget that another waits for.
	anonymousEvictionAge = 500 * time.Millisecond
	// A connection that holds largeReservationBytes, which no single request needs, is evicted at any age.
	largeReservationBytes = anonymousBudgetBytes / 8
)

// anonymousBudget bounds the memory of the connections that have not authenticated.
type anonymousBudget struct {
	*semaphore.Weighted
	waiterCount  atomic.Int64
	largeHolders evictionQueue
}

func newAnonymousBudget() *anonymousBudget {
	return &anonymousBudget{Weighted: semaphore.NewWeighted(anonymousBudgetBytes)}
}

func (b *anonymousBudget) acquireBytes(ctx context.Context, socket net.Conn, byteCount int64) error {
	if b.TryAcquire(byteCount) {
		return nil
	}
	b.largeHolders.closeOldest(socket)
	b.waiterCount.Add(1)
	defer b.waiterCount.Add(-1)
	return b.Acquire(ctx, byteCount)
}

// anonymousAccount reserves the memory that net/http holds for one connection, until that authenticates or closes.
type anonymousAccount struct {
	budget          *anonymousBudget
	socket          net.Conn
	isAuthenticated atomic.Bool

	mutex         sync.Mutex
	estimate      memoryEstimate
	reservedBytes int64
	isClosed      bool
	// cancelWait is set while reserveBytes waits for the budget.
	cancelWait context.CancelFunc
	// evictionTimer is set while reservedBytes is positive.
	evictionTimer *time.Timer
	// removeLargeHolder is set while reservedBytes is at least largeReservationBytes.
	removeLargeHolder func()
}

// reserveBytes applies update and waits until the estimate is covered, for at most headerTimeout.
// Only the connection's reader calls it.
func (a *anonymousAccount) reserveBytes(update func(*memoryEstimate)) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	update(&a.estimate)
	deadline := time.Now().Add(headerTimeout)
	for missingBytes := a.releaseExcessLocked(); missingBytes > 0; missingBytes = a.releaseExcessLocked() {
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		a.cancelWait = cancel
		a.mutex.Unlock()
		err := a.budget.acquireBytes(ctx, a.socket, missingBytes)
		cancel()
		a.mutex.Lock()
		if a.cancelWait = nil; err == nil {
			a.reservedBytes += missingBytes
		} else if errors.Is(err, context.DeadlineExceeded) {
			return os.ErrDeadlineExceeded
		}
	}
	if a.isClosed {
		return net.ErrClosed
	}
	return nil
}

// releaseBytes applies update, which must not raise the required reservation, and makes reserveBytes recompute it.
func (a *anonymousAccount) releaseBytes(update func(*memoryEstimate)) {
	if a.isAuthenticated.Load() {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	update(&a.estimate)
	a.releaseExcessLocked()
	if a.cancelWait != nil {
		a.cancelWait()
	}
}

func (a *anonymousAccount) markAuthenticated() {
	a.releaseBytes(func(*memoryEstimate) { a.isAuthenticated.Store(true) })
}

func (a *anonymousAccount) markClosed() {
	a.releaseBytes(func(*memoryEstimate) { a.isClosed = true })
}

func (a *anonymousAccount) releaseExcessLocked() (missingBytes int64) {
	var requiredBytes int64
	if !a.isClosed && !a.isAuthenticated.Load() {
		requiredBytes = max(0, int64(a.estimate.countBytes())-anonymousAllowanceBytes)
	}
	if a.reservedBytes > requiredBytes {
		a.budget.Release(a.reservedBytes - requiredBytes)
		a.reservedBytes = requiredBytes
	}
	if a.reservedBytes > 0 && a.evictionTimer == nil {
		a.evictionTimer = time.AfterFunc(anonymousEvictionAge, a.evictIfBudgetIsFull)
	} else if a.reservedBytes == 0 && a.evictionTimer != nil {
		a.evictionTimer.Stop()
		a.evictionTimer = nil
	}
	if a.reservedBytes >= largeReservationBytes && a.removeLargeHolder == nil {
		a.removeLargeHolder = a.budget.largeHolders.addEntry(a.socket, math.MaxInt)
	} else if a.reservedBytes < largeReservationBytes && a.removeLargeHolder != nil {
		a.removeLargeHolder()
		a.removeLargeHolder = nil
	}
	return requiredBytes - a.reservedBytes
}

func (a *anonymousAccount) evictIfBudgetIsFull() {
	a.mutex.Lock()
	hasReservation := a.evictionTimer != nil
	if hasReservation {
		a.evictionTimer.Reset(anonymousEvictionAge)
	}
	a.mutex.Unlock()
	if hasReservation && a.budget.waiterCount.Load() > 0 {
		a.socket.Close()
	}
}
