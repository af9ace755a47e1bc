// Package spool holds the bodies of client requests while they arrive, and keeps interrupted uploads for a later request.
//
// Invariants:
//   - An incomplete body is in memory for at most spillDelay, and only while the node's Memory has room. Otherwise it is in
//     a file, so a slow sender holds no memory and a lack of memory refuses no request.
//   - The files are a cache. They are never synced, no process reads those of another, and the least recently written
//     ones are deleted once they exceed the limit.
//   - A named body is a prefix of the bytes that its name identifies, so any node's copy can continue the upload.
//
// journal/resumable-uploads.md has the alternatives and the measurements.
package spool

import (
	"container/list"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/transport"
)

const (
	spillDelay = 2 * time.Second
	// lifetime counts from the last write to a file.
	lifetime = time.Hour
	// minFileBytes is the least that a file counts towards the limit, which thereby bounds their number.
	minFileBytes  = 64 << 10
	limitInterval = time.Second
	sweepInterval = 10 * time.Second
)

// Cluster is this node's view of a task. Its methods may return outdated values.
type Cluster interface {
	GetVoters() []uint64
	GetOpenEpoch() uint64
	GetClient(clientID string) (Client, error)
	// GetSpareBytes returns the free disk space beyond the reserve, which can be negative.
	GetSpareBytes() int64
}

// Client has the sequence number of a client's last accepted update and the epoch of its last erasure, or zeros.
type Client struct{ Sequence, ErasedEpoch uint64 }

// Options configure a Spool.
type Options struct {
	FS vfs.FS
	// Directory belongs to the Spool alone. It is created on demand.
	Directory    string
	MaxFileBytes int64
	Memory       *Memory
	Cluster      Cluster
	Transport    *transport.Transport
	Registerer   prometheus.Registerer
}

// Spool holds the bodies of one task on one node.
type Spool struct {
	Options
	ownMemory      *semaphore.Weighted
	lastFileNumber atomic.Uint64
	evictions      prometheus.Counter
	resumedBytes   prometheus.Counter

	// mutex is never held together with that of a Body.
	mutex  sync.Mutex
	bodies map[*Body]struct{}
	// namedBodies has the resumable body of each client ID.
	namedBodies map[string]*Body
	// files has each *Body with a file, the least recently written first.
	files                 list.List
	fileBytes, limitBytes int64
	isClosed              bool
}

// Open deletes the files of the previous process, and registers the handlers for peers. The caller runs Run.
func Open(options Options) (*Spool, error) {
	if err := options.FS.RemoveAll(options.Directory); err != nil {
		return nil, fmt.Errorf("delete the spooled bodies: %w", err)
	}
	s := &Spool{
		Options:     options,
		ownMemory:   semaphore.NewWeighted(options.Memory.taskBytes),
		bodies:      map[*Body]struct{}{},
		namedBodies: map[string]*Body{},
	}
	s.registerMetrics()
	s.registerHandlers()
	s.updateLimit()
	return s, nil
}

func (s *Spool) registerMetrics() {
	factory := promauto.With(s.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "acfl_spool_file_bytes", Help: "Disk space held by slow and interrupted request bodies.",
	}, func() float64 { return float64(s.GetFileBytes()) })
	s.evictions = factory.NewCounter(prometheus.CounterOpts{
		Name: "acfl_spool_evictions_total", Help: "Slow and interrupted request bodies that were deleted for lack of space.",
	})
	s.resumedBytes = factory.NewCounter(prometheus.CounterOpts{
		Name: "acfl_spool_resumed_bytes_total", Help: "Bytes of interrupted uploads that their clients did not send again.",
	})
}

// GetFileBytes returns the part of the limit that is in use.
func (s *Spool) GetFileBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.fileBytes
}

// Run follows the free space, and deletes obsolete bodies. When ctx ends it deletes all.
func (s *Spool) Run(ctx context.Context) {
	for sweepTime := time.Now(); syncutil.Sleep(ctx, limitInterval); {
		s.updateLimit()
		if time.Since(sweepTime) >= sweepInterval {
			sweepTime = time.Now()
			s.discardBodies(s.isObsolete)
		}
	}
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.discardBodies(func(*Body) bool { return true })
}

// updateLimit lets the files take no more than they leave free beyond the reserve, so they yield to all other data.
func (s *Spool) updateLimit() {
	spareBytes := s.Cluster.GetSpareBytes()
	s.mutex.Lock()
	s.limitBytes = max(0, min(s.MaxFileBytes, (spareBytes+s.fileBytes)/2))
	s.mutex.Unlock()
	s.evictFiles()
}

// reserveFile makes body the most recently written one, with room for length bytes.
func (s *Spool) reserveFile(body *Body, length int64) error {
	defer s.evictFiles()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isPresent := s.bodies[body]; !isPresent {
		return ErrDiscarded
	}
	fileBytes := max(length, minFileBytes, body.fileBytes)
	if fileBytes > s.limitBytes {
		return fmt.Errorf("%w: it needs %d bytes of disk space, and the limit is %d", ErrDiscarded, fileBytes, s.limitBytes)
	}
	if body.element == nil {
		body.element = s.files.PushBack(body)
	}
	s.files.MoveToBack(body.element)
	s.fileBytes += fileBytes - body.fileBytes
	body.fileBytes, body.writeTime = fileBytes, time.Now()
	return nil
}

func (s *Spool) evictFiles() {
	var evicted []*Body
	s.mutex.Lock()
	for s.fileBytes > s.limitBytes {
		oldest := s.files.Front().Value.(*Body)
		s.removeBodyLocked(oldest)
		evicted = append(evicted, oldest)
	}
	s.mutex.Unlock()
	for _, body := range evicted {
		s.evictions.Inc()
		body.deleteData()
	}
}

func (s *Spool) removeBodyLocked(body *Body) {
	delete(s.bodies, body)
	if s.namedBodies[body.clientID] == body {
		delete(s.namedBodies, body.clientID)
	}
	if body.element != nil {
		s.files.Remove(body.element)
		s.fileBytes -= body.fileBytes
		body.element = nil
	}
}

// discardBodies calls isSelected without a mutex.
func (s *Spool) discardBodies(isSelected func(*Body) bool) {
	s.mutex.Lock()
	bodies := make([]*Body, 0, len(s.bodies))
	for body := range s.bodies {
		bodies = append(bodies, body)
	}
	s.mutex.Unlock()
	for _, body := range bodies {
		if isSelected(body) {
			body.discard()
		}
	}
}

// isObsolete reports whether body has expired, is no longer needed for a receipt, or may precede an erasure of its client.
func (s *Spool) isObsolete(body *Body) bool {
	client, err := s.Cluster.GetClient(body.clientID)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isExpired := body.element != nil && time.Since(body.writeTime) > lifetime
	isAccepted := body.isClosed && body.name != "" && body.sequence <= client.Sequence
	return isExpired || isAccepted || err != nil || client.ErasedEpoch != 0 && body.epoch <= client.ErasedEpoch
}
