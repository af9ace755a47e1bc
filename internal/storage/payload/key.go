package payload

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/acfl/acfl/internal/storage/erasure"
	"github.com/acfl/acfl/internal/storage/segment"
)

const keyBytes = 24

// Key identifies the payload of one upload attempt. Stamp is the epoch that its ingress saw.
type Key struct {
	Stamp   uint64
	Attempt [16]byte
}

func (k Key) appendTo(buffer []byte) []byte {
	return append(binary.LittleEndian.AppendUint64(buffer, k.Stamp), k.Attempt[:]...)
}

func decodeKey(encoded [keyBytes]byte) Key {
	return Key{Stamp: binary.LittleEndian.Uint64(encoded[:]), Attempt: [16]byte(encoded[8:])}
}

// encodeRecordKey includes dataShardCount, because a payload that is encoded again
// with fewer data shards must not overwrite its earlier fragments.
func (k Key) encodeRecordKey(dataShardCount int) (recordKey segment.Key) {
	k.appendTo(recordKey[:0])
	recordKey[keyBytes] = byte(dataShardCount)
	return recordKey
}

// computeID returns the ID in the payload's fragments. Integers are little-endian.
//
//	+----------------+---------+------------+
//	| payload xxh3 8 | stamp 8 | attempt 16 |
//	+----------------+---------+------------+
func (k Key) computeID(data []byte) (id erasure.ID) {
	k.appendTo(binary.LittleEndian.AppendUint64(id[:0], xxh3.Hash(data)))
	return id
}

func (k Key) newAssembler() *erasure.Assembler {
	return &erasure.Assembler{IsExpected: func(id erasure.ID, data []byte) bool { return id == k.computeID(data) }}
}
