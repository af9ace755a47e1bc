package blob

import (
	"context"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/acfl/acfl/internal/base/bufferpool"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/storage/erasure"
	"github.com/acfl/acfl/internal/storage/segment"
)

// The suffix of a method name is the version of its messages.
//
//	store request: stamp, 8 bytes little-endian, and fragments   reply: empty
//	fetch request: digest                                        reply: the node's fragments of that blob
var (
	storeFragmentsMethod = transport.Method{Name: "blob.store_fragments.1", Background: true}
	fetchFragmentsMethod = transport.Method{Name: "blob.fetch_fragments.1", Bulk: true}
)

const stampBytes = 8

// digestPrefix is common to the record keys of a blob and of all its fragments.
type digestPrefix [29]byte

// computeRecordKey differs for each shard of each code, so that writing a blob again replaces none that was counted.
// The ID of a blob's fragment is its digest.
func computeRecordKey(f erasure.Fragment) segment.Key {
	key := segment.Key(f.ID)
	suffix := key[len(digestPrefix{}):]
	subtle.XORBytes(suffix, suffix, []byte{byte(f.DataShardCount), byte(f.ShardCount), byte(f.ShardIndex)})
	return key
}

// parseRecordKey is the inverse of computeRecordKey for a fragment of d.
func parseRecordKey(d Digest, key segment.Key) (dataShardCount, shardIndex int) {
	const offset = len(digestPrefix{})
	return int(key[offset] ^ d[offset]), int(key[offset+2] ^ d[offset+2])
}

func (t *transfer) encodeFragments(stamp uint64, blobs map[Digest][]byte) error {
	shardsByEncoding := map[erasure.Encoding][][]byte{}
	for digest, data := range blobs {
		shards, scratch, err := t.round.EncodeShards(data)
		if err != nil {
			return err
		}
		shardsByEncoding[erasure.Encoding{Code: t.round.Code, ID: erasure.ID(digest), DataBytes: len(data)}] = shards
		t.scratch, t.heldBytes = append(t.scratch, scratch), t.heldBytes+len(scratch)
	}
	t.sendToPeer = func(ctx context.Context, voter uint64) error {
		parts, shardIndex := [][]byte{binary.LittleEndian.AppendUint64(nil, stamp)}, t.round.GetShardIndex(voter)
		for encoding, shards := range shardsByEncoding {
			parts = append(parts, encoding.AppendHeader(nil, shardIndex), shards[shardIndex])
		}
		_, err := t.store.storageNodes.Call(ctx, voter, parts...)
		return err
	}
	return nil
}

func (s *Store) handleStoreFragments(ctx context.Context, _ uint64, request []byte) ([]byte, error) {
	defer bufferpool.Put(request)
	if len(request) < stampBytes {
		return nil, fmt.Errorf("blob fragment request has %d bytes, expected at least %d", len(request), stampBytes)
	}
	fragments, err := erasure.ParseFragments(request[stampBytes:])
	if err != nil {
		return nil, err
	}
	records := make([]segment.Record, len(fragments))
	for index, f := range fragments {
		records[index] = segment.Record{Key: computeRecordKey(f), Stamp: binary.LittleEndian.Uint64(request), Body: f.Encoded}
	}
	return nil, s.records.Put(ctx, records...)
}

func (s *Store) handleFetchFragments(d Digest) ([]byte, error) {
	// The segment store logs a failure, and the other fragments are still useful.
	fragments, _ := s.readFragments(d)
	return fragments, nil
}

// readFragments returns this node's readable fragments of d, and the last read error other than segment.ErrNotFound.
func (s *Store) readFragments(d Digest) (fragments []byte, err error) {
	for _, key := range s.records.ListKeys() {
		if digestPrefix(key[:]) == digestPrefix(d[:]) && Digest(key) != d {
			body, readError := s.records.Get(key)
			if readError != nil && !errors.Is(readError, segment.ErrNotFound) {
				err = readError
			}
			fragments = append(fragments, body...)
		}
	}
	return fragments, err
}

func newAssembler(d Digest) *erasure.Assembler {
	return &erasure.Assembler{IsExpected: func(_ erasure.ID, data []byte) bool { return ComputeDigest(data) == d }}
}

// rebuildBlob decodes d from the fragments of nodes.
func (s *Store) rebuildBlob(ctx context.Context, d Digest, nodes []uint64) ([]byte, error) {
	assembler := newAssembler(d)
	err := s.fragmentSources.Gather(ctx, s.fragmentSources.RankNodes(nodes).Nodes, assembler.AddFragments, d[:])
	return assembler.Data, err
}

// SelectAbsent returns those of digests of which this node stores neither a readable copy nor a readable fragment.
func (s *Store) SelectAbsent(digests []Digest) []Digest {
	isStored := map[digestPrefix]bool{}
	for _, key := range s.listReadableKeys() {
		isStored[digestPrefix(key[:])] = true
	}
	return slices.DeleteFunc(slices.Clone(digests), func(d Digest) bool { return isStored[digestPrefix(d[:])] })
}
