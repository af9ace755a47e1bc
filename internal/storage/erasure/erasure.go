// Package erasure converts between data and its Reed-Solomon fragments.
//
// With one data shard, every shard is the data itself. Otherwise the shards are those of the systematic
// Vandermonde code over GF(2^8) that is the default of klauspost/reedsolomon, for the data padded with zeros.
package erasure

import (
	"maps"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/acfl/acfl/internal/base/bufferpool"
)

const (
	// MaxDataShards is the limit on Code.DataShardCount.
	MaxDataShards = 16
	// MaxShards is the limit on Code.ShardCount.
	MaxShards = 255
	// shardAlignment lets the SIMD kernels process whole shards.
	shardAlignment = 64
)

// A Code has ShardCount shards, of which any DataShardCount give the data.
type Code struct {
	DataShardCount, ShardCount int
}

// hasShard reports whether the code is valid and has a shard at shardIndex.
func (c Code) hasShard(shardIndex int) bool {
	return c.DataShardCount >= 1 && c.DataShardCount <= min(MaxDataShards, c.ShardCount) && shardIndex < c.ShardCount
}

// computeShardBytes returns the size of each shard of dataBytes.
func (c Code) computeShardBytes(dataBytes int) int {
	if c.DataShardCount == 1 {
		return dataBytes
	}
	stripeBytes := c.DataShardCount * shardAlignment
	return max((dataBytes+stripeBytes-1)/stripeBytes, 1) * shardAlignment
}

// encoders maps a Code to its reedsolomon.Encoder.
var encoders sync.Map

func (c Code) getEncoder() (reedsolomon.Encoder, error) {
	if encoder, exists := encoders.Load(c); exists {
		return encoder.(reedsolomon.Encoder), nil
	}
	// Callers already work in parallel, and the inversion cache has no size limit.
	encoder, err := reedsolomon.New(c.DataShardCount, c.ShardCount-c.DataShardCount,
		reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	if err == nil {
		encoders.Store(c, encoder)
	}
	return encoder, err
}

// EncodeShards returns all shards of data. Those that need no padding refer to
// data, and the others to scratch, which comes from bufferpool.
func (c Code) EncodeShards(data []byte) (shards [][]byte, scratch []byte, err error) {
	if c.DataShardCount == 1 {
		return slices.Repeat([][]byte{data}, c.ShardCount), nil, nil
	}
	encoder, err := c.getEncoder()
	if err != nil {
		return nil, nil, err
	}
	size := c.computeShardBytes(len(data))
	for shards = make([][]byte, 0, c.ShardCount); len(data) >= size; data = data[size:] {
		shards = append(shards, data[:size])
	}
	scratch = bufferpool.Get((c.ShardCount - len(shards)) * size)
	clear(scratch[copy(scratch, data) : (c.DataShardCount-len(shards))*size])
	for rest := scratch; len(rest) > 0; rest = rest[size:] {
		shards = append(shards, rest[:size])
	}
	return shards, scratch, encoder.Encode(shards)
}

// EncodeSelectedShards is EncodeShards for a code of which few shards are stored. It computes only the parity shards at
// shardIndexes, which must be distinct, and leaves the others nil. It requires more than one data shard.
func (c Code) EncodeSelectedShards(data []byte, shardIndexes []int) (shards [][]byte, scratch []byte, err error) {
	encoder, err := c.getEncoder()
	if err != nil {
		return nil, nil, err
	}
	size, wholeCount := c.computeShardBytes(len(data)), 0
	shards = make([][]byte, c.ShardCount)
	for ; len(data) >= size; data, wholeCount = data[size:], wholeCount+1 {
		shards[wholeCount] = data[:size]
	}
	parityIndexes := slices.DeleteFunc(slices.Clone(shardIndexes), func(index int) bool { return index < c.DataShardCount })
	paddedBytes := (c.DataShardCount - wholeCount) * size
	scratch = bufferpool.Get(paddedBytes + len(parityIndexes)*size)
	clear(scratch[copy(scratch, data):paddedBytes])
	copy(shards[wholeCount:], slices.Collect(slices.Chunk(scratch[:paddedBytes], size)))
	isRequired := make([]bool, c.ShardCount)
	for position, index := range parityIndexes {
		// An absent shard has length zero, and is computed into its capacity.
		shards[index], isRequired[index] = scratch[paddedBytes+position*size:][:0:size], true
	}
	return shards, scratch, encoder.ReconstructSome(shards, isRequired)
}

// decodeShards returns the data, which comes from bufferpool and which the caller must verify. shards maps an index to a shard,
// and has at least c.DataShardCount entries.
func (c Code) decodeShards(shards map[int][]byte, dataBytes int) ([]byte, error) {
	if c.DataShardCount == 1 {
		return slices.Clone(slices.Collect(maps.Values(shards))[0]), nil
	}
	encoder, err := c.getEncoder()
	if err != nil {
		return nil, err
	}
	size := c.computeShardBytes(dataBytes)
	data, all := bufferpool.Get(c.DataShardCount*size), make([][]byte, c.ShardCount)
	for index := range all {
		if all[index] = shards[index]; index < c.DataShardCount {
			// An absent shard has length zero, and is reconstructed into its capacity.
			all[index] = append(data[index*size:index*size:(index+1)*size], shards[index]...)
		}
	}
	return data[:dataBytes], encoder.ReconstructData(all)
}
