package server

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// preallocationDivisor gives the share of a budget that may be allocated for bytes that have not arrived.
	preallocationDivisor = 4
	// evictionAge exceeds the 2 s in which a TLS record arrives at the default minimum rate.
	evictionAge = 3 * time.Second
)

// bodyBudget bounds the memory of request bodies, such that slow senders cannot take it from the others.
//
// A plain semaphore on Content-Length fails: a few thousand headers with no body would hold all of it. So:
//   - An exact-size buffer, which needs no copy, is granted only from a share of the budget.
//     Once stalled senders hold that share, buffers grow with the bytes that have arrived.
//   - Such a body reserves its declared length once it has filled its first buffer, so that it is refused early or not at all.
//     A client can do so for one body at a time.
//   - Once the whole budget is in use, the oldest bodies that are stalled or under the minimum rate are evicted.
//
// A complete body is never evicted, and counts until its reply. journal/admission.md has the measurements.
type bodyBudget struct {
	limitBytes int64
	// guaranteedBytes are granted to each task even beyond limitBytes, so that no task can lock out another.
	guaranteedBytes int64

	mutex             sync.Mutex
	usedBytes         int64
	taskBytes         map[string]int64 // the parts of usedBytes, by task name
	preallocatedBytes int64            // the part of usedBytes in exact-size buffers of incomplete bodies
	incomplete        list.List        // of *reservation, oldest first
	evictionCount     int64
}

func newBodyBudget(limitBytes, guaranteedBytes int64) *bodyBudget {
	return &bodyBudget{limitBytes: limitBytes, guaranteedBytes: guaranteedBytes, taskBytes: map[string]int64{}}
}

// reservation is one body's part of a budget. The budget's mutex guards its fields.
type reservation struct {
	budget    *bodyBudget
	taskName  string
	start     time.Time
	interrupt func()
	// protectedDuration is the time.Duration by which the body's progress extends evictionAge. It needs no mutex.
	protectedDuration atomic.Int64
	// element is nil once the body is complete or evicted.
	element      *list.Element
	byteCount    int64
	preallocated bool
	evicted      bool
}

// openReservation starts an empty reservation. interrupt must make a blocked read of the body fail;
// it is never called after finishReading.
func (b *bodyBudget) openReservation(taskName string, interrupt func()) *reservation {
	r := &reservation{budget: b, taskName: taskName, start: time.Now(), interrupt: interrupt}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	r.element = b.incomplete.PushBack(r)
	return r
}

func (b *bodyBudget) getUsage() (usedBytes, evictionCount int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.usedBytes, b.evictionCount
}

// preallocateBytes reserves the whole body in advance, if that takes nothing from others.
func (r *reservation) preallocateBytes(byteCount int64) bool {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if r.evicted || b.preallocatedBytes+byteCount > b.limitBytes/preallocationDivisor || b.usedBytes+byteCount > b.limitBytes {
		return false
	}
	b.preallocatedBytes += byteCount
	r.preallocated = true
	r.resizeLocked(byteCount)
	return true
}

// recordProgress protects a body of which receivedBytes have arrived, until its mean rate
// falls under minBytesPerSecond, or it has paused for about as long as it was arriving.
func (r *reservation) recordProgress(receivedBytes, minBytesPerSecond int64) {
	r.protectedDuration.Store(min(receivedBytes*int64(time.Second)/minBytesPerSecond, int64((2 * time.Since(r.start)).Truncate(evictionAge))))
}

func (r *reservation) canEvictLocked(other *reservation, now time.Time) bool {
	return other != r && now.Sub(other.start) >= evictionAge+time.Duration(other.protectedDuration.Load()) &&
		(other.taskName == r.taskName || r.budget.taskBytes[other.taskName] > r.budget.guaranteedBytes)
}

// growBytes raises the reservation to byteCount, evicting slow bodies if necessary.
func (r *reservation) growBytes(byteCount int64) bool {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if r.evicted {
		return false
	}
	next, now := b.incomplete.Front(), time.Now()
	for byteCount > r.byteCount && b.usedBytes-r.byteCount+byteCount > b.limitBytes && b.taskBytes[r.taskName]-r.byteCount+byteCount > b.guaranteedBytes {
		if next == nil {
			return false
		}
		oldest := next.Value.(*reservation)
		if next = next.Next(); !r.canEvictLocked(oldest, now) {
			continue
		}
		// The evicted handler drops its buffer as soon as it is scheduled, so its bytes count as free now.
		oldest.evicted = true
		oldest.unlinkLocked()
		oldest.resizeLocked(0)
		oldest.interrupt()
		b.evictionCount++
	}
	r.resizeLocked(byteCount)
	return true
}

// finishReading ends the time in which the reservation can be evicted, and reports whether it was.
func (r *reservation) finishReading() (evicted bool) {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.unlinkLocked()
	return r.evicted
}

func (r *reservation) releaseBytes() {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.unlinkLocked()
	r.resizeLocked(0)
}

func (r *reservation) resizeLocked(byteCount int64) {
	r.budget.usedBytes += byteCount - r.byteCount
	if r.budget.taskBytes[r.taskName] += byteCount - r.byteCount; r.budget.taskBytes[r.taskName] == 0 {
		delete(r.budget.taskBytes, r.taskName)
	}
	r.byteCount = byteCount
}

func (r *reservation) unlinkLocked() {
	if r.element == nil {
		return
	}
	r.budget.incomplete.Remove(r.element)
	r.element = nil
	if r.preallocated {
		r.budget.preallocatedBytes -= r.byteCount
	}
}
