package spool

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDiscarded means that the spool no longer holds the body, which the client has to send again.
var ErrDiscarded = errors.New("the node discarded the body")

// Body is the body of one request. That request calls Write, then Load if the body is complete, and finally Close.
type Body struct {
	spool    *Spool
	clientID string
	// epoch was open when the request began.
	epoch          uint64
	expectedLength int64
	spillTimer     *time.Timer
	// releaseMemory is set by Load.
	releaseMemory func()

	// The spool's mutex guards these.
	name      string
	sequence  uint64
	isClosed  bool
	element   *list.Element
	fileBytes int64
	writeTime time.Time

	// mutex guards the data, and the changes of length.
	mutex  sync.Mutex
	length atomic.Int64
	// buffer has the data until path is set. Its capacity is taken from the shared Memory.
	buffer    []byte
	path      string
	isDeleted bool
	// checksum is the CRC-32 of the bytes that were written to the file.
	checksum uint32
	// isLoaded means that the request holds the data, and releases its memory.
	isLoaded bool
}

// NewBody returns an empty body. expectedLength is negative if the length is unknown.
func (s *Spool) NewBody(clientID string, expectedLength int64) *Body {
	b := &Body{spool: s, clientID: strings.Clone(clientID), epoch: s.Cluster.GetOpenEpoch(), expectedLength: expectedLength}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if b.isDeleted = s.isClosed; !s.isClosed {
		s.bodies[b] = struct{}{}
	}
	// The request's next call reports a failure.
	b.spillTimer = time.AfterFunc(spillDelay, func() { _ = b.appendToFile(nil) })
	return b
}

// SetName makes b the resumable body of its client on this node. name must identify all bytes of the complete body.
// It is kept only until the update with that sequence number, or a later one, is accepted.
func (b *Body) SetName(name string, sequence uint64) {
	s := b.spool
	s.mutex.Lock()
	previous := s.namedBodies[b.clientID]
	if _, isPresent := s.bodies[b]; isPresent {
		b.name, b.sequence, s.namedBodies[b.clientID] = name, sequence, b
	}
	// A request in progress keeps its body until Close.
	isUnused := previous != nil && previous.isClosed
	s.mutex.Unlock()
	if isUnused {
		previous.discard()
	}
}

// Write appends data.
func (b *Body) Write(data []byte) (int, error) {
	if !b.appendToBuffer(data) {
		if err := b.appendToFile(data); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (b *Body) appendToBuffer(data []byte) (isAppended bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isDeleted || b.path != "" {
		return false
	}
	if length := int64(len(b.buffer) + len(data)); length > int64(cap(b.buffer)) {
		capacity := b.expectedLength
		if capacity < length {
			capacity = 2 * length
		}
		if !b.spool.Memory.tryAcquire(capacity - int64(cap(b.buffer))) {
			return false
		}
		b.buffer = append(make([]byte, 0, capacity), b.buffer...)
	}
	b.buffer = append(b.buffer, data...)
	b.length.Add(int64(len(data)))
	return true
}

// appendToFile first moves the buffer to the file. It discards the body if it fails.
func (b *Body) appendToFile(data []byte) (err error) {
	if err = b.spool.reserveFile(b, b.length.Load()+int64(len(data))); err == nil {
		err = b.writeFile(data)
	}
	if err != nil {
		b.discard()
	}
	return err
}

// writeFile opens the file for each write, so that slow senders hold no file descriptors.
func (b *Body) writeFile(data []byte) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	s := b.spool
	if b.isDeleted {
		return ErrDiscarded
	}
	if b.path == "" {
		if err := s.FS.MkdirAll(s.Directory, 0o700); err != nil {
			return err
		}
		b.path = s.FS.PathJoin(s.Directory, strconv.FormatUint(s.lastFileNumber.Add(1), 10))
	}
	file, err := s.FS.OpenReadWrite(b.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if len(b.buffer) > 0 {
		_, err = file.WriteAt(b.buffer, 0)
	}
	if err == nil {
		_, err = file.WriteAt(data, b.length.Load())
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	b.checksum = crc32.Update(crc32.Update(b.checksum, crc32.IEEETable, b.buffer), crc32.IEEETable, data)
	b.length.Add(int64(len(data)))
	b.dropBufferLocked()
	return nil
}

func (b *Body) dropBufferLocked() {
	if !b.isLoaded {
		b.spool.Memory.releaseBytes(int64(cap(b.buffer)))
	}
	b.buffer = nil
}

// readRange returns a copy of length bytes.
func (b *Body) readRange(offset, length int64) ([]byte, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isDeleted || offset < 0 || length < 0 || length > b.length.Load()-offset {
		return nil, ErrDiscarded
	}
	if b.path == "" {
		return append([]byte(nil), b.buffer[offset:offset+length]...), nil
	}
	file, err := b.spool.FS.Open(b.path)
	if err != nil {
		return nil, err
	}
	data := make([]byte, length)
	if count, readErr := file.ReadAt(data, offset); count < len(data) {
		err = fmt.Errorf("read %d bytes of %s at offset %d: %w", length, b.path, offset, readErr)
	}
	return data, errors.Join(err, file.Close())
}

// Load returns the data, which the caller may keep but not modify. It counts as memory in use until Close.
func (b *Body) Load(ctx context.Context) ([]byte, error) {
	b.spillTimer.Stop()
	if data, isBuffered := b.takeBuffer(); isBuffered {
		return data, nil
	}
	s, length := b.spool, b.length.Load()
	if s.Memory.tryAcquire(length) {
		b.releaseMemory = func() { s.Memory.releaseBytes(length) }
	} else {
		byteCount := min(length, s.Memory.taskBytes)
		if err := s.ownMemory.Acquire(ctx, byteCount); err != nil {
			return nil, err
		}
		b.releaseMemory = func() { s.ownMemory.Release(byteCount) }
	}
	data, err := b.readRange(0, length)
	if err == nil && crc32.ChecksumIEEE(data) != b.getChecksum() {
		b.discard()
		return nil, fmt.Errorf("%w: its file differs from the bytes that were written", ErrDiscarded)
	}
	return data, err
}

func (b *Body) getChecksum() uint32 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.checksum
}

func (b *Body) takeBuffer() (data []byte, isBuffered bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isDeleted || b.path != "" {
		return nil, false
	}
	capacity := int64(cap(b.buffer))
	b.isLoaded, b.releaseMemory = true, func() { b.spool.Memory.releaseBytes(capacity) }
	return b.buffer, true
}

// Close ends the request. If canResume is true, a named body stays in its file.
func (b *Body) Close(canResume bool) {
	b.spillTimer.Stop()
	b.spool.mutex.Lock()
	b.isClosed = true
	isKept := canResume && b.spool.namedBodies[b.clientID] == b && b.length.Load() > 0
	b.spool.mutex.Unlock()
	if isKept {
		_ = b.appendToFile(nil) // After a failure the client starts again.
	} else {
		b.discard()
	}
	if b.releaseMemory != nil {
		b.releaseMemory()
	}
}

func (b *Body) discard() {
	b.spool.mutex.Lock()
	b.spool.removeBodyLocked(b)
	b.spool.mutex.Unlock()
	b.deleteData()
}

func (b *Body) deleteData() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.path != "" && !b.isDeleted {
		_ = b.spool.FS.Remove(b.path) // A file on a failing disk stays until the next Open.
	}
	b.isDeleted = true
	b.dropBufferLocked()
}
