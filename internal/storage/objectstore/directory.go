package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"syscall"

	"github.com/acfl/acfl/internal/base/atomicfile"
)

type directoryStore struct{ root string }

func (s directoryStore) getPath(key string) string {
	return filepath.Join(s.root, filepath.FromSlash(key))
}

func (s directoryStore) Put(ctx context.Context, key string, data []byte) error {
	if err := errors.Join(ctx.Err(), atomicfile.CreateDirectory(filepath.Dir(s.getPath(key)), 0o700)); err != nil {
		return err
	}
	return atomicfile.WriteBytes(s.getPath(key), data)
}

func (s directoryStore) Get(ctx context.Context, key string) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return os.ReadFile(s.getPath(key))
}

func (s directoryStore) List(ctx context.Context, prefix string) (keys []string, _ error) {
	err := fs.WalkDir(os.DirFS(s.root), path.Clean(prefix), func(key string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err == nil && !entry.IsDir() {
			keys = append(keys, key)
		}
		return errors.Join(err, ctx.Err())
	})
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", s.root, err)
	}
	return keys, nil
}

// ListRoot follows symbolic links, as the other methods do. One without a target counts as a key.
func (s directoryStore) ListRoot(ctx context.Context) (names []string, _ error) {
	entries, err := os.ReadDir(s.root)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ctx.Err()
	}
	for _, entry := range entries {
		name := entry.Name()
		if info, err := os.Stat(s.getPath(name)); entry.IsDir() || err == nil && info.IsDir() {
			name += "/"
		}
		names = append(names, name)
	}
	return names, errors.Join(err, ctx.Err())
}

func (s directoryStore) Delete(ctx context.Context, key string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := os.Remove(s.getPath(key)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// A caller orders its deletions, so they are durable too.
	directory := filepath.Dir(s.getPath(key))
	if err := atomicfile.SyncDirectory(directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// It fails unless the directory is empty. os.Remove would also delete a symbolic link to one that is not.
	_ = syscall.Rmdir(directory)
	return nil
}
