package catalog

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/storage/blob"
)

const (
	// maxReplicationBytes bounds one write, unless a single chunk is larger.
	maxReplicationBytes      = 4 * blob.ChunkBytes
	parallelReplicationCount = 2
)

// Batch collects new blobs until they are replicated. Its methods return a blob's manifest, which the ledger stores as its digest.
type Batch struct {
	// blobs has the bytes for each manifest.
	blobs map[string][]byte
	// chunks keeps those of one blob adjacent, so that they share files on the disks.
	chunks     []blob.Chunk
	placements map[blob.Digest]blob.Placement
	// vectorDigests lets the names and groups that share a slice share the cost of encoding and hashing it.
	vectorDigests map[sliceIdentity][]byte
}

type sliceIdentity struct {
	first  *float32
	length int
}

// Add adds a blob that every node will read.
func (b *Batch) Add(data []byte) []byte {
	manifest := b.addBlob(data)
	b.markCommon(manifest)
	return manifest
}

// AddChunk adds data as one chunk whatever its size, and without caching it.
func (b *Batch) AddChunk(data []byte) []byte {
	chunk := blob.NewChunk(data)
	b.addChunks(chunk)
	return chunk.Digest[:]
}

// AddUncheckedVector is AddVector for values that need not be finite.
func (b *Batch) AddUncheckedVector(values []float32) []byte {
	return b.addBlob(encodeVector(vectorHeader, values))
}

func (b *Batch) addBlob(data []byte) []byte {
	manifest, chunks := blob.Split(data)
	b.addChunks(chunks...)
	b.blobs[string(manifest)] = data
	return manifest
}

func (b *Batch) addChunks(chunks ...blob.Chunk) {
	if b.blobs == nil {
		b.blobs, b.placements = map[string][]byte{}, map[blob.Digest]blob.Placement{}
	}
	for _, chunk := range chunks {
		if _, isAdded := b.placements[chunk.Digest]; !isAdded {
			b.chunks, b.placements[chunk.Digest] = append(b.chunks, chunk), blob.PlacementFragments
		}
	}
}

// AddVector adds the blob of values, which must not change afterwards. It refuses non-finite values.
func (b *Batch) AddVector(values []float32) ([]byte, error) {
	var identity sliceIdentity
	if len(values) > 0 {
		identity = sliceIdentity{&values[0], len(values)}
	}
	if digest, found := b.vectorDigests[identity]; found {
		return digest, nil
	}
	if !tensor.IsFinite(values) {
		return nil, ErrNonFinite
	}
	if b.vectorDigests == nil {
		b.vectorDigests = map[sliceIdentity][]byte{}
	}
	b.vectorDigests[identity] = b.addBlob(encodeVector(vectorHeader, values))
	return b.vectorDigests[identity], nil
}

// IsFull reports whether Replicate would use all its parallel writes for the batch, so that a larger one only takes more memory.
func (b *Batch) IsFull() bool {
	byteCount := 0
	for _, chunk := range b.chunks {
		byteCount += len(chunk.Data)
	}
	return byteCount >= parallelReplicationCount*maxReplicationBytes
}

// markCommon records that every node will read a blob of the batch.
func (b *Batch) markCommon(manifest blob.Manifest) {
	for _, digest := range manifest.AppendDigests(nil) {
		b.placements[digest] = blob.PlacementCopies
	}
}

// splitChunks returns the chunks with that placement apart from skipped, in sets of at most maxBytes each, or of one larger chunk.
func (b *Batch) splitChunks(placement blob.Placement, skipped []blob.Digest, maxBytes int) (parts [][]blob.Chunk) {
	byteCount := 0
	for _, chunk := range b.chunks {
		if b.placements[chunk.Digest] != placement || slices.Contains(skipped, chunk.Digest) {
			continue
		}
		if byteCount += len(chunk.Data); len(parts) == 0 || byteCount > maxBytes {
			parts, byteCount = append(parts, nil), len(chunk.Data)
		}
		parts[len(parts)-1] = append(parts[len(parts)-1], chunk)
	}
	return parts
}

// Replicate makes the blobs of batch survive the loss of any minority of voters.
// stamp is from the ledger (see ledger.View.GetSettledStamp).
func (s *Store) Replicate(ctx context.Context, batch *Batch, stamp uint64, voters []uint64) error {
	unchanged := s.selectUnchangedChunks(ctx, batch, stamp, voters)
	transfers, ctx := errgroup.WithContext(ctx)
	transfers.SetLimit(parallelReplicationCount)
	for _, placement := range []blob.Placement{blob.PlacementCopies, blob.PlacementFragments} {
		for _, part := range batch.splitChunks(placement, unchanged, maxReplicationBytes) {
			transfers.Go(func() error { return reportTransfer(ctx, s.blobs.Write(ctx, stamp, part, voters, placement)) })
		}
	}
	if err := transfers.Wait(); err != nil {
		return fmt.Errorf("replicate blobs with stamp %d: %w", stamp, err)
	}
	for manifest, data := range batch.blobs {
		s.blobs.AddToCache(blob.Manifest(manifest), data)
	}
	return nil
}

// selectUnchangedChunks returns the dispersed chunks of batch that need no write. They are in the catalog that the
// publication of stamp replaces, so no view lets a node collect them. The voters confirm that they are not lost.
func (s *Store) selectUnchangedChunks(ctx context.Context, batch *Batch, stamp uint64, voters []uint64) []blob.Digest {
	var digests []blob.Digest
	for digest, placement := range batch.placements {
		if placement == blob.PlacementFragments {
			digests = append(digests, digest)
		}
	}
	digests = blob.Subtract(digests, s.blobs.SelectAbsent(digests))
	if len(digests) == 0 {
		return nil
	}
	view := s.ledger.GetView()
	if !view.HasTask() || view.GetNextStamp() != stamp || !slices.Equal(view.Control.Voters, voters) {
		return nil
	}
	return s.blobs.SelectWithMargin(ctx, newBlobView(view), blob.Intersect(digests, ListDigests(view)))
}

func newBlobView(view *ledger.View) blob.View {
	return blob.View{Voters: view.Control.Voters, Generation: view.Control.Generation, SettledStamp: view.GetSettledStamp()}
}
