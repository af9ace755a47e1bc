package segment

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/acfl/acfl/internal/base/vfsutil"
)

const (
	// CompactionDelay is how long garbage waits for the rest of its segment to be
	// collected. Under steady load that happens first, and nothing is copied.
	CompactionDelay = 8 * time.Second
	// maxGarbageAge also bounds garbage within Options.MaxGarbageFraction, which can be the data of an erased client.
	maxGarbageAge = 30 * time.Second
	// maxSpareAge leaves the writer half of CompactionDelay to overwrite a spare.
	maxSpareAge = CompactionDelay / 2

	maintenanceInterval  = 500 * time.Millisecond
	compactionBatchBytes = 4 << 20
	warningInterval      = 10 * time.Second
)

func (s *Store) runMaintenance() {
	warningLimiter := rate.Sometimes{Interval: warningInterval}
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.hasReclaimable:
		case <-time.After(maintenanceInterval):
		}
		if err := s.CheckWritable(); err != nil && !errors.Is(err, ErrNoSpace) {
			_ = s.Put(s.ctx) // The probe's outcome replaces writeError.
		}
		if err := s.reclaimSegments(); err != nil && s.ctx.Err() == nil {
			warningLimiter.Do(func() { s.options.Logger.Warn("reclaiming disk space failed and will be retried", "error", err) })
		}
		s.refreshAvailableBytes()
	}
}

// selectReclaimable returns the segments whose garbage is due. The empty ones come first,
// because their removal frees the space that compaction of the others needs.
func (s *Store) selectReclaimable() []*segment {
	isShort := s.isShortOfSpace()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var empty, sparse []*segment
	for g := range s.segments {
		hasExcessGarbage := float64(g.garbageBytes) > s.options.MaxGarbageFraction*float64(g.garbageBytes+g.liveBytes)
		switch {
		case g.isSpare() && !isShort:
			continue
		case g.liveBytes == 0 && g.isSealed:
			empty = append(empty, g)
		case hasExcessGarbage && (isShort || time.Since(g.garbageTime) >= CompactionDelay),
			g.garbageBytes > 0 && time.Since(g.garbageTime) >= maxGarbageAge,
			!g.staleTime.IsZero() && time.Since(g.staleTime) >= CompactionDelay:
			sparse = append(sparse, g)
		default:
			continue
		}
		g.isReclaiming = true
	}
	return append(empty, sparse...)
}

func (s *Store) reclaimSegments() error {
	reclaimable := s.selectReclaimable()
	if len(reclaimable) == 0 {
		return nil
	}
	// The copies get files of their own. Among newer records they would soon be garbage again, and those would have to be copied too.
	compactor := &writer{store: s}
	defer compactor.sealActive()
	// A sealed segment gains no record, so one pass over the index serves all.
	var failures error
	reclaimable = slices.DeleteFunc(reclaimable, func(g *segment) bool {
		err := s.sealSegment(g)
		failures = errors.Join(failures, err)
		return err != nil
	})
	liveRecords, hasRemovedFile := s.listLiveRecords(reclaimable), false
	for _, g := range reclaimable {
		s.mutex.Lock()
		canKeepFile := g.liveBytes > 0 && g.canKeepFile()
		s.mutex.Unlock()
		// Not every file system has holes.
		if canKeepFile && s.punchHoles(g, liveRecords[g], compactor) == nil {
			continue
		}
		keys := make([]Key, len(liveRecords[g]))
		for index, record := range liveRecords[g] {
			keys[index] = record.key
		}
		err := s.copyRecords(g, keys, compactor)
		if err == nil {
			err, hasRemovedFile = s.removeSegment(g), true
		}
		failures = errors.Join(failures, err)
	}
	if !hasRemovedFile {
		return failures
	}
	return errors.Join(failures, vfsutil.SyncDirectory(s.options.FS, s.options.Directory))
}

func (s *Store) sealSegment(g *segment) error {
	s.mutex.Lock()
	isSealed := g.isSealed
	s.mutex.Unlock()
	if isSealed {
		return nil
	}
	return s.submitRequest(s.ctx, &writeRequest{seal: g})
}

func (s *Store) listLiveRecords(segments []*segment) map[*segment][]keyedLocation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	records := map[*segment][]keyedLocation{}
	for _, g := range segments {
		if g.liveBytes > 0 {
			records[g] = nil
		}
	}
	if len(records) == 0 {
		return nil
	}
	for key, e := range s.index {
		if listed, isSelected := records[e.segment]; isSelected {
			records[e.segment] = append(listed, keyedLocation{location: e.location, key: key})
		}
	}
	return records
}

// copyRecords durably copies those of keys that are still in g through compactor.
func (s *Store) copyRecords(g *segment, keys []Key, compactor *writer) error {
	for len(keys) > 0 {
		request := &writeRequest{}
		for size := 0; size < compactionBatchBytes && len(keys) > 0; keys = keys[1:] {
			e, _ := s.getEntry(keys[0])
			if e.segment != g {
				continue
			}
			// An unreadable record stays in the index, and removeSegment then keeps the file.
			if body, err := s.Get(keys[0]); err == nil {
				record := newPendingRecord(Record{Key: keys[0], Stamp: e.stamp, Body: body})
				record.source = e.location
				request.records = append(request.records, record)
				size += len(body)
				s.metrics.compactedBytes.Add(float64(len(body)))
			}
		}
		if len(request.records) == 0 {
			continue
		}
		if err := cmp.Or(s.ctx.Err(), compactor.commitBatch([]*writeRequest{request})); err != nil {
			return err
		}
	}
	return nil
}

// removeSegment deletes the file of a sealed segment that has no live record.
func (s *Store) removeSegment(g *segment) error {
	s.mutex.Lock()
	liveBytes := g.liveBytes
	s.mutex.Unlock()
	if liveBytes > 0 {
		return fmt.Errorf("%s has %d bytes of unreadable records", s.getPath(g), liveBytes)
	}
	if err := s.options.FS.Remove(s.getPath(g)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.segments, g)
	return nil
}
