package segment

import (
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/base/vfsutil"
)

// maxQueuedBytes limits the puts that are queued or being written. A larger put
// is admitted alone.
const maxQueuedBytes = 32 << 20

type pendingRecord struct {
	header
	body []byte
	// source is set if compaction copies the record from there.
	source location
	// target is set by the writer.
	target location
}

func newPendingRecord(record Record) pendingRecord {
	h := header{key: record.Key, stamp: record.Stamp, bodyBytes: int64(len(record.Body)), bodyChecksum: xxh3.Hash(record.Body)}
	return pendingRecord{header: h, body: record.Body}
}

type writeRequest struct {
	records []pendingRecord
	// size is set by submitRequest, and includes the headers.
	size int64
	// seal, if it is the active segment, is sealed before the records are written.
	seal *segment
	done chan error
}

// Put returns nil once records are durable. A record replaces any other with
// its key, and keeps the higher of the two stamps. ctx bounds only the wait for
// queue space: the bodies are not used after Put returns.
func (s *Store) Put(ctx context.Context, records ...Record) error {
	request := &writeRequest{records: make([]pendingRecord, len(records))}
	for index, record := range records {
		if len(record.Body) > MaxBodyBytes {
			return fmt.Errorf("record of %d bytes exceeds the limit of %d", len(record.Body), MaxBodyBytes)
		}
		request.records[index] = newPendingRecord(record)
	}
	return s.submitRequest(ctx, request)
}

func (s *Store) submitRequest(ctx context.Context, request *writeRequest) error {
	for _, record := range request.records {
		request.size += headerBytes + record.bodyBytes
	}
	size := min(request.size, maxQueuedBytes)
	if err := s.queueSpace.Acquire(ctx, size); err != nil {
		return err
	}
	defer s.queueSpace.Release(size)

	request.done = make(chan error, 1)
	s.mutex.Lock()
	// The writer drains the queue after ctx ends, so a request queued here is always answered.
	if s.ctx.Err() != nil {
		s.mutex.Unlock()
		return ErrClosed
	}
	for index := range request.records {
		record := &request.records[index]
		record.stamp = max(record.stamp, s.index[record.key].stamp)
	}
	s.queue = append(s.queue, request)
	s.mutex.Unlock()
	syncutil.Notify(s.hasRequests)
	return <-request.done
}

// A writer is the state of a goroutine that appends to a segment. One serves the puts, and one each compaction.
type writer struct {
	store          *Store
	recyclesSpares bool
	// active is nil until the first write after a seal.
	active *segment
	file   blockWriter
	// staleBytes is the size of the active file's previous content, if it was recycled.
	staleBytes int64
}

func (w *writer) commitBatches() {
	defer w.sealActive()
	s := w.store
	for isClosed := false; !isClosed; {
		isIdle := len(s.hasRequests) == 0
		select {
		case <-s.hasRequests:
		case <-s.ctx.Done():
		}
		// Puts that arrived during the previous sync have waited already.
		if isIdle {
			syncutil.Sleep(s.ctx, s.options.GetBatchDelay())
		}
		s.mutex.Lock()
		syncutil.Drain(s.hasRequests)
		batch := s.queue
		s.queue, isClosed = nil, s.ctx.Err() != nil
		s.mutex.Unlock()
		err := ErrClosed
		if !isClosed && len(batch) > 0 {
			batch = s.admitRequests(batch)
			err = w.commitBatch(batch)
		}
		for _, request := range batch {
			request.done <- err
		}
	}
}

func (w *writer) commitBatch(batch []*writeRequest) error {
	s := w.store
	var records []pendingRecord
	needsWrite := false
	for _, request := range batch {
		switch request.seal {
		case nil:
			needsWrite = true
		case w.active:
			w.sealActive()
		}
		records = append(records, request.records...)
	}
	if !needsWrite {
		return nil
	}
	start := time.Now()
	err := w.writeRecords(records)
	s.recordDuration(time.Since(start))
	if err != nil {
		err = fmt.Errorf("write to %s store: %w", s.options.Name, err)
		s.metrics.writeFailures.Inc()
	}
	if previous := s.recordOutcome(w.active, records, err); err != nil && previous == nil {
		s.options.Logger.Error("disk write failed", "error", err)
	} else if err == nil && previous != nil {
		s.options.Logger.Info("disk writes succeed again")
	}
	// After a failed write or sync the file's state is unknown, and a later sync
	// could succeed without the lost pages. It is never written again.
	if err != nil || w.isFull() {
		w.sealActive()
	}
	return err
}

