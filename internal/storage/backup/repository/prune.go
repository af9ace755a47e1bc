package repository

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
)

// Prune deletes the runs that precede the last keepCount complete ones of series, except the backups of other series.
// It then deletes every object without a pin.
func (r Repository) Prune(ctx context.Context, series []Series, keepCount int) (deletedIDs []string, _ error) {
	return r.prune(ctx, series, keepCount, false)
}

// FreeSpace is Prune after ErrNotStored. It also deletes every incomplete run, which fails if it is still writing.
// No new backup is known to be intact, so a backup counts towards keepCount only once all its objects are verified.
//
// A full store cannot record these deletions. So their manifests stay until the next Prune, and show that they are no loss.
func (r Repository) FreeSpace(ctx context.Context, series []Series, keepCount int) (deletedIDs []string, _ error) {
	return r.prune(ctx, series, keepCount, true)
}

func (r Repository) prune(ctx context.Context, series []Series, keepCount int, isFull bool) (deletedIDs []string, _ error) {
	if keepCount < 1 {
		return nil, fmt.Errorf("keepCount is %d, expected at least 1", keepCount)
	}
	runs, err := r.listRuns(ctx)
	if err != nil {
		return nil, err
	}
	var deletable []run
	var backupIDs []string
	for _, run := range runs {
		if run.hasManifest {
			switch m, err := r.readManifest(ctx, run.id+manifestSuffix); {
			case isUnusable(err):
			case err != nil:
				return nil, err
			case !slices.Contains(series, m.Series):
				continue
			case run.hasMarker:
				backupIDs = append(backupIDs, run.id)
			}
		}
		deletable = append(deletable, run)
	}
	firstKeptID, err := r.findFirstKeptID(ctx, backupIDs, keepCount, isFull && len(backupIDs) > keepCount)
	if err != nil {
		return nil, err
	}
	for _, run := range deletable {
		if run.id >= firstKeptID && (run.hasManifest || !isFull) {
			continue
		}
		if isFull && run.hasManifest {
			run.keys = slices.DeleteFunc(run.keys, func(key string) bool { return key == r.getRunKey(run.id+manifestSuffix) })
		}
		if err := r.deleteRun(ctx, run); err != nil {
			return deletedIDs, err
		}
		if run.hasManifest {
			deletedIDs = append(deletedIDs, run.id)
		}
	}
	return deletedIDs, r.deleteUnpinnedObjects(ctx, getLast(backupIDs), deletedIDs)
}

// findFirstKeptID returns the first of the last keepCount ids, or "" if there are fewer. With verifies, it skips damaged backups.
func (r Repository) findFirstKeptID(ctx context.Context, ids []string, keepCount int, verifies bool) (string, error) {
	for _, id := range slices.Backward(ids) {
		if verifies {
			if err := r.ReadBackup(ctx, id, io.Discard); isUnusable(err) {
				continue
			} else if err != nil {
				return "", err
			}
		}
		if keepCount--; keepCount == 0 {
			return id, nil
		}
	}
	return "", nil
}

// deleteRun deletes the marker first. So a marker whose manifest is gone shows a loss.
func (r Repository) deleteRun(ctx context.Context, deleted run) error {
	markerKey := r.getRunKey(deleted.id + markerSuffix)
	otherKeys := slices.DeleteFunc(deleted.keys, func(key string) bool { return key == markerKey })
	for _, key := range append([]string{markerKey}, otherKeys...) {
		if err := r.Store.Delete(ctx, key); err != nil {
			return err
		}
	}
	return nil
}

// deleteUnpinnedObjects lists the runs after the objects, so that it sees the marker of each object's writer.
// lastID is the last complete run of an earlier listing, or "". The manifests of deletedIDs pin nothing.
func (r Repository) deleteUnpinnedObjects(ctx context.Context, lastID string, deletedIDs []string) error {
	names, err := r.listObjects(ctx)
	if err != nil {
		return err
	}
	runs, err := r.listRuns(ctx)
	if err != nil {
		return err
	}
	if lastID != "" && !slices.ContainsFunc(runs, func(listed run) bool { return listed.hasManifest && listed.id >= lastID }) {
		return fmt.Errorf("a listing of %s lacks backup %s and any later one, so no object is deleted", r.getRunKey(""), lastID)
	}
	isPinned, isWriting := map[objectName]bool{}, map[string]bool{}
	for _, run := range runs {
		suffix := manifestSuffix
		if !run.hasMarker && !run.hasManifest || slices.Contains(deletedIDs, run.id) {
			continue
		} else if !run.hasManifest {
			suffix, isWriting[run.id] = markerSuffix, true
		}
		m, err := r.readManifest(ctx, run.id+suffix)
		if errors.Is(err, fs.ErrNotExist) {
			// A run that is not listed may have taken over its pins. The concurrent Prune that has deleted it also deletes the objects.
			return nil
		} else if errors.Is(err, ErrDamaged) && !run.hasMarker {
			continue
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
