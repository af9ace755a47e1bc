package daemon

import (
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// runtimeMemoryShare leaves the rest of the memory to the kernel's socket buffers and page cache.
const runtimeMemoryShare = 0.8

// uncountedBytes covers the resident pages that the runtime does not count: the executable, and the memory of C.
const uncountedBytes = 128<<20 + cHeapBytes

var readMemoryLimit = memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)

// computeMemoryBytes lowers configuredBytes to what the cgroup or the machine allows.
func computeMemoryBytes(configuredBytes int64) int64 {
	if limitBytes, err := readMemoryLimit(); err == nil {
		return int64(min(float64(configuredBytes), runtimeMemoryShare*float64(limitBytes)))
	}
	return configuredBytes
}

// SetSoftMemoryLimit makes the garbage collector run before configuredBytes, or the available memory, is exhausted.
// By default it waits until the heap has doubled. A GOMEMLIMIT from the environment stays unchanged.
func SetSoftMemoryLimit(configuredBytes int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(computeMemoryBytes(configuredBytes - uncountedBytes))
	}
}