func (s *Store) recordDuration(duration time.Duration) {
	s.metrics.batchSeconds.Observe(duration.Seconds())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.syncDuration += (duration - s.syncDuration) / syncHistoryLength
}

// recordOutcome indexes records if they were written, and returns the error of the previous batch.
func (s *Store) recordOutcome(active *segment, records []pendingRecord, err error) (previous error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, record := range records {
		switch {
		case err != nil:
			if active != nil {
				active.addGarbage(headerBytes + record.bodyBytes)
			}
		case record.source == location{} || record.source == s.index[record.key].location:
			s.indexRecord(record.key, entry{location: record.target, stamp: record.stamp})
		default: // Collected or replaced during compaction.
			record.target.markDeleted()
		}
	}
	previous, s.writeError = s.writeError, err
	return previous
}

func (w *writer) writeRecords(records []pendingRecord) error {
	if w.active == nil {
		if err := w.startSegment(); err != nil {
			return err
		}
	}
	start := w.file.offset
	for index := range records {
		record := &records[index]
		isAligned := record.bodyBytes >= minAlignedBytes
		if isAligned {
			w.file.padBlock()
		}
		record.target = location{w.active, w.file.offset, headerBytes + record.bodyBytes}
		encoded := record.encode(w.active.salt)
		w.file.appendBytes(encoded[:])
		if w.file.appendBytes(record.body); isAligned {
			w.file.padBlock()
		}
	}
	if len(records) == 0 {
		w.file.appendBytes([]byte{0}) // A probe of a failed disk must write a block.
	}
	err := w.file.syncBlocks()
	w.store.metrics.writtenBytes.Add(float64(w.file.offset - start))
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	w.active.fileBytes = max(w.file.offset, w.staleBytes)
	return err
}

// isFull also requires that all previous content of the active file is overwritten.
func (w *writer) isFull() bool {
	return w.file.err == nil && w.file.offset >= max(w.store.options.SegmentBytes, w.staleBytes)
}

// takeSpare returns the spare with the newest garbage, so that surplus spares expire, or nil.
func (s *Store) takeSpare() (spare *segment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for g := range s.segments {
		if g.isSpare() && (spare == nil || g.garbageTime.After(spare.garbageTime)) {
			spare = g
		}
	}
	delete(s.segments, spare)
	return spare
}

func (w *writer) startSegment() (err error) {
	s := w.store
	started := &segment{salt: generateSalt()}
	var file vfs.File
	var spare *segment
	if w.recyclesSpares {
		spare = s.takeSpare()
	}
	if spare == nil {
		w.staleBytes = 0
		file, err = s.options.FS.Create(s.getPath(started), vfs.WriteCategoryUnspecified)
	} else {
		w.staleBytes, started.staleTime = spare.recyclableBytes, spare.garbageTime
		file, err = s.options.FS.ReuseForWrite(s.getPath(spare), s.getPath(started), vfs.WriteCategoryUnspecified)
	}
	s.mutex.Lock()
	s.segments[started] = struct{}{}
	// After a failure the file may exist under either name, and both are reclaimed.
	if started.isSealed = err != nil; err != nil && spare != nil {
		spare.isReclaiming = true
		s.segments[spare] = struct{}{}
	}
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	w.active = started
	w.file.resetFile(file)
	return vfsutil.SyncDirectory(s.options.FS, s.options.Directory)
}

func (w *writer) sealActive() {
	if w.active == nil {
		return
	}
	_ = w.file.Close() // Every acknowledged record was already synced.
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	w.active.isSealed = true
	if w.isFull() {
		w.active.staleTime = time.Time{}
		// A file grows by part of a batch each time that it is recycled.
		if w.file.offset <= 2*w.store.options.SegmentBytes {
			w.active.recyclableBytes = w.file.offset
		}
	}
	w.active = nil
}
