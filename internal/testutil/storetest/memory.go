package storetest

import "github.com/cockroachdb/pebble/v2/vfs"

// CloneSafeFS is a MemFS on which CrashClone may run during any operation.
type CloneSafeFS struct{ *vfs.MemFS }

// ReuseForWrite implements vfs.FS. That of MemFS takes a read lock twice, and deadlocks if CrashClone starts in between.
func (f CloneSafeFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(newName, category)
}
