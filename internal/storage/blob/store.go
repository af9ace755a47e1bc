// Package blob stores the immutable, content-addressed vectors that the ledger
// refers to by digest. Every voter is meant to hold every live blob, or a fragment of it.
package blob

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/acfl/acfl/internal/base/bytecache"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/storage/placement"
	"github.com/acfl/acfl/internal/storage/quorum"
	"github.com/acfl/acfl/internal/storage/segment"
)

const (
	// maxCacheBytes limits the blobs kept in memory.
	maxCacheBytes = 256 << 20
	// segmentBytes gives a large blob a file of its own, which is removed without compaction once the blob is collected.
	segmentBytes = 1 << 20
	// maxGarbageFraction bounds disk use at 4/3 of the live bytes, plus recent writes.
	maxGarbageFraction = 0.25
	// loadTimeout bounds a load that is shared by callers with different contexts.
	loadTimeout = 30 * time.Second
	// rebuildDelay bounds the wait for the only copy of a dispersed blob, whose node may have a stalled disk.
	rebuildDelay = 500 * time.Millisecond
)

// The suffix of a method name is the version of its messages. A fetch request
// is a digest, and its reply is the blob, or empty if the node does not have it.
var fetchMethod = transport.Method{Name: "blob.fetch.1", Bulk: true}

// ErrNotFound is wrapped by the error of Get and Ensure when no node that answered has a blob.
var ErrNotFound = errors.New("blob not found")

// Digest is the SHA-256 hash of a blob.
type Digest [32]byte

// ComputeDigest returns the digest of data.
func ComputeDigest(data []byte) Digest {
	return sha256.Sum256(data)
}

// String returns the digest in hexadecimal.
func (d Digest) String() string {
	return hex.EncodeToString(d[:])
}

// Options configures a Store.
type Options struct {
	FS         vfs.FS
	Directory  string
	Transport  *transport.Transport
	NodeID     uint64
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// GetReservedBytes is segment.Options.GetReservedBytes.
	GetReservedBytes func(recordCount int) int64
	// CheckRepairSpace, if set, keeps Ensure from storing a blob while it returns an error.
	CheckRepairSpace func() error
	// IsServing, if set, returns false while this node may lack blobs that a write has counted on it.
	IsServing func() bool
}

// Store is safe for concurrent use.
type Store struct {
	transport                                  *transport.Transport
	nodeID                                     uint64
	records                                    *segment.Store
	cache                                      *bytecache.Cache[Digest]
	copySources, fragmentSources, storageNodes *placement.Selector
	writer                                     *quorum.Writer
	loads                                      singleflight.Group
	// backgroundBytes accounts for the blobs still being sent after Replicate returned.
	backgroundBytes  *semaphore.Weighted
	repairLimiter    *rate.Limiter
	checkRepairSpace func() error
	isServing        func() bool
	ctx              context.Context
	cancel           context.CancelFunc
}

// Open recovers the blobs in options.Directory and registers the store's transport handlers.
func Open(options Options) (*Store, error) {
	records, err := segment.Open(segment.Options{
		Name: "blob", FS: options.FS, Directory: options.Directory, SegmentBytes: segmentBytes, MaxGarbageFraction: maxGarbageFraction,
		GetReservedBytes: options.GetReservedBytes, Logger: options.Logger, Registerer: options.Registerer,
	})
	if err != nil {
		return nil, err
	}
	s := &Store{
		transport:        options.Transport,
		nodeID:           options.NodeID,
		records:          records,
		cache:            bytecache.New[Digest](maxCacheBytes),
		copySources:      placement.NewSelector(options.Transport, options.NodeID, fetchMethod),
		fragmentSources:  placement.NewSelector(options.Transport, options.NodeID, fetchFragmentsMethod),
		storageNodes:     placement.NewSelector(options.Transport, options.NodeID, storeFragmentsMethod),
		repairLimiter:    rate.NewLimiter(repairBytesPerSecond, repairBytesPerSecond),
		checkRepairSpace: options.CheckRepairSpace,
		isServing:        options.IsServing,
		backgroundBytes:  semaphore.NewWeighted(maxBackgroundBytes),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.writer = quorum.NewWriter(s.ctx.Done(), s.storageNodes, func() time.Duration { return hedgeDelay })
	options.Transport.Handle(storeMethod, s.newStoreHandler(copyItem))
	options.Transport.Handle(fetchMethod, adaptFetchHandler(s.handleFetch))
	options.Transport.Handle(storeFragmentsMethod, s.handleStoreFragments)
	options.Transport.Handle(fetchFragmentsMethod, adaptFetchHandler(s.handleFetchFragments))
	options.Transport.Handle(fetchReadableMethod, adaptFetchHandler(s.handleFetchReadable))
	options.Transport.Handle(inventoryMethod, s.handleInventory)
	return s, nil
}

// Close stops the store and cancels its calls to peers.
func (s *Store) Close() error {
	s.cancel()
	return s.records.Close()
}

// CheckWritable returns an error while the disk is nearly full or writes fail.
func (s *Store) CheckWritable() error { return s.records.CheckWritable() }

// GetSpace is segment.Store.GetSpace.
func (s *Store) GetSpace() segment.Space { return s.records.GetSpace() }

// Get returns the verified blob d from memory, the local disk or voters. The
// caller must not modify it. Concurrent calls for one digest share one load.
func (s *Store) Get(ctx context.Context, d Digest, voters []uint64) ([]byte, error) {
	if data, exists := s.cache.Get(d); exists {
		return data, nil
	}
	outcome := s.loads.DoChan(string(d[:]), func() (any, error) {
		data, err := s.records.Get(segment.Key(d))
		if err != nil {
			if data, err = s.fetchBlob(d, voters); err != nil {
				return nil, err
			}
		}
		s.cache.Add(d, data)
		return data, nil
	})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case result := <-outcome:
		data, _ := result.Val.([]byte)
		return data, result.Err
	}
}

