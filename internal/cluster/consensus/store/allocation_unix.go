//go:build unix

package store

import (
	"io/fs"
	"syscall"
)

// getAllocatedBytes includes the blocks that are preallocated beyond the end of the file.
func getAllocatedBytes(info fs.FileInfo) int64 {
	const statBlockBytes = 512
	if status, isOnDisk := info.Sys().(*syscall.Stat_t); isOnDisk {
		return max(info.Size(), status.Blocks*statBlockBytes)
	}
	return info.Size()
}
