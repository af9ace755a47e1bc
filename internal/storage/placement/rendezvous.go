package placement

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
)

// RankNodes returns a copy of nodes in the rendezvous order of key. The relative order of two nodes depends on no other node.
func RankNodes(key uint64, nodes []uint64) []uint64 {
	encoded := binary.LittleEndian.AppendUint64(nil, key)
	return slices.SortedFunc(slices.Values(nodes), func(left, right uint64) int {
		return cmp.Compare(xxh3.HashSeed(encoded, right), xxh3.HashSeed(encoded, left))
	})
}