func (s *Store) listPeers(voters []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(voters), func(node uint64) bool { return node == s.nodeID })
}

// fetchBlob looks for a copy of d, and also for its fragments once that has failed or taken rebuildDelay.
func (s *Store) fetchBlob(d Digest, voters []uint64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(s.ctx, loadTimeout)
	defer cancel()
	peers := s.listPeers(voters)
	delay, endDelay := context.WithTimeout(ctx, rebuildDelay)
	var rebuilding sync.WaitGroup
	var rebuilt []byte
	var rebuildError error
	rebuilding.Go(func() {
		<-delay.Done()
		if rebuilt, rebuildError = s.rebuildBlob(ctx, d, append(slices.Clip(peers), s.nodeID)); rebuildError == nil {
			cancel()
		}
	})
	data, err := s.fetchCopy(ctx, d, peers)
	if err == nil {
		cancel()
	}
	endDelay()
	switch rebuilding.Wait(); {
	case err == nil:
		return data, nil
	case rebuildError == nil:
		return rebuilt, nil
	default:
		return nil, fmt.Errorf("%w: copies: %w; fragments: %w", notFoundError{d}, err, rebuildError)
	}
}

func (s *Store) fetchCopy(ctx context.Context, d Digest, peers []uint64) (data []byte, err error) {
	err = s.copySources.Gather(ctx, s.copySources.RankNodes(peers).Nodes, func(reply []byte) int {
		if ComputeDigest(reply) != d {
			return 1
		}
		data = reply
		return 0
	}, d[:])
	return data, err
}

func adaptFetchHandler(fetch func(Digest) ([]byte, error)) transport.Handler {
	return func(_ context.Context, _ uint64, request []byte) ([]byte, error) {
		if len(request) != len(Digest{}) {
			return nil, fmt.Errorf("blob fetch request has %d bytes, expected %d", len(request), len(Digest{}))
		}
		return fetch(Digest(request))
	}
}

// GetLocal is Get for a blob of which this node has a copy.
func (s *Store) GetLocal(d Digest) ([]byte, error) {
	if data, exists := s.cache.Get(d); exists {
		return data, nil
	}
	return s.records.Get(segment.Key(d))
}

func (s *Store) handleFetch(d Digest) ([]byte, error) {
	data, err := s.GetLocal(d)
	if errors.Is(err, segment.ErrNotFound) {
		return nil, nil
	}
	return data, err
}

// Collect deletes, with their fragments, the blobs that are not in live and whose stamp is at most throughStamp. It does no I/O.
func (s *Store) Collect(throughStamp uint64, live []Digest) {
	isLive := map[digestPrefix]bool{}
	for _, d := range live {
		isLive[digestPrefix(d[:])] = true
	}
	s.records.CollectFunc(throughStamp, func(key segment.Key) bool { return !isLive[digestPrefix(key[:])] })
	s.cache.DeleteFunc(func(d Digest) bool { return !isLive[digestPrefix(d[:])] && !s.records.Retain(segment.Key(d), 0) })
}

// Scrub reads every stored blob. Ensure later repairs those that are corrupt or unreadable.
func (s *Store) Scrub(ctx context.Context) error {
	for _, key := range s.records.ListKeys() {
		if err := ctx.Err(); err != nil {
			return err
		}
		// The segment store logs and records any other failure.
		if _, err := s.records.Get(key); errors.Is(err, segment.ErrClosed) {
			return err
		}
	}
	return nil
}
