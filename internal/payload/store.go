// Package payload keeps the bodies of accepted updates durable until their
// epoch is published. Payloads travel from the ingress node directly to their
// holders, never through the Raft leader.
package payload

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/acfl/acfl/internal/bufferpool"
	"github.com/acfl/acfl/internal/holder"
	"github.com/acfl/acfl/internal/segment"
	"github.com/acfl/acfl/internal/transport"
)

const (
	defaultCacheBytes = 1 << 30
	// Payloads are refused while less than a tenth of the disk, or maxReservedBytes,
	// is free. The ledger and the blobs need that space to publish the epoch that
	// makes payloads collectable.
	maxReservedBytes = 2 << 30
	reservedDivisor  = 10
)

// The suffix of a method name is the version of its messages.
//
//	store request: key | payload     reply: empty
//	fetch request: key               reply: empty if absent, else 0x01 | payload
//	key:           stamp 8 (little-endian) | attempt 16
var (
	storeMethod = transport.Method{Name: "payload.store.1", Bulk: true}
	fetchMethod = transport.Method{Name: "payload.fetch.1", Bulk: true}
)

const keyBytes = 24

// Key identifies the payload of one upload attempt. Stamp is the epoch that its ingress saw.
type Key struct {
	Stamp   uint64
	Attempt [16]byte
}

func (k Key) encode() []byte {
	return append(binary.LittleEndian.AppendUint64(make([]byte, 0, keyBytes), k.Stamp), k.Attempt[:]...)
}

func decodeKey(request []byte) (Key, error) {
	if len(request) < keyBytes {
		return Key{}, fmt.Errorf("payload request has %d bytes, expected at least %d", len(request), keyBytes)
	}
	return Key{Stamp: binary.LittleEndian.Uint64(request), Attempt: [16]byte(request[8:])}, nil
}

func (k Key) toRecordKey() (recordKey segment.Key) {
	copy(recordKey[:], k.encode())
	return recordKey
}

// Options configures a Store.
type Options struct {
	FS         vfs.FS
	Directory  string
	Transport  *transport.Transport
	NodeID     uint64
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// CacheBytes limits the payloads that this node keeps in memory as their
	// ingress. Zero means 1 GiB.
	CacheBytes int64
}

// Store is safe for concurrent use.
type Store struct {
	nodeID                       uint64
	records                      *segment.Store
	cache                        *cache
	storeSelector, fetchSelector *holder.Selector

	// mutex guards collectedBelow, the lowest stamp that is not collected.
	mutex          sync.Mutex
	collectedBelow uint64
}

// Open recovers the payloads in options.Directory and registers the store's transport handlers.
func Open(options Options) (*Store, error) {
	records, err := segment.Open(segment.Options{
		Name: "payload", FS: options.FS, Directory: options.Directory, Logger: options.Logger, Registerer: options.Registerer,
	})
	if err != nil {
		return nil, err
	}
	s := &Store{
		nodeID:        options.NodeID,
		records:       records,
		cache:         newCache(cmp.Or(options.CacheBytes, defaultCacheBytes)),
		storeSelector: holder.NewSelector(options.Transport, options.NodeID, storeMethod),
		fetchSelector: holder.NewSelector(options.Transport, options.NodeID, fetchMethod),
	}
	options.Transport.Handle(storeMethod, s.handleStore)
	options.Transport.Handle(fetchMethod, s.handleFetch)
	return s, nil
}

// Close stops the store. Later requests from peers fail.
func (s *Store) Close() error {
	return s.records.Close()
}

// Replicate returns nil once data survives the loss of any majority-minus-one
// of voters. The store keeps data, which the caller must not modify afterwards.
func (s *Store) Replicate(ctx context.Context, key Key, data []byte, voters []uint64) error {
	majority, err := holder.ComputeMajority(voters)
	if err != nil {
		return err
	}
	ranked, _ := s.storeSelector.RankNodes(voters)
	neededCount := majority
	err = s.storeSelector.Gather(ctx, ranked, neededCount, func([]byte) int {
		neededCount--
		return neededCount
	}, key.encode(), data)
	if err != nil {
		return fmt.Errorf("payload is durable on %d of the required %d nodes: %w", majority-neededCount, majority, err)
	}
	s.cache.addPayload(key, data)
	return nil
}

// Release drops the payloads with a stamp of at most throughStamp from memory only.
func (s *Store) Release(throughStamp uint64) {
	s.cache.dropPayloads(throughStamp)
}

// Collect deletes the payloads with a stamp of at most throughStamp, and refuses
// such payloads from now on. It does no I/O; their bytes leave the disk within
// about segment.CompactionDelay.
func (s *Store) Collect(throughStamp uint64) {
	s.mutex.Lock()
	s.collectedBelow = max(s.collectedBelow, throughStamp+1)
	s.mutex.Unlock()
	s.Release(throughStamp)
	s.records.Collect(throughStamp, nil)
}

func (s *Store) checkStamp(stamp uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stamp < s.collectedBelow {
		return fmt.Errorf("payload stamp %d is already collected", stamp)
	}
	return nil
}

// CheckWritable returns an error while the disk is nearly full or writes fail.
func (s *Store) CheckWritable() error {
	usage, err := s.records.GetDiskState()
	if reserved := min(usage.TotalBytes/reservedDivisor, maxReservedBytes); err == nil && usage.AvailBytes < reserved {
		return fmt.Errorf("disk is nearly full: %d bytes are free, and %d are reserved for the ledger", usage.AvailBytes, reserved)
	}
	return err
}

func (s *Store) handleStore(ctx context.Context, _ uint64, request []byte) ([]byte, error) {
	defer bufferpool.Put(request)
	key, err := decodeKey(request)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(s.CheckWritable(), s.checkStamp(key.Stamp)); err != nil {
		return nil, err
	}
	if err := s.records.Put(ctx, segment.Record{Key: key.toRecordKey(), Stamp: key.Stamp, Body: request[keyBytes:]}); err != nil {
		return nil, err
	}
	if err := s.checkStamp(key.Stamp); err != nil {
		s.records.Collect(key.Stamp, nil) // Collect ran during the write, and missed this record.
		return nil, err
	}
	return nil, nil
}

func (s *Store) handleFetch(_ context.Context, _ uint64, request []byte) ([]byte, error) {
	key, err := decodeKey(request)
	if err != nil {
		return nil, err
	}
	body, err := s.records.Get(key.toRecordKey())
	if errors.Is(err, segment.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return append([]byte{1}, body...), nil
}
