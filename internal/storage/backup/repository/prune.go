package repository

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
)

// Prune deletes the runs that precede the last keepCount complete ones, and then every object without a pin.
func (r Repository) Prune(ctx context.Context, keepCount int) (deletedIDs []string, _ error) {
	if keepCount < 1 {
		return nil, fmt.Errorf("keepCount is %d, expected at least 1", keepCount)
	}
	runs, keys, err := r.listRuns(ctx)
	if err != nil {
		return nil, err
	}
	firstKeptID, err := r.findFirstKeptID(ctx, runs, keepCount)
	if err != nil {
		return nil, err
	}
	for _, run := range runs {
		if run.id >= firstKeptID {
			break
		}
		if err := r.Store.Delete(ctx, r.getRunKey(run.id+markerSuffix)); err != nil {
			return deletedIDs, err
		}
		if run.isComplete {
			deletedIDs = append(deletedIDs, run.id)
		}
	}
	for _, key := range keys {
		if id := idPattern.FindString(path.Base(key)); id != "" && id < firstKeptID && key != r.getRunKey(id+markerSuffix) {
			if err := r.Store.Delete(ctx, key); err != nil {
				return deletedIDs, err
			}
		}
	}
	return deletedIDs, r.deleteUnpinnedObjects(ctx)
}

// findFirstKeptID returns "" if fewer than keepCount of runs have an intact manifest.
func (r Repository) findFirstKeptID(ctx context.Context, runs []run, keepCount int) (string, error) {
	for _, run := range slices.Backward(runs) {
		if !run.isComplete {
			continue
		}
		if _, err := r.readManifest(ctx, run.id+manifestSuffix); errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return "", err
		}
		if keepCount--; keepCount == 0 {
			return run.id, nil
		}
	}
	return "", nil
}

// deleteUnpinnedObjects lists the runs after the objects, so that it sees the marker of each object's writer.
func (r Repository) deleteUnpinnedObjects(ctx context.Context) error {
	names, err := r.listObjects(ctx)
	if err != nil {
		return err
	}
	runs, _, err := r.listRuns(ctx)
	if err != nil {
		return err
	}
	isPinned, isWriting := map[objectName]bool{}, map[string]bool{}
	for _, run := range runs {
		suffix := manifestSuffix
		if !run.isComplete {
			suffix, isWriting[run.id] = markerSuffix, true
		}
		m, err := r.readManifest(ctx, run.id+suffix)
		if errors.Is(err, fs.ErrNotExist) {
			// A run that is not listed may have taken over its pins. The concurrent Prune that has deleted it also deletes the objects.
			return nil
		} else if err != nil {
			return fmt.Errorf("%w; no object is deleted until %s is", err, r.getRunKey(run.id+markerSuffix))
		}
		for _, name := range m.listObjects() {
			isPinned[name] = true
		}
	}
	names = slices.DeleteFunc(names, func(name objectName) bool { return isPinned[name] || isWriting[name.getWriter()] })
	return visitInParallel(ctx, names, func(ctx context.Context, _ int, name objectName) error {
		return r.Store.Delete(ctx, r.getObjectKey(name))
	})
}
