package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"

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
		// Only root can read this directory of a mounted volume.
		if key == "lost+found" {
			return fs.SkipDir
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
	_ = os.Remove(directory) // It fails unless the directory is empty.
	return nil
}
