package spool

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Memory bounds the request bodies that the spools of one node hold in memory.
//
// A body takes its part of the shared bytes only if that needs no wait. A complete body that finds none waits for
// its task's own bytes, so that no task delays another. A body that exceeds those takes all of them.
type Memory struct {
	sharedBytes, taskBytes int64
	// usedBytes is the part of sharedBytes in use.
	usedBytes atomic.Int64
}

// NewMemory returns a Memory of sharedBytes, and as much again in equal parts for maxTaskCount tasks.
func NewMemory(sharedBytes int64, maxTaskCount int, registerer prometheus.Registerer) *Memory {
	m := &Memory{sharedBytes: sharedBytes, taskBytes: max(1, sharedBytes/int64(maxTaskCount))}
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "acfl_http_buffered_bytes", Help: "Memory held by the bodies of check-ins and uploads in progress.",
	}, func() float64 { return float64(m.GetUsedBytes()) })
	return m
}

// GetUsedBytes returns the part of the shared bytes that is in use.
func (m *Memory) GetUsedBytes() int64 { return m.usedBytes.Load() }

func (m *Memory) tryAcquire(byteCount int64) bool {
	for {
		usedBytes := m.usedBytes.Load()
		if usedBytes+byteCount > m.sharedBytes {
			return false
		}
		if m.usedBytes.CompareAndSwap(usedBytes, usedBytes+byteCount) {
			return true
		}
	}
}

func (m *Memory) releaseBytes(byteCount int64) { m.usedBytes.Add(-byteCount) }
