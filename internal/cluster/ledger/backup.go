package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// A backup is a flush, so it delays no update. Its retention record gets the first catalog that has every update up to
// its first seal. Its client table is that of the catalog's own seal, and so also names later updates, which were held.
// The backup *omits* those: it reverts their client records, and counts them as discarded. Invariants:
//
//   - The catalog has every update that was accepted before the retention record.
//   - Each client's record is that of its last update in the catalog. So a restored task accepts the resend of an omitted update,
//     and of no other.
//
// See journal/backup-without-backlog.md.

func isAwaitingSeal(retention *ledgerpb.Retention) bool {
	return retention.Backup && retention.Epoch == 0
}

// IsAwaitingCatalog reports whether retention is that of a backup which has no catalog yet.
func IsAwaitingCatalog(retention *ledgerpb.Retention) bool {
	return retention.GetBackup() && retention.Counters == nil
}

// MayBackUpSealedEpoch reports whether the backup with the retention id can have the catalog of the epoch that was just sealed.
// A private task counts one backup in an epoch, and so has only one share of the budget for that catalog. The oldest gets it.
func (v *View) MayBackUpSealedEpoch(id uint32) bool {
	index := slices.IndexFunc(v.Control.Retentions, IsAwaitingCatalog)
	return IsAwaitingCatalog(v.FindRetention(id)) && (!v.IsPrivate() || v.Control.Retentions[index].Id == id)
}

func (v *View) hasPendingBackup() bool {
	return slices.ContainsFunc(v.Control.Retentions, IsAwaitingCatalog)
}

// recordPreviousClient precedes the acceptance of an update. It reads store, since an Observation lacks the receipt.
func (l *Ledger) recordPreviousClient(store kv.Store, accept *ledgerpb.Accept) (err error) {
	if update := accept.Update; l.view.hasPendingBackup() {
		if l.view.HasFormat6() {
			update.Sequence = accept.Sequence
		}
		update.Index = l.view.Counters.Accepted + 1
		update.PreviousClient, err = l.view.ReadClient(store, update.Client)
	}
	return err
}

// assignBackupCatalogs gives the catalog that was just installed to the backups whose flush it ends.
func (l *Ledger) assignBackupCatalogs(store kv.Store) {
	isFlushed := func(retention *ledgerpb.Retention) bool {
		return IsAwaitingCatalog(retention) && retention.Epoch != 0 && !l.view.hasUnsealedUpdate(retention.Epoch)
	}
	if !slices.ContainsFunc(l.view.Control.Retentions, isFlushed) {
		return
	}
	// An epoch publishes all earlier updates of a group or none, so one epoch for each group describes the omitted ones.
	firstEpochs := map[uint64]uint64{}
	l.view.VisitUnsealedUpdates(func(batch *ledgerpb.UpdateBatch, update *ledgerpb.Update, _ uint64) {
		if batch.Epoch <= l.view.Catalog.Version {
			firstEpochs[update.Group] = cmp.Or(firstEpochs[update.Group], batch.Epoch)
		}
	})
	l.updateControl(store, func(control *ledgerpb.Control) {
		for _, retention := range control.Retentions {
			if isFlushed(retention) {
				retention.Counters, retention.Version = l.view.Counters.Encode(), l.view.Catalog.Version
				retention.FirstOmittedEpochs = firstEpochs
			}
		}
	})
}

type updateID struct {
	client   string
	sequence uint64
}

// ScanBackup visits the client records of the backup of retention until visit returns false, and returns its last record.
// atSeal is the state exactly after the seal of retention.Version.
func (v *View) ScanBackup(
	retention *ledgerpb.Retention, atSeal kv.Reader, visit func(*ledgerpb.ClientEntry) bool,
) (*ledgerpb.CreateTask, error) {
	counters, err := ReadCounters(atSeal)
	if err != nil {
		return nil, err
	}
	// previousClients has, by the index of each omitted update, the record that it replaced.
	previousClients := map[uint64]*ledgerpb.Client{}
	// An erased record has no index. Format 5 omits no update whose client was erased afterwards.
	omittedIndexes := map[updateID]uint64{}
	err = ScanUnpublishedUpdates(atSeal, func(epoch uint64, update *ledgerpb.Update) {
		if firstEpoch, hasOmitted := retention.FirstOmittedEpochs[update.Group]; hasOmitted && epoch >= firstEpoch {
			previousClients[update.Index] = update.PreviousClient
			if update.Sequence != 0 {
				omittedIndexes[updateID{string(update.Client), update.Sequence}] = update.Index
			}
		}
	})
	if err != nil {
		return nil, err
	}
	counters.Applied = retention.Counters.AppliedUpdateCount
	publishedCount, omittedCount := counters.Applied+retention.Counters.DiscardedUpdateCount, uint64(len(previousClients))
	if _, lacksRecord := previousClients[0]; lacksRecord || publishedCount+omittedCount != counters.Accepted {
		return nil, fmt.Errorf("version %d lacks %d updates, but the backup cannot revert as many client records",
			retention.Version, counters.Accepted-publishedCount)
	}
	counters.Discarded = counters.Accepted - counters.Applied
	err = v.ScanClients(atSeal, func(entry *ledgerpb.ClientEntry) bool {
		for previousClients[entry.Client.Index] != nil {
			entry.Client = revertClient(entry.Client, previousClients[entry.Client.Index], &counters)
		}
		for client := entry.Client; ; {
			previous := previousClients[omittedIndexes[updateID{string(entry.Key), client.Sequence}]]
			if previous == nil {
				break
			}
			client.Sequence, client.BodyDigest, client.Window = previous.Sequence, previous.BodyDigest, previous.Window
		}
		// A replacement repeats each erasure whose epoch the backup lacks, so it must lack that of a postponed one.
		entry.Client.ErasedEpoch = min(entry.Client.ErasedEpoch, retention.Version)
		return proto.Size(entry.Client) == 0 || visit(entry)
	})
	task := proto.CloneOf(v.Control.Task)
	if omittedCount > 0 {
		task.RemovedRanges = append(task.RemovedRanges, &ledgerpb.IndexRange{After: publishedCount, Last: counters.Accepted})
	}
	return &ledgerpb.CreateTask{
		Task: task, Catalog: v.FindCatalog(retention.Version),
		Counters: counters.Encode(), FirstOmittedEpochs: retention.FirstOmittedEpochs,
	}, err
}

// revertClient returns previous with what has changed since the update that turned it into client.
func revertClient(client, previous *ledgerpb.Client, counters *Counters) *ledgerpb.Client {
	previous.Blocked, previous.UnblockCount = client.Blocked, client.UnblockCount
	previous.BlockChangeUnixMilliseconds, previous.ErasedEpoch = client.BlockChangeUnixMilliseconds, client.ErasedEpoch
	previous.HasReported = previous.HasReported || client.HasReported
	counters.Activity.RemoveClient(client.Index)
	counters.Activity.AddClient(previous.Index)
	if previous.Index == 0 {
		counters.Clients--
	}
	return previous
}
