package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var (
	errStopped = errors.New("file system stopped after an earlier error")
	errLocked  = errors.New("in use by another process")
)

// describeIOError reserves the words "disk error" for faults of the disk, as their remedy is to empty the directory.
func describeIOError(directory string, err error) error {
	switch {
	case errors.Is(err, errLocked):
		return fmt.Errorf("%s is %w; stop that process, and keep the data", directory, err)
	case errors.Is(err, fs.ErrPermission), errors.Is(err, syscall.EROFS), errors.Is(err, syscall.ENOTDIR):
		return fmt.Errorf("%s is not writable; correct its path, owner, mode or mount, and keep the data: %w", directory, err)
	case errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE):
		return fmt.Errorf("no file descriptor is left for %s; raise the limit of open files, and keep the data: %w", directory, err)
	}
	return fmt.Errorf("disk error in %s: %w", directory, err)
}

// failStopFS turns the first I/O error into the equivalent of a crash.
//
// Pebble panics when a write to its WAL or MANIFEST fails. This wrapper records
// the error instead, and from then on reports success for every mutation
// without performing it, so the directory stays as a crash would have left it
// and Pebble can be closed. The invariant that makes this safe: Store checks
// for the recorded error after every commit, before it reports success.
type failStopFS struct {
	vfs.FS
	onFailure func(error)
	isStopped atomic.Bool
}

// recordError stops the file system if err is an I/O error. A missing file is
// not one: Pebble decides whether it is damage.
func (f *failStopFS) recordError(err error) error {
	switch {
	case err == nil, errors.Is(err, io.EOF):
	case errors.Is(err, fs.ErrNotExist):
		if f.isStopped.Load() {
			return errStopped
		}
	default:
		f.onFailure(err)
		f.isStopped.Store(true)
	}
	return err
}

func (f *failStopFS) runMutation(mutate func() error) error {
	if f.isStopped.Load() {
		return nil
	}
	if err := f.recordError(mutate()); !f.isStopped.Load() {
		return err
	}
	return nil
}

func (f *failStopFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, f.recordError(err)
	}
	return &failStopFile{File: file, fs: f}, nil
}

// openForWrite substitutes an empty in-memory file once the file system has stopped.
func (f *failStopFS) openForWrite(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	err := f.runMutation(func() (err error) {
		if file, err = open(); err != nil {
			file = nil
		}
		return err
	})
	if err == nil && file == nil {
		return f.wrapFile(vfs.NewMem().Create("discarded", vfs.WriteCategoryUnspecified))
	}
	return f.wrapFile(file, err)
}

func (f *failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openForWrite(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

// ReuseForWrite starts an empty file: a recycled WAL would keep its earlier records, and a torn write would look like a bad checksum.
func (f *failStopFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openForWrite(func() (vfs.File, error) {
		if err := f.FS.Remove(oldName); err != nil {
			return nil, err
		}
		return f.FS.Create(newName, category)
	})
}

func (f *failStopFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openForWrite(func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

func (f *failStopFS) OpenDir(name string) (vfs.File, error) {
	return f.openForWrite(func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

func (f *failStopFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.wrapFile(f.FS.Open(name, options...))
}

// Link passes on the error of a file system without hard links, after which Pebble copies the file.
func (f *failStopFS) Link(oldName, newName string) (unsupported error) {
	err := f.runMutation(func() error {
		err := f.FS.Link(oldName, newName)
		// link(2) on Linux reports this as EPERM, which Pebble would take for a permission error.
		if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EPERM) {
			unsupported, err = errors.ErrUnsupported, nil
		}
		return err
	})
	return cmp.Or(err, unsupported)
}

func (f *failStopFS) Rename(oldName, newName string) error {
	return f.runMutation(func() error { return f.FS.Rename(oldName, newName) })
}

func (f *failStopFS) Remove(name string) error {
	return f.runMutation(func() error { return f.FS.Remove(name) })
}

func (f *failStopFS) RemoveAll(name string) error {
	return f.runMutation(func() error { return f.FS.RemoveAll(name) })
}

func (f *failStopFS) MkdirAll(name string, mode os.FileMode) error {
	return f.runMutation(func() error { return f.FS.MkdirAll(name, mode) })
}

func (f *failStopFS) Lock(name string) (io.Closer, error) {
	lock, err := f.FS.Lock(name)
	if errors.Is(err, syscall.EAGAIN) {
		err = errLocked
	}
	return lock, f.recordError(err)
}

// List returns no names after an I/O error. pebble.Open lists the directory after it may have started a compaction,
// and on an error it closes the file cache without waiting for that compaction, so that one of them panics.
func (f *failStopFS) List(name string) ([]string, error) {
	names, err := f.FS.List(name)
	if f.recordError(err) != nil && f.isStopped.Load() {
		return nil, nil
	}
	return names, err
}

func (f *failStopFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := f.FS.Stat(name)
	return info, f.recordError(err)
}

func (f *failStopFS) Unwrap() vfs.FS { return f.FS }

type failStopFile struct {
	vfs.File
	fs *failStopFS
}

func (f *failStopFile) Read(buffer []byte) (int, error) {
	count, err := f.File.Read(buffer)
	return count, f.fs.recordError(err)
}

func (f *failStopFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	return count, f.fs.recordError(err)
}

func (f *failStopFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.fs.recordError(err)
}

func (f *failStopFile) Write(data []byte) (int, error) {
	return len(data), f.fs.runMutation(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f *failStopFile) WriteAt(data []byte, offset int64) (int, error) {
	return len(data), f.fs.runMutation(func() error {
		_, err := f.File.WriteAt(data, offset)
		return err
	})
}

func (f *failStopFile) Sync() error     { return f.fs.runMutation(f.File.Sync) }
func (f *failStopFile) SyncData() error { return f.fs.runMutation(f.File.SyncData) }

func (f *failStopFile) SyncTo(length int64) (isFullSync bool, err error) {
	err = f.fs.runMutation(func() (err error) {
		isFullSync, err = f.File.SyncTo(length)
		return err
	})
	return isFullSync, err
}

func (f *failStopFile) Close() error {
	if err := f.fs.recordError(f.File.Close()); !f.fs.isStopped.Load() {
		return err
	}
	return nil
}
