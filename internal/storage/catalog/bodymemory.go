package catalog

import (
	"sync/atomic"

	"github.com/acfl/acfl/internal/base/bytecache"
)

// BodyMemory holds the encoded models of one node. The stores of all tasks share its capacity, and each reads only its own entries.
type BodyMemory struct {
	// replies has the bodies that clients download.
	replies *bytecache.Cache[scopedKey]
	// bases has the whole packed bodies of the former heads that this node encodes, which clients hold as their base.
	// A base cannot be computed again once its entry is gone, so no reply evicts it.
	bases      *bytecache.Cache[scopedKey]
	limitBytes int64
	scopeCount atomic.Uint64
}

type scopedKey struct {
	scopeNumber uint64
	bodyKey
}

// NewBodyMemory returns caches that hold at most limitBytes together.
func NewBodyMemory(limitBytes int64) *BodyMemory {
	return &BodyMemory{replies: bytecache.New[scopedKey](limitBytes / 2), bases: bytecache.New[scopedKey](limitBytes / 2), limitBytes: limitBytes}
}
