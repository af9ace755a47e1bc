package segment

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/base/vfsutil"
)

const (
	// unknownAvailableBytes stands for a file system that does not report its usage. Only a failed write then shows that it is full.
	unknownAvailableBytes = math.MaxInt64 / 2
	recordHistoryLength   = 16
	// refusalLifetime outlasts the delay between two attempts of an upload or an epoch.
	refusalLifetime = 30 * time.Second
)

// ErrNoSpace is wrapped by the error of a put that would take reserved space. Nothing of it was written.
var ErrNoSpace = errors.New("disk is nearly full")

// Space is a recent measurement of a store and its file system.
type Space struct {
	// AvailableBytes are free on the file system. The store leaves ReservedBytes of them to other writers.
	AvailableBytes, ReservedBytes int64
	// TotalBytes is the size of the file system, or 0 if that is unknown.
	TotalBytes int64
	// GarbageBytes are collected records that are still on disk.
	LiveBytes, GarbageBytes int64
	// FileBytes is the size of all files of the store.
	FileBytes int64
	// MeanRecordBytes covers about the last recordHistoryLength records. It is 0 before the first.
	MeanRecordBytes float64
}

// GetSpace does no I/O.
func (s *Store) GetSpace() Space {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	space := Space{ReservedBytes: s.options.GetReservedBytes(len(s.index) + 1)}
	space.AvailableBytes, space.TotalBytes, space.MeanRecordBytes = s.availableBytes, s.totalBytes, s.meanRecordBytes
	for g := range s.segments {
		space.FileBytes += g.fileBytes
		space.LiveBytes += g.liveBytes
		space.GarbageBytes += g.garbageBytes
	}
	return space
}

// CheckWritable returns an error while writes fail, or a recently refused put still does not fit. It does no I/O.
// It describes the store's health, and must not decide another put, which may be smaller.
func (s *Store) CheckWritable() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return cmp.Or(s.writeError, s.checkSpace(s.refusedBytes, 1))
}

// CheckSmallestPut returns an error while no put can succeed, whatever its size. It does no I/O.
func (s *Store) CheckSmallestPut() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return cmp.Or(s.writeError, s.checkSpace(headerBytes, 1))
}

// isShortOfSpace also reports true once garbage takes more than half of the space that is left for new records.
func (s *Store) isShortOfSpace() bool {
	space := s.GetSpace()
	return space.GarbageBytes > space.AvailableBytes-space.ReservedBytes || s.CheckWritable() != nil
}

// checkSpace requires mutex.
func (s *Store) checkSpace(size int64, addedCount int) error {
	if reservedBytes := s.options.GetReservedBytes(len(s.index) + addedCount); s.availableBytes-size < reservedBytes {
		return fmt.Errorf("%w: %d MiB are free, and the %s store must leave %d MiB free",
			ErrNoSpace, s.availableBytes>>20, s.options.Name, reservedBytes>>20)
	}
	return nil
}

// MeasureAvailableBytes brings GetSpace up to date with the file system.
func (s *Store) MeasureAvailableBytes() { s.refreshAvailableBytes() }

func (s *Store) refreshAvailableBytes() {
	if s.lacksDirectory.Load() && vfsutil.CreateDirectory(s.options.FS, s.options.Directory) == nil {
		s.lacksDirectory.Store(false)
	}
	usage, err := s.options.FS.GetDiskUsage(s.options.Directory)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.availableBytes = int64(min(usage.AvailBytes, unknownAvailableBytes))
	s.totalBytes = int64(min(usage.TotalBytes, unknownAvailableBytes))
	if s.lacksDirectory.Load() {
		s.availableBytes = 0
	} else if err != nil || usage.TotalBytes == 0 {
		s.availableBytes = unknownAvailableBytes
	}
	if s.checkSpace(s.refusedBytes, 1) == nil || time.Since(s.refusalTime) > refusalLifetime {
		s.refusedBytes = 0
	}
}

// admitRequests answers the puts of batch that would take reserved space, and returns the other requests.
// Compaction does not pass through here, because it frees more than it takes.
func (s *Store) admitRequests(batch []*writeRequest) (admitted []*writeRequest) {
	s.refreshAvailableBytes()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var admittedBytes int64
	var admittedCount int
	for _, request := range batch {
		if len(request.records) > 0 {
			if err := s.checkSpace(admittedBytes+request.size, admittedCount+len(request.records)); err != nil {
				s.refusedBytes, s.refusalTime = request.size, time.Now()
				syncutil.Notify(s.hasReclaimable)
				request.done <- err
				continue
			}
			s.observeRecordSizes(request.records)
			admittedCount += len(request.records)
		}
		admitted, admittedBytes = append(admitted, request), admittedBytes+request.size
	}
	return admitted
}

// observeRecordSizes requires mutex.
func (s *Store) observeRecordSizes(records []pendingRecord) {
	for _, record := range records {
		s.observedRecordCount = min(s.observedRecordCount+1, recordHistoryLength)
		s.meanRecordBytes += (float64(headerBytes+record.bodyBytes) - s.meanRecordBytes) / s.observedRecordCount
	}
}
