// Package segment stores immutable records in append-only, checksummed files.
// It is the local disk layer of the payload and blob stores.
//
// One goroutine appends to the active segment and syncs once for all the puts
// that arrived during the previous sync. A record enters the in-memory index
// only after that sync, so whatever the index lists is durable. The index is
// rebuilt at Open by scanning the files; the highest stamp of a key wins, so
// the order of files is irrelevant. Deletions are not logged: a collected record
// can reappear after a restart, until the next Collect.
//
// A second goroutine removes segments that have no live record, and erases the
// garbage of those in which it has exceeded its limit for CompactionDelay: by punching
// holes, or else by compaction, which copies the live records. While the store is
// short of space, it does so without that delay and keeps no spare.
//
// An empty segment is first kept as a spare for the writer to overwrite, because
// a sync that allocates no blocks needs no file system journal commit. A recycled
// file inherits the age of its garbage, so recycling never postpones erasure: if
// traffic does not overwrite the old content in time, the file is compacted.
package segment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/acfl/acfl/internal/base/bufferpool"
	"github.com/acfl/acfl/internal/base/syncutil"
)

const (
	defaultSegmentBytes = 32 << 20
	syncHistoryLength   = 32
)

var (
	// ErrNotFound is returned for a record that is absent or was found corrupt.
	ErrNotFound = errors.New("record not found")
	// ErrClosed is returned after Close.
	ErrClosed = errors.New("segment store is closed")
)

// Options configures a Store.
type Options struct {
	// Name is the value of the label "store" in metrics and logs.
	Name string
	// FS defaults to the operating system's.
	FS        vfs.FS
	Directory string
	// SegmentBytes is the size at which a segment is sealed. Zero means 32 MiB.
	SegmentBytes int64
	// MaxGarbageFraction of a segment may stay on disk for maxGarbageAge. With zero,
	// every collected record is erased soon after CompactionDelay.
	MaxGarbageFraction float64
	// GetReservedBytes returns the free space that puts leave on the file system, if the store then has recordCount records.
	// It must not block. Nil means 0.
	GetReservedBytes func(recordCount int) int64
	// GetBatchDelay returns how long a put waits for others to share its sync. Nil means 0.
	GetBatchDelay func() time.Duration
	Logger        *slog.Logger
	Registerer    prometheus.Registerer

	// punchHole is set by tests, whose file system in memory has no holes.
	punchHole func(vfs.File, extent) error
}

// A segment is one file. The store's mutex guards its mutable fields.
type segment struct {
	salt uint64
	// isSealed means that no record will be added.
	isSealed                bool
	liveBytes, garbageBytes int64
	// fileBytes also counts the padding of blocks, and the previous content of a recycled file.
	// It does not count holeBytes.
	fileBytes, holeBytes int64
	// deleted has the records among the garbage.
	deleted []location
	// garbageTime is when garbageBytes became positive.
	garbageTime time.Time
	// staleTime is the garbageTime of a recycled file's previous content. It is
	// zero once all of that content is overwritten.
	staleTime time.Time
	// recyclableBytes is the file's size if the writer may reuse it once it has
	// no live record, and otherwise zero.
	recyclableBytes int64
	// isReclaiming means that the maintenance goroutine will remove the file, or has begun to punch holes in it.
	isReclaiming bool
}

// isSpare reports whether the writer may recycle the file now.
func (g *segment) isSpare() bool {
	return g.recyclableBytes > 0 && !g.isReclaiming && g.liveBytes == 0 && time.Since(g.garbageTime) < maxSpareAge
}

func (g *segment) addGarbage(size int64) {
	if g.garbageBytes == 0 {
		g.garbageTime = time.Now()
	}
	g.garbageBytes += size
}

type location struct {
	segment *segment
	// size includes the header.
	offset, size int64
}

func (l location) markDeleted() {
	l.segment.addGarbage(l.size)
	l.segment.deleted = append(l.segment.deleted, l)
}

type entry struct {
	location
	// stamp is the one on disk. retainedStamp, from RetainRecord, is in memory only.
	stamp, retainedStamp uint64
	// isUnreadable records an I/O error, which may be transient. The record is
	// kept, but does not count as stored, so that its owner writes it again.
	isUnreadable bool
}

// Store is safe for concurrent use.
type Store struct {
	// lacksDirectory is set while the disk has been too full to create the directory.
	lacksDirectory atomic.Bool

	options    Options
	metrics    metrics
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	queueSpace                  *semaphore.Weighted
	hasRequests, hasReclaimable chan struct{}

	// mutex is never held during I/O.
	mutex    sync.Mutex
	index    map[Key]entry
	segments map[*segment]struct{}
	queue    []*writeRequest
	// writeError is the result of the latest batch.
	writeError error
	// refusedBytes is the size of the last put that was refused for lack of space, at refusalTime, until it would fit or expires.
	availableBytes, totalBytes, refusedBytes int64
	refusalTime                              time.Time
	meanRecordBytes, observedRecordCount     float64
	// syncDuration is the mean duration of about the last syncHistoryLength batches.
	syncDuration time.Duration
}

