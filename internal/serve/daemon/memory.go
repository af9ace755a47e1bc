package daemon

import (
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// runtimeMemoryShare leaves the rest of the memory to the kernel's socket buffers and page cache.
const runtimeMemoryShare = 0.8

var readMemoryLimit = memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)

// SetSoftMemoryLimit makes the garbage collector run before the memory of the cgroup or the machine is exhausted.
// By default it waits until the heap has doubled. A GOMEMLIMIT from the environment stays unchanged.
func SetSoftMemoryLimit() {
	if limitBytes, err := readMemoryLimit(); err == nil && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(runtimeMemoryShare * float64(limitBytes)))
	}
}
