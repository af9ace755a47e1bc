package replay

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/migration/format4pb"
)

// namespacedPrefixes are the prefixes of the records that an Import of every format version writes.
var namespacedPrefixes = []byte{clientPrefix, eventPrefix}

// formatAbortID returns the operation ID that records the abort of namespace. No random ID has its length.
func formatAbortID(namespace uint32) []byte {
	return fmt.Appendf(nil, "abort %08x", namespace)
}

// getNamespaceRange returns the range [start, end) of the keys with prefix and namespace.
func getNamespaceRange(prefix byte, namespace uint32) (start, end []byte) {
	if namespace == ^uint32(0) {
		return buildKey(prefix, namespace, nil), []byte{prefix + 1}
	}
	return buildKey(prefix, namespace, nil), buildKey(prefix, namespace+1, nil)
}

// checkNamespaceOpen returns a rejection unless namespace can still become the task's.
func (l *Ledger) checkNamespaceOpen(store kv.Store, namespace uint32) error {
	if l.view.HasTask() {
		return newRejection("task %s already exists", l.view.Control.Task.Id)
	}
	isAborted, err := isOperationKnown(store, formatAbortID(namespace))
	if isAborted {
		return newRejection("the restore into namespace %d was aborted", namespace)
	}
	return err
}

func (l *Ledger) createTask(store kv.Store, create *format4pb.CreateTask, taskNumber uint64, formatVersion uint32) error {
	namespace := create.Task.GetNamespace()
	if err := l.checkNamespaceOpen(store, namespace); err != nil {
		return err
	}
	if err := l.checkGeneration(create.Generation); err != nil {
		return err
	}
	if create.AbortCount != l.view.Control.AbortCount {
		return newRejection("another restore of this task failed meanwhile, which deleted the blobs of both; repeat the command")
	}
	if formatVersion >= format3 {
		if err := l.copyBlocks(store, taskNumber, namespace, formatVersion); err != nil {
			return err
		}
	}
	// The other namespaces hold the records of restores that neither finished nor were aborted.
	// They also hold the samples of aborted restores: a command of version 1 must have the same writes on every release.
	prefixes := namespacedPrefixes
	if formatVersion >= format2 {
		prefixes = append([]byte{historyPrefix}, prefixes...)
	}
	for _, prefix := range prefixes {
		start, end := getNamespaceRange(prefix, namespace)
		store.DeleteRange([]byte{prefix}, start)
		store.DeleteRange(end, []byte{prefix + 1})
	}
	l.updateControl(store, func(control *format4pb.Control) { control.Task = create.Task })
	l.view.Counters = cmp.Or(create.Counters, &format4pb.Counters{})
	l.installCatalog(store, create.Catalog, create.Events)
	return l.loadLineage(store)
}

// copyBlocks repeats in namespace the blocks, and from format4 the unblocks, that were applied while the ledger had no task.
// The default ledger's unblocks can precede an imported block, whereas a named ledger is added for the import.
func (l *Ledger) copyBlocks(store kv.Store, taskNumber uint64, namespace, formatVersion uint32) (err error) {
	scanErr := l.view.ScanClients(store, func(entry *format4pb.ClientEntry) bool {
		if !entry.Client.Blocked && formatVersion < format4 {
			return true
		}
		client := &format4pb.Client{}
		if err = readRecord(store, buildKey(clientPrefix, namespace, entry.Key), client); err != nil {
			return false
		}
		if taskNumber != DefaultTaskNumber || entry.Client.Blocked || !client.Blocked || isBlockLifted(client, entry.Client) {
			client.Blocked, client.BlockChangeUnixMilliseconds = entry.Client.Blocked, entry.Client.BlockChangeUnixMilliseconds
			writeClient(store, namespace, entry.Key, client)
		}
		return true
	})
	return errors.Join(scanErr, err)
}

// isBlockLifted reports whether current records an unblock in the millisecond of imported's block, or later.
// A block without a time stays, since another cluster may have set it after that unblock.
func isBlockLifted(imported, current *format4pb.Client) bool {
	return imported.BlockChangeUnixMilliseconds != 0 && !current.Blocked &&
		current.BlockChangeUnixMilliseconds >= imported.BlockChangeUnixMilliseconds
}

func (l *Ledger) importRecords(store kv.Store, records *format4pb.Import) error {
	if err := l.checkNamespaceOpen(store, records.Namespace); err != nil {
		return err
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

func (l *Ledger) abortImport(store kv.Store, namespace, formatVersion uint32) error {
	if err := l.checkNamespaceOpen(store, namespace); err != nil {
		return err
	}
	recordOperation(store, formatAbortID(namespace))
	if formatVersion >= format4 {
		l.updateControl(store, func(control *format4pb.Control) { control.AbortCount++ })
	}
	for _, prefix := range namespacedPrefixes {
		store.DeleteRange(getNamespaceRange(prefix, namespace))
	}
	return nil
}
