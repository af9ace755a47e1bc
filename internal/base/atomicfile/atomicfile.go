// Package atomicfile replaces files atomically and durably.
package atomicfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// ErrNotDurable is wrapped by the error of a write that has replaced the file, but could not synchronize its directory.
var ErrNotDurable = errors.New("the replacement is not durable")

// Write replaces the file at path with the output of write.
// Only the owner may read it. After an error other than ErrNotDurable or a failed rename, the previous file is unchanged.
func Write(path string, write func(io.Writer) error) error {
	// The rename would replace a device such as /dev/stdout instead of writing to it.
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s exists and is not a regular file", path)
	}
	temporary, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer os.Remove(temporary.Name())
	return WriteThrough(temporary, path, write)
}

// WriteBytes is Write for content in memory.
func WriteBytes(path string, content []byte) error {
	return Write(path, func(writer io.Writer) error {
		_, err := writer.Write(content)
		return err
	})
}

// WriteThrough is Write with the caller's temporary file, which is empty and in the directory of path.
// It closes temporary, and does not remove it after an error.
func WriteThrough(temporary *os.File, path string, write func(io.Writer) error) error {
	err := write(temporary)
	if err == nil {
		err = temporary.Sync()
	}
	if err := errors.Join(err, temporary.Close()); err != nil {
		return err
	}
	if err := os.Rename(temporary.Name(), path); err != nil {
		return err
	}
	if err := SyncDirectory(filepath.Dir(path)); err != nil {
		return fmt.Errorf("%w: %w", ErrNotDurable, err)
	}
	return nil
}

// CreateDirectory is a durable os.MkdirAll.
func CreateDirectory(path string, mode fs.FileMode) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	parent := filepath.Dir(path)
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		// An earlier call can have ended before its sync. The parent of a directory of another origin can be unreadable.
		_ = SyncDirectory(parent)
		return nil
	} else if parent == path {
		return err
	}
	if err := CreateDirectory(parent, mode); err != nil {
		return err
	}
	// Unlike os.Mkdir, it accepts a directory that was created concurrently.
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return SyncDirectory(parent)
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
