package store

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MaxWALBytes bounds the space of the write-ahead logs: one for each memtable, the next, and one that awaits its deletion.
// Pebble preallocates 110% of a memtable for each.
const MaxWALBytes = (maxMemTableCount + 2) * memTableBytes * 11 / 10

// CountWALBytes returns a lower bound of the part of MaxWALBytes that the store in directory already takes.
func CountWALBytes(fs vfs.FS, directory string) (byteCount int64) {
	names, _ := fs.List(directory)
	for _, name := range names {
		if !strings.HasSuffix(name, ".log") {
			continue
		}
		if info, err := fs.Stat(fs.PathJoin(directory, name)); err == nil {
			byteCount += getAllocatedBytes(info)
		}
	}
	return min(byteCount, MaxWALBytes)
}
