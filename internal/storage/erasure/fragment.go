package erasure

import (
	"encoding/binary"
	"fmt"
)

const (
	fragmentVersion = 1
	// HeaderBytes is the size of a fragment without its shard.
	HeaderBytes = 40
)

// ID identifies encoded data, and includes a hash of it.
type ID [32]byte

// An Encoding is common to all the fragments that can be decoded together.
type Encoding struct {
	Code
	ID        ID
	DataBytes int
}

// A Fragment is one shard with its header. It has the same form in peer messages, which are
// sequences of fragments, and as the body of a segment record. Integers are little-endian.
//
//	+-----------+---------------+----------+---------+---------------+-------+-------+
//	| version 1 | data shards 1 | shards 1 | index 1 | data length 4 | ID 32 | shard |
//	+-----------+---------------+----------+---------+---------------+-------+-------+
type Fragment struct {
	Encoding
	ShardIndex int
	// Encoded is the header followed by the shard.
	Encoded []byte
}

// ComputeFragmentBytes returns the size of each fragment, header included.
func (e Encoding) ComputeFragmentBytes() int {
	return HeaderBytes + e.computeShardBytes(e.DataBytes)
}

// AppendHeader appends the header of the fragment at shardIndex to buffer.
func (e Encoding) AppendHeader(buffer []byte, shardIndex int) []byte {
	buffer = append(buffer, fragmentVersion, byte(e.DataShardCount), byte(e.ShardCount), byte(shardIndex))
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(e.DataBytes)), e.ID[:]...)
}

// ParseFragments splits message without copying it.
func ParseFragments(message []byte) (fragments []Fragment, err error) {
	for len(message) > 0 {
		if len(message) < HeaderBytes {
			return nil, fmt.Errorf("fragment header has %d bytes, expected %d", len(message), HeaderBytes)
		}
		if message[0] != fragmentVersion {
			return nil, fmt.Errorf("fragment version is %d, expected %d", message[0], fragmentVersion)
		}
		f := Fragment{ShardIndex: int(message[3]), Encoding: Encoding{
			Code:      Code{DataShardCount: int(message[1]), ShardCount: int(message[2])},
			DataBytes: int(binary.LittleEndian.Uint32(message[4:])),
			ID:        ID(message[8:]),
		}}
		if !f.hasShard(f.ShardIndex) {
			return nil, fmt.Errorf("fragment %d of %d with %d data shards is invalid", f.ShardIndex, f.ShardCount, f.DataShardCount)
		}
		size := f.ComputeFragmentBytes()
		if size > len(message) {
			return nil, fmt.Errorf("fragment has %d bytes, expected %d", len(message), size)
		}
		f.Encoded, message = message[:size], message[size:]
		fragments = append(fragments, f)
	}
	return fragments, nil
}
