package blob

import (
	"fmt"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/base/bufferpool"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

// BenchmarkChunk measures the arithmetic for one chunk on 12 voters. Decoding uses parity shards only, and includes the hash.
func BenchmarkChunk(b *testing.B) {
	chunk := NewChunk(storetest.GenerateBytes(1, ChunkBytes))
	shardIndexes := assignShardIndexes([]uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
	run := func(name string, operation func()) {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(ChunkBytes)
			b.ReportAllocs()
			for b.Loop() {
				operation()
			}
		})
	}
	run("hash", func() { ComputeDigest(chunk.Data) })
	for _, k := range []int{3, 6} {
		encode := func() *encodedChunks {
			return require.Value(encodeChunks(purposeWrite, 1, []Chunk{chunk}, k, shardIndexes))
		}
		run(fmt.Sprint("encode k=", k), func() { encode().release() })
		var replies [][]byte
		for node := range uint64(k) {
			replies = append(replies, slices.Concat(encode().requests[12-node]...)[requestHeaderBytes+recordHeaderBytes:])
		}
		run(fmt.Sprint("decode k=", k), func() {
			decoder := newChunkDecoder(chunk.Digest)
			for _, reply := range replies {
				decoder.addReply(reply)
			}
			require.True(b, len(decoder.Data) == ChunkBytes, "the chunk was not decoded")
			bufferpool.Put(decoder.Data)
		})
	}
}
