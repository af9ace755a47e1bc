package replay

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/migration/format4pb"
)

// rewriteTask replaces the records in store, which has the keys of one task.
// The records of clients, events, outcomes and reports need no conversion.
// The histories keep their losses only if task leaves them to the next erasure.
func rewriteTask(store kv.Store, task *ledgerpb.MigratedTask) error {
	writeRecord(store, controlKey, task.Control)
	writeRecord(store, catalogKey, task.Catalog)
	var updateErr error
	updatesErr := scanRecords(store, []byte{updateBatchPrefix}, nil, func(key []byte, batch *format4pb.UpdateBatch) bool {
		for _, update := range batch.Updates {
			updateErr = errors.Join(updateErr, convertUpdate(update))
		}
		writeRecord(store, key, batch)
		return updateErr == nil
	})
	var samplesErr error
	if task.Control.Task.GetMaxPersonalSampleVersion() == 0 {
		samplesErr = scanRecords(store, []byte{historyPrefix}, nil, func(key []byte, sample *ledgerpb.GroupSample) bool {
			ledger.ClearLosses(sample)
			writeRecord(store, key, sample)
			return true
		})
	}
	return errors.Join(updateErr, updatesErr, samplesErr, deleteParts(store))
}

// convertUpdate converts statistics of version 1, whose three seed IDs have 8 bytes each, to version 2, which has uvarints.
func convertUpdate(update *format4pb.Update) error {
	const seedIDCount, fixedBytes = 3, 1 + 3*8 + 32
	if len(update.Statistics) == 0 || update.Statistics[0] != 1 {
		return nil
	}
	if len(update.Statistics) != fixedBytes {
		return fmt.Errorf("update statistics of version 1 have %d bytes, expected %d", len(update.Statistics), fixedBytes)
	}
	converted, tail := []byte{2}, update.Statistics[1:]
	for range seedIDCount {
		converted, tail = binary.AppendUvarint(converted, binary.LittleEndian.Uint64(tail)), tail[8:]
	}
	update.Statistics = append(converted, tail...)
	return nil
}
