package blob

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/internal/base/bufferpool"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/storage/erasure"
	"github.com/acfl/acfl/internal/storage/segment"
)

const (
	// chunkReadTimeout bounds the read of one chunk, which callers with different contexts can share.
	chunkReadTimeout = 30 * time.Second
	// concurrentChunkCount chunks overlap their transfers with each other's decoding and hashing.
	concurrentChunkCount = 4
	// streamTimeout outlasts a network fault or the restart of a peer.
	streamTimeout    = time.Minute
	streamRetryDelay = time.Second
)

// The suffix of a method name is the version of its messages. These requests are a digest, and their reply is the node's copy
// of the chunk, or else its fragments. A corrupt record counts as absent. Only a probe fails for any other
// read error, which may be transient.
var (
	fetchMethod = transport.Method{Name: "blob.fetch.2", Bulk: true, IsRepeatable: true}
	probeMethod = transport.Method{Name: "blob.probe.1", Bulk: true}
)

// ErrNotFound is wrapped by the error of a read when the nodes that answered cannot supply a chunk.
var ErrNotFound = errors.New("blob not found")

// notFoundError is ErrNotFound for one chunk.
type notFoundError struct{ digest Digest }

func (e notFoundError) Error() string { return fmt.Sprintf("%v: %s", ErrNotFound, e.digest) }
func (e notFoundError) Unwrap() error { return ErrNotFound }

// Get returns a verified blob from memory or from the disks of voters. The caller must not modify it.
// Concurrent calls for one manifest share one load.
func (s *Store) Get(ctx context.Context, manifest Manifest, voters []uint64) ([]byte, error) {
	key := cacheKey{s, string(manifest)}
	if data, isCached := s.cache.Get(key); isCached {
		return data, nil
	}
	outcome := s.loads.DoChan(key.manifest, func() (any, error) {
		data, err := s.ReadUncached(manifest, voters)
		if err == nil {
			s.cache.Add(key, data)
		}
		return data, err
	})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case result := <-outcome:
		return result.Val.([]byte), result.Err
	}
}

// AddToCache spares the writer of a blob its next fetch. The caller must not modify data afterwards.
func (s *Store) AddToCache(manifest Manifest, data []byte) {
	s.cache.Add(cacheKey{s, string(manifest)}, data)
}

// ReadUncached is Get for a caller that has its own cache. It reads the last chunk first, which determines the size.
func (s *Store) ReadUncached(manifest Manifest, voters []uint64) ([]byte, error) {
	digests := manifest.AppendDigests(nil)
	if len(digests) == 0 {
		return nil, errors.New("the manifest names no chunk")
	}
	lastIndex := len(digests) - 1
	last, err := s.readChunk(s.ctx, digests[lastIndex], voters)
	if err != nil || lastIndex == 0 {
		return last, err
	}
	data := make([]byte, lastIndex*ChunkBytes+len(last))
	copy(data[lastIndex*ChunkBytes:], last)
	reads, ctx := errgroup.WithContext(s.ctx)
	reads.SetLimit(concurrentChunkCount)
	for index, d := range digests[:lastIndex] {
		reads.Go(func() error {
			chunk, err := s.readChunk(ctx, d, voters)
			if err == nil && len(chunk) != ChunkBytes {
				err = fmt.Errorf("chunk %d of %d has %d bytes, expected %d", index, len(digests), len(chunk), ChunkBytes)
			}
			copy(data[index*ChunkBytes:][:ChunkBytes], chunk)
			bufferpool.Put(chunk)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	return data, nil
}

// readChunk returns the chunk d in memory of its own.
func (s *Store) readChunk(ctx context.Context, d Digest, voters []uint64) ([]byte, error) {
	if data, err := s.records.Get(segment.Key(d)); err == nil {
		return data, nil
	}
	ctx, cancel := context.WithTimeout(ctx, chunkReadTimeout)
	defer cancel()
	decoder := newChunkDecoder(d)
	// A node that is no longer a voter can still hold a shard.
	nodes := append(s.listPeers(voters), s.nodeID)
	if err := s.sources.GatherReplies(ctx, s.sources.RankNodes(nodes).Nodes, decoder.addReply, d[:]); err != nil {
		return nil, fmt.Errorf("%w: %w", notFoundError{d}, err)
	}
	return decoder.Data, nil
}

// StreamChunk is for a caller that reads many chunks once, such as a backup. It leaves the cache to the blobs
// that requests need, is paced like a repair, and repeats a failed read.
func (s *Store) StreamChunk(ctx context.Context, d Digest, getVoters func() []uint64) ([]byte, error) {
	for deadline := time.Now().Add(streamTimeout); ; {
		voters := getVoters()
		data, err := s.readChunk(ctx, d, voters)
		if err == nil || time.Now().After(deadline) || !syncutil.Sleep(ctx, streamRetryDelay) {
			s.pacer.waitForTransfer(ctx, computeTransferDuration(len(data), len(voters)))
			return data, err
		}
	}
}

// A chunkDecoder collects the replies of fetchMethod.
type chunkDecoder struct {
	erasure.Assembler
	digest Digest
}

func newChunkDecoder(d Digest) *chunkDecoder {
	isExpected := func(_ erasure.ID, data []byte) bool { return ComputeDigest(data) == d }
	return &chunkDecoder{erasure.Assembler{IsExpected: isExpected}, d}
}

// addReply is erasure.Assembler.AddFragments, and also accepts a copy.
func (c *chunkDecoder) addReply(reply []byte) (neededCount int) {
	// No chunk contains its own digest, so a copy never looks like its fragments.
	if fragments, _ := erasure.ParseFragments(reply); len(fragments) == 0 || Digest(fragments[0].ID) != c.digest {
		if ComputeDigest(reply) == c.digest {
			c.Data = reply
			return 0
		}
		reply = nil
	}
	return c.AddFragments(reply)
}

func (s *Store) handleFetch(ctx context.Context, from uint64, request []byte) ([]byte, error) {
	reply, err := s.handleProbe(ctx, from, request)
	if reply != nil {
		return reply, nil // The segment store logs a failure, and the other fragments are still useful.
	}
	return nil, err
}

func (s *Store) handleProbe(_ context.Context, _ uint64, request []byte) (reply []byte, readError error) {
	if len(request) != len(Digest{}) {
		return nil, fmt.Errorf("blob fetch request has %d bytes, expected %d", len(request), len(Digest{}))
	}
	for _, key := range s.records.listChunkKeys(Digest(request)) {
		switch body, err := s.records.Get(key); {
		case errors.Is(err, segment.ErrNotFound):
		case err != nil:
			readError = err
		case key == segment.Key(request):
			return body, nil
		case reply == nil:
			reply = body
		default:
			reply = append(reply, body...)
		}
	}
	return reply, readError
}
