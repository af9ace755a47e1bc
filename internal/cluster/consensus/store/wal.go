package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"
)

// A WAL of pebbleFormat is a sequence of blocks, each of which holds whole
// chunks. Integers are little-endian, and the checksum starts at the type.
//
//	+------------+----------+--------+--------------+-----------------+---------+
//	| checksum 4 | length 2 | type 1 | WAL number 4 | synced offset 8 | payload |
//	+------------+----------+--------+--------------+-----------------+---------+
const (
	walBlockBytes    = 32 << 10
	chunkHeaderBytes = 19
	// shortHeaderBytes omits the synced offset, as in a store's first WAL, which Pebble creates before it applies pebbleFormat.
	shortHeaderBytes = 11
	// The header has a synced offset in the types from minChunkType to maxChunkType.
	minChunkType, maxChunkType = 9, 12
	// checksumMask is added to the rotated CRC-32C.
	checksumMask = 0xa282ead8
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func maskChecksum(checksum uint32) uint32 { return bits.RotateLeft32(checksum, 17) + checksumMask }

// verifyNewestWAL returns an error if the newest WAL has a bad chunk that was synced.
//
// Pebble takes a bad chunk for a torn tail unless a later chunk's synced offset
// exceeds its position. But that offset leaves out the end of every block, so it
// falls behind by up to most of the file, and Pebble would silently drop that much.
// Its changes are reliable: each is one fsync. The first change after the bad chunk
// may come from an fsync that began before the chunk was written; the second cannot.
func verifyNewestWAL(path string, file logFile, data []byte) error {
	if syncCount := countSyncsAfterBadChunk(file, data); syncCount >= 2 {
		return fmt.Errorf("%s has a bad chunk before %d later fsyncs", path, syncCount)
	}
	return nil
}

func countSyncsAfterBadChunk(file logFile, data []byte) int {
	hasBadChunk, laterOffsets := false, map[uint64]bool{}
	for block := range slices.Chunk(data, walBlockBytes) {
		for ; len(block) >= chunkHeaderBytes; block = block[file.getChunkBytes(block):] {
			if !file.hasValidChunk(block) || block[6] < minChunkType {
				hasBadChunk = true
				break
			}
			if hasBadChunk {
				laterOffsets[binary.LittleEndian.Uint64(block[11:])] = true
			}
		}
	}
	return max(len(laterOffsets)-1, 0)
}
