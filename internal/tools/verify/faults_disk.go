package verify

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/internal/base/vfsutil"
)

// modifyDisks calls modify on each node's data directory, and makes the result durable.
func (i *Injector) modifyDisks(nodeIDs []uint64, modify func(fs vfs.FS, directory string) error) error {
	return ApplyToNodes(nodeIDs, func(nodeID uint64) error {
		fs, directory := i.cluster.GetDataDirectory(nodeID)
		if err := modify(fs, directory); err != nil {
			return err
		}
		return vfsutil.SyncDirectory(fs, fs.PathDir(directory))
	})
}

func wipeNodes(_ context.Context, i *Injector, nodeIDs []uint64) error {
	i.expectRepair(nodeIDs)
	return i.modifyStoppedNodes(nodeIDs, func() error { return i.modifyDisks(nodeIDs, vfs.FS.RemoveAll) })
}

const imageSuffix = ".before-rollback"

// saveImages copies each data directory, half of the time that of the running process.
func (i *Injector) saveImages(nodeIDs []uint64) error {
	const signalDelay = 50 * time.Millisecond
	stop, resume := i.cluster.Kill, i.cluster.Restart
	if i.Random.IntN(2) == 0 {
		stop, resume = i.cluster.Pause, i.cluster.Resume
	}
	stopErr := ApplyToNodes(nodeIDs, stop)
	time.Sleep(signalDelay)
	copyErr := i.modifyDisks(nodeIDs, func(fs vfs.FS, directory string) error {
		_, err := vfs.Clone(fs, fs, directory, directory+imageSuffix, vfs.CloneSync)
		return err
	})
	return errors.Join(stopErr, copyErr, ApplyToNodes(nodeIDs, resume), i.WaitForVoters(nodeIDs))
}

func (i *Injector) restoreImages(nodeIDs []uint64) error {
	i.expectRepair(nodeIDs)
	return i.modifyDisks(nodeIDs, func(fs vfs.FS, directory string) error {
		return errors.Join(fs.RemoveAll(directory), fs.Rename(directory+imageSuffix, directory))
	})
}

// rollBackNodes lets the nodes take part for a while after saveImages, and then restores the images.
// Half of the time all nodes restart, so that no leader remembers what the node acknowledged.
func rollBackNodes(ctx context.Context, i *Injector, nodeIDs []uint64) error {
	if err := i.saveImages(nodeIDs); err != nil {
		return err
	}
	i.HoldFault(ctx)
	restarted := nodeIDs
	if i.Random.IntN(2) == 0 {
		restarted = i.SelectAll()
	}
	return i.modifyStoppedNodes(restarted, func() error { return i.restoreImages(nodeIDs) })
}

// rollBackNodeWithSilentPeers leaves recent data on a bare majority, and rolls back one node of it. The cluster then restarts
// as a bare majority with that node, the nodes that missed the data, and as few of the others as possible.
func rollBackNodeWithSilentPeers(ctx context.Context, i *Injector, nodeIDs []uint64) error {
	const maxSilence = 20 * time.Second
	others := slices.DeleteFunc(i.SelectAll(), func(nodeID uint64) bool { return nodeID == nodeIDs[0] })
	minorityCount := len(others) / 2
	stale, silent := others[:minorityCount], others[len(others)-minorityCount:]
	if err := errors.Join(i.saveImages(nodeIDs), ApplyToNodes(stale, i.cluster.Kill)); err != nil {
		return err
	}
	i.HoldFault(ctx)
	err := errors.Join(ApplyToNodes(i.SelectAll(), i.cluster.Kill), i.restoreImages(nodeIDs),
		ApplyToNodes(slices.Concat(nodeIDs, others[:len(others)-minorityCount]), i.cluster.Restart))
	i.SleepUpTo(ctx, maxSilence)
	return errors.Join(err, ApplyToNodes(silent, i.cluster.Restart))
}

// corruptNodes flips one bit in one random file, or in about half of the files.
func corruptNodes(_ context.Context, i *Injector, nodeIDs []uint64) error {
	i.AllowExit(nodeIDs)
	i.expectRepair(nodeIDs)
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
