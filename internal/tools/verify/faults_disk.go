package verify

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// modifyDisks calls modify on each node's data directory, and makes the result durable.
func (i *Injector) modifyDisks(nodeIDs []uint64, modify func(fs vfs.FS, directory string) error) error {
	return ApplyToNodes(nodeIDs, func(nodeID uint64) error {
		fs, directory := i.cluster.GetDataDirectory(nodeID)
		if err := modify(fs, directory); err != nil {
			return err
		}
		parent, err := fs.OpenDir(fs.PathDir(directory))
		if err != nil {
			return err
		}
		return errors.Join(parent.Sync(), parent.Close())
	})
}

func wipeNodes(_ context.Context, i *Injector, nodeIDs []uint64) error {
	return i.modifyStoppedNodes(nodeIDs, func() error { return i.modifyDisks(nodeIDs, vfs.FS.RemoveAll) })
}

// rollBackNodes copies each data directory, lets the node take part for a while, and restores the copy.
// The hardest case to detect is drawn a quarter of the time: the copy is of the running process,
// and all nodes restart, so that no leader remembers what the node acknowledged.
func rollBackNodes(ctx context.Context, i *Injector, nodeIDs []uint64) error {
	const copySuffix, signalDelay = ".before-rollback", 50 * time.Millisecond
	stop, resume := i.cluster.Kill, i.cluster.Restart
	if i.Random.IntN(2) == 0 {
		stop, resume = i.cluster.Pause, i.cluster.Resume
	}
	stopErr := ApplyToNodes(nodeIDs, stop)
	time.Sleep(signalDelay)
	copyErr := i.modifyDisks(nodeIDs, func(fs vfs.FS, directory string) error {
		_, err := vfs.Clone(fs, fs, directory, directory+copySuffix, vfs.CloneSync)
		return err
	})
	if err := errors.Join(stopErr, copyErr, ApplyToNodes(nodeIDs, resume), i.WaitForVoters(nodeIDs)); err != nil {
		return err
	}
	i.HoldFault(ctx)
	restarted := nodeIDs
	if i.Random.IntN(2) == 0 {
		restarted = i.SelectAll()
	}
	return i.modifyStoppedNodes(restarted, func() error {
		return i.modifyDisks(nodeIDs, func(fs vfs.FS, directory string) error {
			return errors.Join(fs.RemoveAll(directory), fs.Rename(directory+copySuffix, directory))
		})
	})
}

// corruptNodes flips one bit in one random file, or in about half of the files.
func corruptNodes(_ context.Context, i *Injector, nodeIDs []uint64) error {
	i.AllowExit(nodeIDs)
	flipBits := func(fs vfs.FS, directory string) error {
		paths, err := listNonEmptyFiles(fs, directory)
		if err != nil || len(paths) == 0 {
			return err
		}
		fileCount := 1 + i.Random.IntN(2)*len(paths)/2
		for _, index := range i.Random.Perm(len(paths))[:fileCount] {
			if err := flipRandomBit(fs, paths[index], i.Random); err != nil {
				return err
			}
		}
		return nil
	}
	return i.modifyStoppedNodes(nodeIDs, func() error { return i.modifyDisks(nodeIDs, flipBits) })
}

func listNonEmptyFiles(fs vfs.FS, path string) ([]string, error) {
	info, err := fs.Stat(path)
	if err != nil || !info.IsDir() && info.Size() == 0 {
		return nil, err
	}
	if !info.IsDir() {
		return []string{path}, nil
	}
	names, err := fs.List(path)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	var paths []string
	for _, name := range names {
		nested, err := listNonEmptyFiles(fs, fs.PathJoin(path, name))
		if err != nil {
			return nil, err
		}
		paths = append(paths, nested...)
	}
	return paths, nil
}

func flipRandomBit(fs vfs.FS, path string, random *rand.Rand) error {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	offset, value := random.Int64N(info.Size()), make([]byte, 1)
	if _, err := file.ReadAt(value, offset); err != nil {
		return err
	}
	value[0] ^= 1 << random.IntN(8)
	if _, err := file.WriteAt(value, offset); err != nil {
		return err
	}
	return file.Sync()
}
