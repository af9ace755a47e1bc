package atomicfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestFailedWriteLeavesOnlyThePreviousFile(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "file")
	require.NoError(t, WriteBytes(path, []byte("previous")))
	err := Write(path, func(writer io.Writer) error {
		_, err := io.WriteString(writer, "partial")
		return errors.Join(err, io.ErrUnexpectedEOF)
	})
	if !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("error is %v, expected %v", err, io.ErrUnexpectedEOF)
	}
	content, _ := os.ReadFile(path)
	if entries, _ := os.ReadDir(directory); string(content) != "previous" || len(entries) != 1 {
		t.Errorf("the directory holds %v and the file %q, expected one file with the previous content", entries, content)
	}
}

func TestFailedDirectorySyncReturnsErrNotDurable(t *testing.T) {
	directory := t.TempDir()
	target := filepath.Join(directory, "parent", "target")
	require.NoError(t, os.MkdirAll(target, 0o700))
	require.NoError(t, os.Symlink(target, filepath.Join(directory, "link")))
	temporary := require.Value(os.CreateTemp(target, ""))
	// The rename resolves the link, but filepath.Dir removes "link/.." and returns a path that does not exist.
	err := WriteThrough(temporary, directory+"/link/../target/file", func(io.Writer) error { return nil })
	require.ErrorIs(t, err, ErrNotDurable)
	require.ErrorIs(t, err, os.ErrNotExist)
	require.Value(os.Stat(filepath.Join(target, "file")))
}
