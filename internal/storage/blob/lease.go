package blob

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/storage/segment"
)

// A request replaces the lease with its ID, and ends it if it has no digest. Integers are little-endian.
// The reply is one byte, which is 1 if the node has collected none of the blobs.
//
//	+------+---------+------------------+
//	| ID 8 | stamp 8 | digests, 32 each |
//	+------+---------+------------------+
var leaseMethod = transport.Method{Name: "blob.lease.1", Bulk: true}

const (
	leaseHeaderBytes = 16
	// leaseDuration outlasts a network fault, and bounds the time for which the reader of a failed node holds space.
	leaseDuration      = time.Minute
	leaseRenewInterval = 5 * time.Second
	readRetryDelay     = time.Second
	// MaxReaderCount bounds the disk space that leases hold.
	MaxReaderCount = 2
)

var (
	// ErrCollected is returned by NewReader if the voters have begun to collect the blobs.
	ErrCollected = errors.New("the blobs are being collected")
	// ErrTooManyReaders is returned by NewReader while MaxReaderCount readers are open in the cluster.
	ErrTooManyReaders = errors.New("too many blob readers")
)

// Reader reads a list of blobs in order, at any speed, although later versions make them garbage.
//
// It holds a lease on every voter, which keeps that voter's copy or fragment of each unread blob. So a reader writes nothing,
// and no node holds more for it than the node stored when it was opened. Leases are in memory: a voter that
// restarts waits for their renewal. One that is unreachable for leaseDuration counts as lost, and the blobs survive the loss of any minority.
type Reader struct {
	store     *Store
	id, stamp uint64
	digests   []Digest
	voters    []uint64
	readCount atomic.Int64

	stopRenewal context.CancelFunc
	renewing    sync.WaitGroup
}

// NewReader returns a reader of digests, which were live at stamp. The caller closes it.
func (s *Store) NewReader(ctx context.Context, stamp uint64, digests []Digest, voters []uint64) (*Reader, error) {
	r := &Reader{store: s, id: rand.Uint64(), stamp: stamp, digests: digests, voters: voters}
	if !s.leases.addIfBelowLimit(r.id, digests) {
		return nil, ErrTooManyReaders
	}
	ctx, r.stopRenewal = context.WithCancel(ctx)
	if !r.renewLeases(ctx) {
		r.Close()
		return nil, ErrCollected
	}
	r.renewing.Go(func() {
		for syncutil.Sleep(ctx, leaseRenewInterval) {
			r.renewLeases(ctx)
		}
	})
	return r, nil
}

// renewLeases returns false if a voter has collected an unread blob, unless a majority has not.
func (r *Reader) renewLeases(ctx context.Context) bool {
	request := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, r.id), r.stamp)
	for _, d := range r.digests[r.readCount.Load():] {
		request = append(request, d[:]...)
	}
	replies, intactCount := r.store.callVoters(ctx, r.voters, leaseMethod, request), 0
	for _, reply := range replies {
		if slices.Equal(reply, []byte{1}) {
			intactCount++
		}
	}
	return intactCount == len(replies) || intactCount > len(r.voters)/2
}

// ReadBlob returns the next blob, which the caller must not modify. It leaves the cache to the blobs that requests need.
func (r *Reader) ReadBlob(ctx context.Context) ([]byte, error) {
	d := r.digests[r.readCount.Load()]
	defer r.readCount.Add(1)
	if data, err := r.store.records.Get(segment.Key(d)); err == nil {
		return data, nil
	}
	for deadline := time.Now().Add(leaseDuration); ; {
		data, err := r.store.fetchBlob(d, r.voters)
		if err == nil || time.Now().After(deadline) || !syncutil.Sleep(ctx, readRetryDelay) {
			r.store.paceFetch(ctx, len(data))
			return data, err
		}
	}
}

// Close ends the leases. The next Collect on each voter deletes what they kept.
func (r *Reader) Close() {
	r.stopRenewal()
	r.renewing.Wait()
	r.readCount.Store(int64(len(r.digests)))
	r.store.leases.setLease(r.id, r.stamp, nil)
	r.renewLeases(r.store.ctx)
}

// GetLeaseRecoveryTime returns the time by which the readers have renewed the leases that this node had before its start.
func (s *Store) GetLeaseRecoveryTime() time.Time { return s.leaseRecoveryTime }

func (s *Store) handleLease(_ context.Context, _ uint64, request []byte) ([]byte, error) {
	if len(request)%len(Digest{}) != leaseHeaderBytes {
		return nil, fmt.Errorf("blob lease request has %d bytes, expected %d and whole digests", len(request), leaseHeaderBytes)
	}
	if s.leases.setLease(binary.LittleEndian.Uint64(request), binary.LittleEndian.Uint64(request[8:]), splitDigests(request[leaseHeaderBytes:])) {
		return []byte{1}, nil
	}
	return []byte{0}, nil
}

type lease struct {
	digests    []Digest
	expiryTime time.Time
}

// leaseTable holds the leases that a node has granted. It is safe for concurrent use.
type leaseTable struct {
	mutex  sync.Mutex
	leases map[uint64]lease
	// The last Collect kept isKept, and deleted the other blobs up to collectedStamp.
	isKept         map[Digest]bool
	collectedStamp uint64
}

func (t *leaseTable) addIfBelowLimit(id uint64, digests []Digest) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.deleteExpired(); len(t.leases) >= MaxReaderCount {
		return false
	}
	t.leases[id] = lease{digests, time.Now().Add(leaseDuration)}
	return true
}

// setLease reports whether none of digests, which were live at stamp, has been collected.
func (t *leaseTable) setLease(id, stamp uint64, digests []Digest) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.leases[id] = (lease{digests, time.Now().Add(leaseDuration)}); len(digests) == 0 {
		delete(t.leases, id)
	}
	return t.collectedStamp <= stamp || !slices.ContainsFunc(digests, func(d Digest) bool { return !t.isKept[d] })
}

// beginCollection returns the union of live and the leased blobs.
func (t *leaseTable) beginCollection(throughStamp uint64, live []Digest) map[Digest]bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deleteExpired()
	for _, lease := range t.leases {
		live = slices.Concat(live, lease.digests)
	}
	t.isKept, t.collectedStamp = map[Digest]bool{}, max(t.collectedStamp, throughStamp)
	for _, d := range live {
		t.isKept[d] = true
	}
	return t.isKept
}

// deleteExpired requires mutex.
func (t *leaseTable) deleteExpired() {
	maps.DeleteFunc(t.leases, func(_ uint64, l lease) bool { return time.Now().After(l.expiryTime) })
}
