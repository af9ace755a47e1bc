package provision

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/acfl/acfl/internal/base/atomicfile"
)

// A new cluster is written to a staging directory, committed by a rename to createdDirectory, and then moved into
// place. So a process that is killed at any step leaves either no cluster or one that FinishCreation completes.
const (
	stagingPrefix    = ".acfl-staging-"
	createdDirectory = ".acfl-created"
)

// createAtomically adds to directory the entries that create writes, none of which may exist.
func createAtomically(directory string, create func(stagingDirectory string) error) error {
	stagingDirectory, err := os.MkdirTemp(directory, stagingPrefix)
	if err != nil {
		return err
	}
	defer os.RemoveAll(stagingDirectory)
	if err := create(stagingDirectory); err != nil {
		return err
	}
	entries, err := os.ReadDir(stagingDirectory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if err := requireAbsent(filepath.Join(directory, entry.Name())); err != nil {
			return err
		}
	}
	if err := os.Rename(stagingDirectory, filepath.Join(directory, createdDirectory)); err != nil {
		return err
	}
	return finishCreationLocked(directory)
}

// createDirectoryAtomically creates path with the entries that create writes. One rename commits it, so it needs no FinishCreation.
// It replaces the staging directory that a killed call for the same path has left.
func createDirectoryAtomically(path string, create func(stagingDirectory string) error) error {
	stagingDirectory := filepath.Join(filepath.Dir(path), stagingPrefix+filepath.Base(path))
	if err := errors.Join(os.RemoveAll(stagingDirectory), os.Mkdir(stagingDirectory, 0o700)); err != nil {
		return err
	}
	defer os.RemoveAll(stagingDirectory)
	if err := create(stagingDirectory); err != nil {
		return err
	}
	if err := os.Rename(stagingDirectory, path); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(filepath.Dir(path))
}

// FinishCreation moves a committed cluster into place, if there is one, and removes the staging directories of killed processes.
func FinishCreation(directory string) error {
	unlock, err := lockDirectory(directory)
	if err != nil {
		return err
	}
	defer unlock()
	return finishCreationLocked(directory)
}

func finishCreationLocked(directory string) error {
	source := filepath.Join(directory, createdDirectory)
	entries, err := os.ReadDir(source)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, entry := range entries {
		if err := os.Rename(filepath.Join(source, entry.Name()), filepath.Join(directory, entry.Name())); err != nil {
			return err
		}
	}
	entries, err = os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), stagingPrefix) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
		}
	}
	return errors.Join(err, os.Remove(source), atomicfile.SyncDirectory(directory))
}
