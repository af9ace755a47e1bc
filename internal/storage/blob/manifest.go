package blob

import (
	"crypto/sha256"
	"encoding/hex"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// ChunkBytes is the size of each chunk of a blob but the last.
const ChunkBytes = 4 << 20

// Digest is the SHA-256 hash of a chunk.
type Digest [32]byte

// ComputeDigest returns the digest of data.
func ComputeDigest(data []byte) Digest {
	return sha256.Sum256(data)
}

// String returns the digest in hexadecimal.
func (d Digest) String() string {
	return hex.EncodeToString(d[:])
}

// A Chunk is the unit that is coded, stored, repaired and backed up. The only chunk of a blob may exceed ChunkBytes.
type Chunk struct {
	Digest Digest
	Data   []byte
}

// NewChunk does not copy data.
func NewChunk(data []byte) Chunk { return Chunk{ComputeDigest(data), data} }

// A Manifest names a blob: it is the digests of its chunks, concatenated. The ledger stores it, so a node
// knows the live chunks without reading any. It takes 1/131,072 of the bytes of a large blob.
type Manifest []byte

// Split returns the manifest of the blob data, and its chunks, which refer to data.
func Split(data []byte) (manifest Manifest, chunks []Chunk) {
	chunks = make([]Chunk, max(1, (len(data)+ChunkBytes-1)/ChunkBytes))
	var hashing errgroup.Group
	hashing.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	for index := range chunks {
		hashing.Go(func() error {
			chunks[index] = NewChunk(data[index*ChunkBytes : min((index+1)*ChunkBytes, len(data))])
			return nil
		})
	}
	_ = hashing.Wait()
	for _, chunk := range chunks {
		manifest = append(manifest, chunk.Digest[:]...)
	}
	return slices.Clip(manifest), chunks
}

// AppendDigests appends the digests of the chunks. It ignores a partial digest at the end of m.
func (m Manifest) AppendDigests(digests []Digest) []Digest {
	for ; len(m) >= len(Digest{}); m = m[len(Digest{}):] {
		digests = append(digests, Digest(m))
	}
	return digests
}

// ComputeIdentity returns a digest that depends on every byte of the blob.
func (m Manifest) ComputeIdentity() Digest {
	if len(m) == len(Digest{}) {
		return Digest(m)
	}
	return ComputeDigest(m)
}

// Intersect returns those of digests that are in others.
func Intersect(digests, others []Digest) []Digest { return filterDigests(digests, others, true) }

// Subtract returns those of digests that are not in others.
func Subtract(digests, others []Digest) []Digest { return filterDigests(digests, others, false) }

func filterDigests(digests, others []Digest, keepsOthers bool) []Digest {
	isOther := make(map[Digest]bool, len(others))
	for _, d := range others {
		isOther[d] = true
	}
	return slices.DeleteFunc(slices.Clone(digests), func(d Digest) bool { return isOther[d] != keepsOthers })
}
