package catalog

import (
	"runtime"
	"sync/atomic"

	"github.com/acfl/acfl/internal/base/bytecache"
)

// BodyMemory holds the encoded models of one node. The stores of all tasks share its capacity, and each reads only its own entries.
type BodyMemory struct {
	// replies has the bodies that clients download, and the bases of the differences that this node encodes.
	replies *bytecache.Cache[scopedKey]
	// An encoding holds a model's values, so each takes a slot. No check-in's body waits for a download, and no download for
	// a returning client's difference, which has a fallback.
	checkInSlots, encodingSlots, differenceSlots chan struct{}
	limitBytes                                   int64
	scopeCount                                   atomic.Uint64
}

type scopedKey struct {
	scopeNumber uint64
	bodyKey
}

// NewBodyMemory returns a cache that holds at most limitBytes.
func NewBodyMemory(limitBytes int64) *BodyMemory {
	coreCount := runtime.GOMAXPROCS(0)
	return &BodyMemory{
		replies: bytecache.New[scopedKey](limitBytes), limitBytes: limitBytes,
		checkInSlots: make(chan struct{}, 2), encodingSlots: make(chan struct{}, max(2, coreCount/3)), differenceSlots: make(chan struct{}, max(1, coreCount/4)),
	}
}
