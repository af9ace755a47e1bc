package store

import (
	"hash/crc32"
	"math/bits"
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
