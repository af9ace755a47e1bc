package provision

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// WriteFile replaces the file at path atomically and durably with the output of write.
// Only the owner may read it. After an error the previous file is unchanged.
func WriteFile(path string, write func(io.Writer) error) error {
	// The rename would replace a device such as /dev/stdout instead of writing to it.
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s exists and is not a regular file", path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := write(file); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}

// WriteBytes is WriteFile for content in memory.
func WriteBytes(path string, content []byte) error {
	return WriteFile(path, func(writer io.Writer) error {
		_, err := writer.Write(content)
		return err
	})
}

// WriteFiles calls WriteBytes for each relative path of files, and creates the missing directories.
func WriteFiles(directory string, files map[string][]byte) error {
	for name, content := range files {
		path := filepath.Join(directory, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		if err := WriteBytes(path, content); err != nil {
			return err
		}
	}
	return nil
}

// readSharedFiles returns the files below operatorDirectory/shared, by their path relative to operatorDirectory.
func readSharedFiles(operatorDirectory string) (map[string][]byte, error) {
	root, files := os.DirFS(operatorDirectory), map[string][]byte{}
	err := fs.WalkDir(root, sharedDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = fs.ReadFile(root, path)
		}
		return err
	})
	return files, err
}

// requireAbsent protects existing keys and data from being overwritten.
func requireAbsent(path string) error {
	_, err := os.Lstat(path)
	if err == nil {
		return fmt.Errorf("%s already exists", path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
