// Package payload keeps the bodies of accepted updates durable until their
// epoch is published. Payloads travel from the ingress node directly to their
// storage nodes, never through the Raft leader.
//
// Each storage node syncs one Reed-Solomon fragment. The number of data shards falls
// as nodes fail, down to one, where every fragment is a whole copy. Fragments
// describe themselves, so a reader needs no record of the encoding or the storage nodes.
package payload

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/acfl/acfl/internal/base/bufferpool"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/storage/erasure"
	"github.com/acfl/acfl/internal/storage/placement"
	"github.com/acfl/acfl/internal/storage/quorum"
	"github.com/acfl/acfl/internal/storage/segment"
)

const defaultCacheBytes = 1 << 30

// The suffix of a method name is the version of its messages.
//
//	store request: fragments   reply: the lowest stamp above every refused fragment, 8 bytes little-endian
//	fetch request: key         reply: the node's fragments of that payload
var (
	storeMethod = transport.Method{Name: "payload.store.2", Bulk: true}
	// No client waits for a fetch, and an epoch starts thousands at once.
	fetchMethod = transport.Method{Name: "payload.fetch.2", Background: true, IsRepeatable: true}
)

// Options configures a Store.
type Options struct {
	FS         vfs.FS
	Directory  string
	Transport  *transport.Transport
	NodeID     uint64
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// WholeCopies makes this node send whole copies to a majority instead of
	// fragments. A payload then survives on any one of its storage nodes, and fewer
	// storage nodes must answer. It is off because it takes three times the bytes on 12
	// nodes; turn it on when latency between sites matters more than bandwidth.
	// See journal/payload-coding.md.
	WholeCopies bool
	// Cache may be nil, and then the store has its own of 1 GiB.
	Cache *Cache
	// GetLeader, if set, returns the consensus leader or 0. Every request waits for
	// the leader, so it is the last choice as a storage node. See journal/leader-load.md.
	GetLeader func() uint64
	// GetReservedBytes is segment.Options.GetReservedBytes.
	GetReservedBytes func(recordCount int) int64
	// RequiresMargin, if set, returns quorum.Request.RequiresMargin for the next write.
	RequiresMargin func() bool
}

// Store is safe for concurrent use.
type Store struct {
	nodeID          uint64
	transport       *transport.Transport
	records         *segment.Store
	cache           *storeCache
	dataShardLimit  int
	isLightlyLoaded func() bool
	requiresMargin  func() bool
	writer          *quorum.Writer
	sender          *sender
	margins         *marginTracker
	fetchSelector   *placement.Selector
	fetching        *semaphore.Weighted
	metrics         metrics
	ctx             context.Context
	cancel          context.CancelFunc
	goroutines      sync.WaitGroup

	// mutex guards fence, which is that of the Collect with the highest stamp.
	mutex sync.Mutex
	fence *fence
}

