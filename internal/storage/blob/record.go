package blob

import (
	"context"
	"crypto/subtle"
	"slices"
	"sync"

	"github.com/acfl/acfl/internal/storage/erasure"
	"github.com/acfl/acfl/internal/storage/segment"
)

// A record is one shard of one code of a chunk. With one data shard it is the chunk itself, whose key is the digest.
// Otherwise it is an erasure.Fragment, whose ID is the digest.

// digestPrefix is common to the keys of all records of a chunk.
type digestPrefix [29]byte

// computeFragmentKey differs for each shard of each code, so that writing a chunk again replaces none that was counted.
func computeFragmentKey(encoding erasure.Encoding, shardIndex int) segment.Key {
	key := segment.Key(encoding.ID)
	suffix := key[len(digestPrefix{}):]
	subtle.XORBytes(suffix, suffix, []byte{byte(encoding.DataShardCount), byte(encoding.ShardCount), byte(shardIndex)})
	return key
}

// parseRecordKey returns the code and the shard of a record of the chunk d.
func parseRecordKey(d Digest, key segment.Key) (dataShardCount, shardIndex int) {
	const offset = len(digestPrefix{})
	return max(1, int(key[offset]^d[offset])), int(key[offset+2] ^ d[offset+2])
}

// assignShardIndexes gives each voter a distinct shard of every code. The index follows from the node's ID,
// so a change of the voters moves no other node's shard, unless their IDs are congruent.
func assignShardIndexes(voters []uint64) map[uint64]int {
	indexes := map[uint64]int{}
	var isTaken [erasure.MaxShards]bool
	for _, voter := range slices.Sorted(slices.Values(voters)) {
		index := int((voter - 1) % erasure.MaxShards)
		for isTaken[index] {
			index = (index + 1) % erasure.MaxShards
		}
		indexes[voter], isTaken[index] = index, true
	}
	return indexes
}

// localRecords finds this node's records by their chunk.
type localRecords struct {
	*segment.Store

	mutex sync.Mutex
	// keysByChunk has every acknowledged record, and those that were deleted since the last collection.
	// Its slices are never modified.
	keysByChunk map[digestPrefix][]segment.Key
}

func newLocalRecords(store *segment.Store) *localRecords {
	r := &localRecords{Store: store}
	r.rebuildIndex()
	return r
}

func (r *localRecords) rebuildIndex() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.keysByChunk = make(map[digestPrefix][]segment.Key, len(r.keysByChunk))
	for _, key := range r.ListKeys() {
		r.indexKey(key)
	}
}

// indexKey requires mutex.
func (r *localRecords) indexKey(key segment.Key) {
	if prefix := digestPrefix(key[:]); !slices.Contains(r.keysByChunk[prefix], key) {
		r.keysByChunk[prefix] = append(slices.Clip(r.keysByChunk[prefix]), key)
	}
}

// Put writes a record again even if it is present, which is what makes its raised stamp durable.
func (r *localRecords) Put(ctx context.Context, records ...segment.Record) error {
	if err := r.Store.Put(ctx, records...); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, record := range records {
		r.indexKey(record.Key)
	}
	return nil
}

// deleteRecords is segment.Store.CollectFunc.
func (r *localRecords) deleteRecords(throughStamp uint64, isGarbage func(segment.Key) bool) {
	hasDeleted := false
	r.CollectFunc(throughStamp, func(key segment.Key) bool {
		isDeleted := isGarbage(key)
		hasDeleted = hasDeleted || isDeleted
		return isDeleted
	})
	if hasDeleted {
		r.rebuildIndex()
	}
}

// listChunkKeys can include unreadable and deleted records.
func (r *localRecords) listChunkKeys(d Digest) []segment.Key {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.keysByChunk[digestPrefix(d[:])]
}

// retainChunk returns the keys of the readable records of d, and raises their stamps to stamp until the next restart.
func (r *localRecords) retainChunk(d Digest, stamp uint64) (keys []segment.Key) {
	for _, key := range r.listChunkKeys(d) {
		if r.RetainRecord(key, stamp) {
			keys = append(keys, key)
		}
	}
	return keys
}