// Open recovers the records in options.Directory, which it creates if necessary.
// It writes no data, so it succeeds on a full disk.
func Open(options Options) (*Store, error) {
	options.FS = cmp.Or(options.FS, vfs.Default)
	options.SegmentBytes = cmp.Or(options.SegmentBytes, defaultSegmentBytes)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler)).With("store", options.Name)
	if options.GetReservedBytes == nil {
		options.GetReservedBytes = func(int) int64 { return 0 }
	}
	if options.GetBatchDelay == nil {
		options.GetBatchDelay = func() time.Duration { return 0 }
	}
	if options.punchHole == nil {
		options.punchHole = punchHole
	}
	s := &Store{
		options:        options,
		queueSpace:     semaphore.NewWeighted(maxQueuedBytes),
		hasRequests:    make(chan struct{}, 1),
		hasReclaimable: make(chan struct{}, 1),
		index:          map[Key]entry{},
		segments:       map[*segment]struct{}{},
	}
	if err := s.recoverSegments(); err != nil {
		return nil, fmt.Errorf("open %s store in %s: %w", options.Name, options.Directory, err)
	}
	s.metrics = newMetrics(s)
	s.refreshAvailableBytes()
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.goroutines.Go((&writer{store: s, recyclesSpares: true}).commitBatches)
	s.goroutines.Go(s.runMaintenance)
	return s, nil
}

// Close fails the queued puts and stops the store's goroutines.
func (s *Store) Close() error {
	s.cancel()
	s.goroutines.Wait()
	return nil
}

func (s *Store) getPath(g *segment) string {
	return s.options.FS.PathJoin(s.options.Directory, fmt.Sprintf(nameFormat, g.salt))
}

// indexRecord adds a durable record, unless its key has a higher stamp. The caller holds mutex.
func (s *Store) indexRecord(key Key, added entry) {
	previous, exists := s.index[key]
	if exists && previous.stamp > added.stamp {
		added.markDeleted()
		return
	}
	if exists {
		s.deleteEntry(key, previous)
	}
	added.retainedStamp = previous.retainedStamp
	s.index[key] = added
	added.segment.liveBytes += added.size
}

// deleteEntry requires mutex.
func (s *Store) deleteEntry(key Key, e entry) {
	delete(s.index, key)
	e.segment.liveBytes -= e.size
	e.markDeleted()
}

func (s *Store) getEntry(key Key) (entry, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	e, exists := s.index[key]
	return e, exists
}

// RetainRecord reports whether key is durably stored, and raises its stamp to at
// least stamp until the next restart.
func (s *Store) RetainRecord(key Key, stamp uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	e, exists := s.index[key]
	if exists && e.retainedStamp < stamp {
		e.retainedStamp = stamp
		s.index[key] = e
	}
	return exists && !e.isUnreadable
}

// ListKeys returns the keys of all records.
func (s *Store) ListKeys() []Key {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.index))
}

// Get reads and verifies the body of key. A corrupt record is dropped from the index.
func (s *Store) Get(key Key) ([]byte, error) {
	for s.ctx.Err() == nil {
		e, exists := s.getEntry(key)
		if !exists {
			return nil, ErrNotFound
		}
		body, err := s.readRecord(key, e.location)
		if err == nil {
			return body, nil
		}
		if s.recordReadFailure(key, e.location, err) {
			s.metrics.readFailures.Inc()
			s.options.Logger.Error("read of a record failed", "file", s.getPath(e.segment), "offset", e.offset, "error", err)
			return nil, err
		}
	}
	return nil, ErrClosed
}

// readRecord opens the file for each read, which is cheap beside the size of a
// record and lets a segment be removed without reference counts.
func (s *Store) readRecord(key Key, l location) ([]byte, error) {
	data := bufferpool.Get(int(l.size))
	file, err := s.options.FS.Open(s.getPath(l.segment))
	if err == nil {
		defer file.Close()
		_, err = file.ReadAt(data, l.offset)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w: segment file is missing or truncated", ErrNotFound)
	} else if err != nil {
		return nil, err
	}
	if h, ok := decodeRecord(data, l.segment.salt); !ok || h.key != key {
		return nil, fmt.Errorf("%w: checksum mismatch", ErrNotFound)
	}
	return data[headerBytes:], nil
}

// recordReadFailure returns false if the record was moved or collected during the read.
func (s *Store) recordReadFailure(key Key, l location, err error) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	e := s.index[key]
	switch {
	case e.location != l:
		return false
	case errors.Is(err, ErrNotFound):
		s.deleteEntry(key, e)
	default:
		e.isUnreadable = true
		s.index[key] = e
	}
	return true
}

// Collect deletes the records whose stamp is at most throughStamp, except those
// in live. It does no I/O; the files are reclaimed in the background.
func (s *Store) Collect(throughStamp uint64, live map[Key]bool) {
	s.CollectFunc(throughStamp, func(key Key) bool { return !live[key] })
}

const collectionBatchLength = 4096

// CollectFunc is Collect for the records that isGarbage selects. isGarbage must not call the store.
func (s *Store) CollectFunc(throughStamp uint64, isGarbage func(Key) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	visitedCount := 0
	for key, e := range s.index {
		if max(e.stamp, e.retainedStamp) <= throughStamp && isGarbage(key) {
			s.deleteEntry(key, e)
		}
		// A busy store has 100,000 records, and no put completes while the mutex is held.
		if visitedCount++; visitedCount%collectionBatchLength == 0 {
			s.mutex.Unlock()
			runtime.Gosched()
			s.mutex.Lock()
		}
	}
	syncutil.Notify(s.hasReclaimable)
}

// GetSyncDuration returns the recent mean time to write and sync a batch, waits for a processor included.
func (s *Store) GetSyncDuration() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.syncDuration
}
