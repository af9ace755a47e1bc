package segment

import (
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// setDirect switches O_DIRECT, and reports whether the file accepted the change.
// Records are written once and rarely read, so the page cache would only cost CPU time.
func setDirect(file vfs.File, isEnabled bool) bool {
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd {
		return false
	}
	flags := 0
	if isEnabled {
		flags = unix.O_DIRECT
	}
	_, err := unix.FcntlInt(descriptor, unix.F_SETFL, flags)
	return err == nil
}

// countHoleBytes returns the part of a file's length that takes no space.
func countHoleBytes(info fs.FileInfo) int64 {
	const statBlockBytes = 512
	if status, isOnDisk := info.Sys().(*syscall.Stat_t); isOnDisk {
		return max(info.Size()-status.Blocks*statBlockBytes, 0)
	}
	return 0
}

// punchHole frees the blocks of hole, which then read as zeros.
func punchHole(file vfs.File, hole extent) error {
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, hole.start, hole.end-hole.start)
}
