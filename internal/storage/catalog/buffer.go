package catalog

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// The parts of a group's buffer describe the same updates, so they are consecutive ranges of one vector blob.
// The blob has no other values: a part that the engine deletes, as in an erasure, also leaves the disks.

// vectorRange selects length values from offset on, of a blob that has totalLength.
type vectorRange struct{ offset, length, totalLength uint64 }

// decodeVectors adds the named vectors of record to vectors.
func (s *Store) decodeVectors(record *ledgerpb.Seed, vectors map[string]engine.Vector) {
	var totalLength uint64
	for _, vector := range record.Vectors {
		totalLength += vector.Length
	}
	for _, vector := range record.Vectors {
		stored := blobVector{store: s, digest: vector.Digest}
		if vector.Length > 0 {
			stored.part = vectorRange{vector.Offset, vector.Length, totalLength}
		}
		vectors[vector.Name] = stored
	}
}

// addBuffer returns the records of the parts of the buffer among vectors, and adds their blob unless it is stored.
func (b *Batch) addBuffer(ctx context.Context, vectors map[string]engine.Vector) ([]*ledgerpb.NamedVector, error) {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(vectors)), func(name string) bool { return !engine.IsBufferPart(name) })
	if records, isStored := describeStoredBuffer(names, vectors); isStored {
		return records, nil
	}
	var records []*ledgerpb.NamedVector
	var offset uint64
	chunks := [][]byte{vectorHeader}
	for _, name := range names {
		values, isComputed := vectors[name].(engine.Values)
		if !isComputed {
			var err error
			if values, err = vectors[name].ReadValues(ctx); err != nil {
				return nil, fmt.Errorf("%s: %w", name, err)
			}
		}
		if !tensor.IsFinite(values) {
			return nil, fmt.Errorf("%s: %w", name, ErrNonFinite)
		}
		if len(values) > 0 {
			records = append(records, &ledgerpb.NamedVector{Name: name, Offset: offset, Length: uint64(len(values))})
			chunks, offset = append(chunks, tensor.AliasFloats(values)), offset+uint64(len(values))
		}
	}
	digest := b.addBlob(bytes.Join(chunks, nil))
	for _, record := range records {
		record.Digest = digest
	}
	return records, nil
}

// describeStoredBuffer reports whether the vectors names are exactly the parts of one stored blob, or none.
func describeStoredBuffer(names []string, vectors map[string]engine.Vector) (records []*ledgerpb.NamedVector, isStored bool) {
	var length, totalLength uint64
	for _, name := range names {
		stored, isStored := vectors[name].(blobVector)
		if !isStored || len(records) > 0 && !bytes.Equal(stored.digest, records[0].Digest) {
			return nil, false
		}
		records = append(records, &ledgerpb.NamedVector{
			Name: name, Digest: stored.digest, Offset: stored.part.offset, Length: stored.part.length,
		})
		length, totalLength = length+stored.part.length, stored.part.totalLength
	}
	return records, length == totalLength
}
