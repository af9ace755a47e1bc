package store

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/internal/base/vfsutil"
)

// orderedMarkerFS makes the replacement of a Pebble marker atomic on a file system that reorders directory updates.
//
// Pebble creates a manifest and a marker that names it, removes the previous marker, and only then syncs the directory.
// A power loss could leave the new marker without its manifest, or no marker.
type orderedMarkerFS struct{ vfs.FS }

func (f orderedMarkerFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasPrefix(f.PathBase(name), "marker.") {
		return f.FS.Create(name, category)
	}
	if err := vfsutil.SyncDirectory(f, f.PathDir(name)); err != nil {
		return nil, err
	}
	file, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	if err := vfsutil.SyncDirectory(f, f.PathDir(name)); err != nil {
		_ = file.Close() // The file is empty.
		return nil, err
	}
	return file, nil
}

func (f orderedMarkerFS) Unwrap() vfs.FS { return f.FS }