// Open recovers the payloads in options.Directory and registers the store's transport handlers.
func Open(options Options) (*Store, error) {
	records, err := segment.Open(segment.Options{
		Name: "payload", FS: options.FS, Directory: options.Directory, Logger: options.Logger, Registerer: options.Registerer,
		GetReservedBytes: options.GetReservedBytes, GetBatchDelay: options.Transport.GetBurstDuration,
	})
	if err != nil {
		return nil, err
	}
	s := &Store{
		nodeID:         options.NodeID,
		transport:      options.Transport,
		records:        records,
		fence:          &fence{},
		cache:          &storeCache{shared: cmp.Or(options.Cache, NewCache(defaultCacheBytes))},
		dataShardLimit: erasure.MaxDataShards,
		requiresMargin: options.RequiresMargin,
		sender:         newSender(placement.NewSelector(options.Transport, options.NodeID, storeMethod), options.Transport),
		margins:        newMarginTracker(options.Transport.IsReachable),
		metrics:        newMetrics(options.Registerer),
		fetching:       semaphore.NewWeighted(maxConcurrentFetches),
		fetchSelector:  placement.NewSelector(options.Transport, options.NodeID, fetchMethod),
	}
	for _, key := range records.ListKeys() {
		s.cache.recordAbsence(decodeKey([keyBytes]byte(key[:])).Stamp)
	}
	s.isLightlyLoaded = func() bool { return s.transport.GetFlushInterval() == 0 && !s.transport.IsHeavilyLoaded() }
	s.sender.selector.GetBusyNode = options.GetLeader
	if options.WholeCopies {
		s.dataShardLimit = 1
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.writer = quorum.NewWriter(s.ctx.Done(), s.sender.selector, s.sender.getHedgeDelay)
	s.goroutines.Go(func() { s.sender.runFlushes(s.ctx) })
	s.goroutines.Go(func() { s.runRepairs(s.ctx) })
	options.Transport.Handle(storeMethod, s.handleStore)
	options.Transport.Handle(fetchMethod, s.handleFetch)
	options.Transport.Handle(fetchReadableMethod, s.handleFetchReadable)
	options.Transport.Handle(inventoryMethod, s.handleInventory)
	return s, nil
}

// Close stops the store. Later requests from peers fail.
func (s *Store) Close() error {
	s.cancel()
	s.goroutines.Wait()
	s.cache.dropPayloads(func(Key) bool { return true })
	return s.records.Close()
}

// Delete deletes the payloads of keys, whose epoch is published, ahead of Collect. It does no I/O.
func (s *Store) Delete(keys []Key) {
	isDeleted, lastStamp := make(map[Key]bool, len(keys)), uint64(0)
	for _, key := range keys {
		isDeleted[key], lastStamp = true, max(lastStamp, key.Stamp)
	}
	s.dropPayloads(func(key Key) bool { return isDeleted[key] })
	s.records.CollectFunc(lastStamp, func(key segment.Key) bool { return isDeleted[decodeKey([keyBytes]byte(key[:]))] })
}

// Collect deletes the payloads with a stamp of at most throughStamp, and refuses such payloads from now on, except those of liveKeys.
// It does no I/O; their bytes leave the disk within about segment.CompactionDelay.
func (s *Store) Collect(throughStamp uint64, liveKeys ...Key) {
	next := &fence{firstStamp: throughStamp + 1, isLive: make(map[Key]bool, len(liveKeys))}
	for _, key := range liveKeys {
		next.isLive[key] = true
	}
	s.mutex.Lock()
	if next.firstStamp >= s.fence.firstStamp {
		s.fence = next
	}
	s.mutex.Unlock()
	s.collectPayloads(next)
}

func (s *Store) collectPayloads(f *fence) {
	s.dropPayloads(f.isCollected)
	s.records.CollectFunc(f.firstStamp-1, func(key segment.Key) bool { return f.isCollected(decodeKey([keyBytes]byte(key[:]))) })
}

// dropPayloads removes the payloads that isDropped selects from memory.
func (s *Store) dropPayloads(isDropped func(Key) bool) {
	s.margins.dropPayloads(isDropped)
	s.cache.dropPayloads(isDropped)
}

// A fence holds the arguments of a Collect. It is immutable.
type fence struct {
	// firstStamp is the lowest stamp of which no payload is collected.
	firstStamp uint64
	isLive     map[Key]bool
}

func (f *fence) isCollected(key Key) bool { return key.Stamp < f.firstStamp && !f.isLive[key] }

func (s *Store) getFence() *fence {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.fence
}

// GetNodeID returns Options.NodeID.
func (s *Store) GetNodeID() uint64 { return s.nodeID }

// CheckWritable returns an error while the disk is nearly full or writes fail.
func (s *Store) CheckWritable() error { return s.records.CheckWritable() }

// CheckSmallestPut returns an error while this node can store no fragment, whatever its size.
func (s *Store) CheckSmallestPut() error { return s.records.CheckSmallestPut() }

// GetSpace returns the recent use of the disk.
func (s *Store) GetSpace() segment.Space { return s.records.GetSpace() }

// MeasureAvailableBytes brings GetSpace up to date with the file system.
func (s *Store) MeasureAvailableBytes() { s.records.MeasureAvailableBytes() }

// GetSyncDuration returns the recent mean time that this node takes to sync fragments.
func (s *Store) GetSyncDuration() time.Duration { return s.records.GetSyncDuration() }

// handleStore syncs the fragments whose stamp is at least the one that it replies with.
func (s *Store) handleStore(ctx context.Context, _ uint64, request []byte) ([]byte, error) {
	defer bufferpool.Put(request)
	fragments, err := erasure.ParseFragments(request)
	if err := cmp.Or(err, s.CheckSmallestPut()); err != nil {
		return nil, err
	}
	before, keys := s.getFence(), make([]Key, len(fragments))
	records := make([]segment.Record, 0, len(fragments))
	for index, f := range fragments {
		key := decodeKey([keyBytes]byte(f.ID[len(f.ID)-keyBytes:]))
		if keys[index] = key; !before.isCollected(key) {
			records = append(records, segment.Record{Key: key.encodeRecordKey(f.DataShardCount), Stamp: key.Stamp, Body: f.Encoded})
		}
	}
	if err := s.records.Put(ctx, records...); err != nil {
		return nil, err
	}
	after, firstStamp := s.getFence(), uint64(0)
	for _, key := range keys {
		if before.isCollected(key) || after.isCollected(key) {
			firstStamp = max(firstStamp, key.Stamp+1)
		}
	}
	if firstStamp > 0 && after != before {
		s.collectPayloads(after) // Collect ran during the write, and may have missed these records.
	}
	return binary.LittleEndian.AppendUint64(nil, firstStamp), nil
}

func (s *Store) handleFetch(ctx context.Context, from uint64, request []byte) ([]byte, error) {
	reply, err := s.handleFetchReadable(ctx, from, request)
	if reply != nil {
		return reply, nil
	}
	return nil, err
}

// handleFetchReadable returns the whole payload, or else the readable fragments and the last read error other than segment.ErrNotFound.
func (s *Store) handleFetchReadable(_ context.Context, _ uint64, request []byte) (reply []byte, err error) {
	if len(request) != keyBytes {
		return nil, fmt.Errorf("payload fetch request has %d bytes, expected %d", len(request), keyBytes)
	}
	key := decodeKey([keyBytes]byte(request))
	for dataShardCount := 1; dataShardCount <= erasure.MaxDataShards; dataShardCount++ {
		body, readError := s.records.Get(key.encodeRecordKey(dataShardCount))
		switch {
		case errors.Is(readError, segment.ErrNotFound):
		case readError != nil:
			err = readError
		case dataShardCount == 1:
			return body, nil
		case reply == nil:
			reply = body
		default:
			reply = append(reply, body...)
		}
	}
	return reply, err
}
