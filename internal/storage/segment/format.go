package segment

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"
)

// A segment file is named v1-SALT.segment, where 1 is the format version and
// SALT is a random 64-bit integer in hexadecimal. It holds batches of records.
// Each batch is padded with zeros to a multiple of blockBytes, so a write never
// touches a block that holds acknowledged data. So is a record of minAlignedBytes,
// and the blocks of deleted records may be holes. Integers are little-endian.
//
//	+---------+---------------+---------+--------+-------------+---------------+------+
//	| magic 4 | body length 4 | stamp 8 | key 32 | body xxh3 8 | header xxh3 8 | body |
//	+---------+---------------+---------+--------+-------------+---------------+------+
//
// The header checksum is seeded with SALT. Recovery can therefore search for the
// next record after a damaged one: bytes in a body, which a client chooses,
// cannot pass for a header. A recycled file is renamed to a new SALT, which
// invalidates its previous records.
const (
	nameFormat  = "v1-%016x.segment"
	nameSuffix  = ".segment"
	recordMagic = "\xacRC1"
	headerBytes = 64
	blockBytes  = 4096

	// MaxBodyBytes is the limit on the body of one record.
	MaxBodyBytes = 256 << 20
)

// Key identifies a record.
type Key [32]byte

// Record is an immutable body under a key. Stamp determines when Collect may delete it.
type Record struct {
	Key   Key
	Stamp uint64
	Body  []byte
}

type header struct {
	key          Key
	stamp        uint64
	bodyBytes    int64
	bodyChecksum uint64
}

func generateSalt() uint64 {
	var random [8]byte
	rand.Read(random[:])
	return binary.LittleEndian.Uint64(random[:])
}

func parseName(name string) (salt uint64, err error) {
	if _, err := fmt.Sscanf(name, nameFormat, &salt); err != nil || name != fmt.Sprintf(nameFormat, salt) {
		return 0, fmt.Errorf("segment file %s has an unsupported format version", name)
	}
	return salt, nil
}

func (h header) encode(salt uint64) (encoded [headerBytes]byte) {
	copy(encoded[:], recordMagic)
	binary.LittleEndian.PutUint32(encoded[4:], uint32(h.bodyBytes))
	binary.LittleEndian.PutUint64(encoded[8:], h.stamp)
	copy(encoded[16:], h.key[:])
	binary.LittleEndian.PutUint64(encoded[48:], h.bodyChecksum)
	binary.LittleEndian.PutUint64(encoded[56:], xxh3.HashSeed(encoded[:56], salt))
	return encoded
}

// decodeRecord returns the header of the intact record at the start of data, if there is one.
func decodeRecord(data []byte, salt uint64) (header, bool) {
	if len(data) < headerBytes || binary.LittleEndian.Uint64(data[56:]) != xxh3.HashSeed(data[:56], salt) {
		return header{}, false
	}
	h := header{
		bodyBytes:    int64(binary.LittleEndian.Uint32(data[4:])),
		stamp:        binary.LittleEndian.Uint64(data[8:]),
		key:          Key(data[16:48]),
		bodyChecksum: binary.LittleEndian.Uint64(data[48:]),
	}
	body := data[headerBytes:]
	return h, h.bodyBytes <= int64(len(body)) && xxh3.Hash(body[:h.bodyBytes]) == h.bodyChecksum
}

// scanRecords visits every intact record in the content of a segment file. It
// returns the number of other bytes, not counting padding.
func scanRecords(content []byte, salt uint64, visit func(h header, offset int64)) (garbageBytes int64) {
	countGarbage := func(gap []byte) { garbageBytes += int64(len(bytes.Trim(gap, "\x00"))) }
	gapStart := 0
	for offset := 0; ; {
		distance := bytes.Index(content[offset:], []byte(recordMagic))
		if distance < 0 {
			countGarbage(content[gapStart:])
			return garbageBytes
		}
		offset += distance
		h, ok := decodeRecord(content[offset:], salt)
		if !ok {
			offset++
			continue
		}
		countGarbage(content[gapStart:offset])
		visit(h, int64(offset))
		offset += headerBytes + int(h.bodyBytes)
		gapStart = offset
	}
}
