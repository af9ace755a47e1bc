//go:build !linux

package segment

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// setDirect reports that direct I/O is unavailable.
func setDirect(vfs.File, bool) bool { return false }

func countHoleBytes(fs.FileInfo) int64 { return 0 }

// punchHole reports that holes are unavailable.
func punchHole(vfs.File, extent) error { return errors.ErrUnsupported }
