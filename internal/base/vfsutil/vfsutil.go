// Package vfsutil makes changes of directories durable on a replaceable file system.
// Package atomicfile serves the code that must not import Pebble, such as the Go client.
package vfsutil

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateDirectory durably creates path and its missing ancestors.
func CreateDirectory(fileSystem vfs.FS, path string) error {
	parent := fileSystem.PathDir(path)
	if _, err := fileSystem.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != path {
		if err := CreateDirectory(fileSystem, parent); err != nil {
			return err
		}
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, parent)
}
