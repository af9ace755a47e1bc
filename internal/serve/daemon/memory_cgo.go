//go:build cgo

package daemon

import "github.com/acfl/acfl/internal/cluster/consensus/store"

// With cgo, the ledger's database allocates its cache outside the Go heap.
const cHeapBytes = store.BlockCacheBytes
