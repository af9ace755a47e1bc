package catalog

import (
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/storage/blob"
)

// Batch collects new blobs until they are replicated.
type Batch struct {
	blobs      map[blob.Digest][]byte
	placements map[blob.Digest]blob.Placement
	// derivations is the argument of blob.Store.WriteDerived.
	derivations map[blob.Digest][]byte
	// vectorDigests lets the names and groups that share a slice share the cost of encoding and hashing it.
	vectorDigests map[sliceIdentity][]byte
}

type sliceIdentity struct {
	first  *float32
	length int
}

// Add adds a blob that every node will read, and returns its digest.
func (b *Batch) Add(data []byte) []byte { return b.addPlacedBlob(data, blob.PlacementCopies) }

// AddArchived adds a blob of which every node stores only a fragment, and returns its digest.
func (b *Batch) AddArchived(data []byte) []byte {
	return b.addPlacedBlob(data, blob.PlacementFragments)
}

// AddArchivedVector is AddArchived for values, which need not be finite.
func (b *Batch) AddArchivedVector(values []float32) []byte {
	return b.AddArchived(encodeVector(vectorHeader, values))
}

func (b *Batch) addBlob(data []byte) []byte { return b.addPlacedBlob(data, blob.PlacementLocalCopy) }

func (b *Batch) addPlacedBlob(data []byte, placement blob.Placement) []byte {
	digest := blob.ComputeDigest(data)
	if b.blobs == nil {
		b.blobs, b.placements = map[blob.Digest][]byte{}, map[blob.Digest]blob.Placement{}
	}
	b.blobs[digest], b.placements[digest] = data, max(placement, b.placements[digest])
	return digest[:]
}

// AddVector adds the blob of values, which must not change afterwards, and returns its digest. It refuses non-finite values.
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

// markCommon records that every node will read the blob with that digest.
func (b *Batch) markCommon(digest []byte) { b.placements[blob.Digest(digest)] = blob.PlacementCopies }

// split returns the blobs with that placement, in sets of at most maxBytes each, or of one larger blob.
func (b *Batch) split(placement blob.Placement, maxBytes int) (parts []map[blob.Digest][]byte) {
	byteCount := 0
	for digest, data := range b.blobs {
		if b.placements[digest] != placement {
			continue
		}
		if byteCount += len(data); len(parts) == 0 || byteCount > maxBytes {
			parts, byteCount = append(parts, map[blob.Digest][]byte{}), len(data)
		}
		parts[len(parts)-1][digest] = data
	}
	return parts
}
