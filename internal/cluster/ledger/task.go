package ledger

import (
	"errors"
	"slices"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// namespacedPrefixes are the prefixes of the records that an Import writes.
var namespacedPrefixes = []byte{clientPrefix, eventPrefix, historyPrefix}

// getNamespaceRange returns the range [start, end) of the keys with prefix and namespace.
func getNamespaceRange(prefix byte, namespace uint32) (start, end []byte) {
	if namespace == ^uint32(0) {
		return buildKey(prefix, namespace, nil), []byte{prefix + 1}
	}
	return buildKey(prefix, namespace, nil), buildKey(prefix, namespace+1, nil)
}

// errCreationAborted rejects a command whose retention record is gone, and with it the blobs and the imports.
var errCreationAborted = newRejection("the creation was aborted, since the leader did not reach its node; repeat the command")

func (l *Ledger) checkNoTask() error {
	if l.view.HasTask() {
		return newRejection("task %s already exists", l.view.Control.Task.Id)
	}
	return nil
}

func (l *Ledger) createTask(store kv.Store, create *ledgerpb.CreateTask, taskNumber uint64) error {
	namespace := create.Task.GetNamespace()
	if err := l.checkNoTask(); err != nil {
		return err
	}
	if err := l.checkGeneration(create.Generation); err != nil {
		return err
	}
	hasStamp := func(retention *ledgerpb.Retention) bool { return retention.Stamp == create.Stamp }
	if create.Stamp != 0 && !slices.ContainsFunc(l.view.Control.Retentions, hasStamp) {
		return errCreationAborted
	}
	if err := l.copyBlocks(store, taskNumber, namespace); err != nil {
		return err
	}
	// The other namespaces hold the records of concurrent restores.
	for _, prefix := range namespacedPrefixes {
		start, end := getNamespaceRange(prefix, namespace)
		store.DeleteRange([]byte{prefix}, start)
		store.DeleteRange(end, []byte{prefix + 1})
	}
	l.updateControl(store, func(control *ledgerpb.Control) { control.Task, control.Retentions = create.Task, nil })
	l.view.Counters = DecodeCounters(create.Counters)
	l.invalidateObservations()
	l.installCatalog(store, create.Catalog, create.Events)
	return l.loadLineage(store)
}

// copyBlocks repeats in namespace the blocks and unblocks that were applied while the ledger had no task.
// The default ledger's unblocks can precede an imported block, whereas a named ledger is added for the import.
func (l *Ledger) copyBlocks(store kv.Store, taskNumber uint64, namespace uint32) (err error) {
	scanErr := l.view.ScanClients(store, func(entry *ledgerpb.ClientEntry) bool {
		client := &ledgerpb.Client{}
		if err = readRecord(store, buildKey(clientPrefix, namespace, entry.Key), client); err != nil {
			return false
		}
		if taskNumber != DefaultTaskNumber || entry.Client.Blocked || !client.Blocked || IsBlockLifted(client, entry.Client) {
			client.Blocked, client.BlockChangeUnixMilliseconds = entry.Client.Blocked, entry.Client.BlockChangeUnixMilliseconds
			writeClient(store, namespace, entry.Key, client)
		}
		return true
	})
	return errors.Join(scanErr, err)
}

// IsBlockLifted reports whether current records an unblock in the millisecond of imported's block, or later.
// A block without a time stays, since another cluster may have set it after that unblock.
func IsBlockLifted(imported, current *ledgerpb.Client) bool {
	return imported.BlockChangeUnixMilliseconds != 0 && !current.Blocked &&
		current.BlockChangeUnixMilliseconds >= imported.BlockChangeUnixMilliseconds
}

func (l *Ledger) importRecords(store kv.Store, records *ledgerpb.Import) error {
	if err := l.checkNoTask(); err != nil {
		return err
	}
	if l.view.FindRetention(records.Namespace) == nil {
		return errCreationAborted
	}
	for _, entry := range records.Clients {
		writeClient(store, records.Namespace, entry.Key, entry.Client)
	}
	for _, event := range records.Events {
		writeEvent(store, records.Namespace, event)
	}
	for _, sample := range records.Samples {
		writeSample(store, records.Namespace, sample)
	}
	return nil
}
