package ledger

import (
	"slices"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// The ledger alone decides which blobs are live. Every blob is written with a stamp, and the stamps only rise.
// In any view, however outdated, a blob is live if one of these holds:
//
//   - The catalog, or a former catalog that the view retains, refers to it.
//   - Its stamp exceeds GetSettledStamp, so it belongs to a creation or a replacement in progress, or to the next publication.
const (
	// RetainedVersionCount includes the current version. Clients and peers can still be reading the earlier ones.
	RetainedVersionCount = 3
	// MaxBackupCount bounds the disk space that the backups of a task retain.
	MaxBackupCount = 2
)

// GetSettledStamp returns the highest stamp whose writer has committed its blobs, or never will.
func (v *View) GetSettledStamp() uint64 {
	if !v.HasTask() && len(v.Control.Retentions) > 0 {
		return v.Control.Retentions[0].Stamp - 1
	}
	return v.Catalog.Version + v.Control.StampOffset
}

// GetNextStamp returns the stamp of the blobs of the next publication, until that epoch is restarted.
func (v *View) GetNextStamp() uint64 { return v.Catalog.Version + v.Control.StampOffset + 1 }

// FindRetention returns the retention record with id, or nil.
func (v *View) FindRetention(id uint32) *ledgerpb.Retention {
	for _, retention := range v.Control.Retentions {
		if retention.Id == id {
			return retention
		}
	}
	return nil
}

// FindCatalog returns the catalog of version, or nil if it is not retained.
func (v *View) FindCatalog(version uint64) *ledgerpb.Catalog {
	for _, catalog := range append(slices.Clip(v.FormerCatalogs), v.Catalog) {
		if catalog.Version == version {
			return catalog
		}
	}
	return nil
}

// IsInBackup reports whether a backup in progress reads the catalog of version.
func (v *View) IsInBackup(version uint64) bool {
	return version > 0 && slices.ContainsFunc(v.Control.Retentions, func(retention *ledgerpb.Retention) bool {
		return retention.Version == version
	})
}

func (l *Ledger) addRetention(store kv.Store, retention *ledgerpb.Retention) error {
	needsTask, replacement := retention.Backup || retention.Replacement, l.view.FindReplacement()
	backups := slices.DeleteFunc(slices.Clone(l.view.Control.Retentions), (*ledgerpb.Retention).GetReplacement)
	switch {
	case l.view.FindRetention(retention.Id) != nil:
		return nil
	case !needsTask && l.view.HasTask():
		return newRejection("task %s already exists", l.view.Control.Task.Id)
	case needsTask && !l.view.HasTask():
		return newRejection("there is no task")
	case retention.Replacement && replacement != nil:
		return newRejection("node %d is already restoring a backup over the task", replacement.Node)
	case retention.Backup && len(backups) >= MaxBackupCount:
		return newRejection("%d backups are in progress", MaxBackupCount)
	}
	l.updateControl(store, func(control *ledgerpb.Control) {
		if retention.Replacement {
			retention.Stamp = l.view.GetSettledStamp() + replacementStampGap
		} else if !retention.Backup {
			control.StampOffset++
			retention.Stamp = control.StampOffset
		}
		control.Retentions = append(control.Retentions, retention)
	})
	return nil
}

// deleteRetention also deletes the records that a creation has imported.
func (l *Ledger) deleteRetention(store kv.Store, id uint32) {
	deleted := l.view.FindRetention(id)
	if deleted == nil {
		return
	}
	l.updateControl(store, func(control *ledgerpb.Control) {
		control.Retentions = slices.DeleteFunc(control.Retentions, func(retention *ledgerpb.Retention) bool { return retention.Id == id })
		if deleted.Replacement {
			settleReplacementStamp(control)
		}
	})
	if deleted.Backup || deleted.Replacement {
		l.pruneFormerCatalogs(store)
		return
	}
	for _, prefix := range namespacedPrefixes {
		store.DeleteRange(getNamespaceRange(prefix, id))
	}
}

// restartEpoch turns the blobs that were written for the sealed epoch into garbage.
func (l *Ledger) restartEpoch(store kv.Store, restart *ledgerpb.RestartEpoch) error {
	if l.view.Control.Sealed == nil || restart.Stamp != l.view.GetNextStamp() {
		return newRejection("no sealed epoch has the stamp %d", restart.Stamp)
	}
	l.updateControl(store, func(control *ledgerpb.Control) {
		control.StampOffset++
		control.Sealed.RestartCount++
	})
	return nil
}

// retainCatalog keeps the catalog that a publication has just replaced, and gives the new one to the backups whose
// updates are all published.
func (l *Ledger) retainCatalog(store kv.Store, replaced *ledgerpb.Catalog) {
	writeRecord(store, buildFormerCatalogKey(replaced.Version), replaced)
	l.view.FormerCatalogs = append(slices.Clip(l.view.FormerCatalogs), replaced)
	l.pruneFormerCatalogs(store)
	l.assignBackupCatalogs(store)
}

func (l *Ledger) pruneFormerCatalogs(store kv.Store) {
	var retained []*ledgerpb.Catalog
	for _, catalog := range l.view.FormerCatalogs {
		if l.view.Catalog.Version-catalog.Version < RetainedVersionCount || l.view.IsInBackup(catalog.Version) {
			retained = append(retained, catalog)
		} else {
			store.Delete(buildFormerCatalogKey(catalog.Version))
		}
	}
	l.view.FormerCatalogs = retained
}

func (l *Ledger) loadFormerCatalogs(reader kv.Reader) error {
	return scanRecords(reader, []byte{formerCatalogPrefix}, nil, func(_ []byte, catalog *ledgerpb.Catalog) bool {
		l.view.FormerCatalogs = append(l.view.FormerCatalogs, catalog)
		return true
	})
}

func buildFormerCatalogKey(version uint64) []byte {
	return append([]byte{formerCatalogPrefix}, encodeUint64(version)...)
}
