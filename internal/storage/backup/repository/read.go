package repository

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/base/backupframe"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/storage/backup/backuppb"
)

// ReadSummary reads only the manifest of the backup with id.
func (r Repository) ReadSummary(ctx context.Context, id string) (Summary, error) {
	m, err := r.readManifest(ctx, id+manifestSuffix)
	m.Task, m.ID = r.Task, id
	return m.Summary, err
}

// ReadSummaries describes the backups of t, and with verifies reads all their objects. failures has an element for each other backup.
// If a concurrent command deletes one, the backups that have completed meanwhile are read instead.
func (t TaskBackups) ReadSummaries(ctx context.Context, verifies bool) (summaries []Summary, failures []error) {
	ids := slices.Clone(t.IDs)
	for index := 0; index < len(ids); index++ {
		id := ids[index]
		summary, err := t.ReadSummary(ctx, id)
		if err == nil && verifies {
			err = t.ReadBackup(ctx, id, io.Discard)
		}
		if err == nil {
			summaries = append(summaries, summary)
		} else if currentIDs, isDeleted := t.checkDeletion(ctx, id, err); isDeleted {
			ids = append(ids, slices.DeleteFunc(currentIDs, func(other string) bool { return slices.Contains(ids, other) })...)
		} else {
			failures = append(failures, fmt.Errorf("backup %s of task %s: %w", id, t.Task, err))
		}
	}
	return summaries, failures
}

// checkDeletion reports whether a deletion explains readErr of the backup id, and then returns the present backups.
func (r Repository) checkDeletion(ctx context.Context, id string, readErr error) (currentIDs []string, isDeleted bool) {
	if !isUnusable(readErr) {
		return nil, false
	}
	contents, err := ReadContents(ctx, r.Store)
	task := contents.FindTask(r.Task)
	if err != nil || task == nil {
		return nil, false
	}
	return task.IDs, id < getLast(task.IDs) && !slices.Contains(task.IDs, id) && !slices.Contains(task.LostIDs, id)
}

// ReadBackup writes the backup with id to output, as the single file that a restore takes. It verifies every object.
func (r Repository) ReadBackup(ctx context.Context, id string, output io.Writer) error {
	return r.StreamBackup(ctx, id, output, nil)
}

// StreamBackup is ReadBackup for a node, which ends a silent request. After its first byte, it answers each tick that
// arrives while it waits for the store with a record that has no entries.
func (r Repository) StreamBackup(ctx context.Context, id string, output io.Writer, ticks <-chan time.Time) error {
	m, err := r.readManifest(ctx, id+manifestSuffix)
	if err != nil {
		return err
	}
	frames, err := backupframe.NewWriter(output, m.StreamVersion)
	if err != nil {
		return err
	}
	writeRecords := func(batch []byte) error {
		for len(batch) > 0 {
			record, length := protowire.ConsumeBytes(batch)
			if length < 0 {
				return fmt.Errorf("%w: %w", ErrDamaged, protowire.ParseError(length))
			}
			if err := frames.WriteFrame(record); err != nil {
				return err
			}
			batch = batch[length:]
		}
		return nil
	}
	writeChunk := func(chunk []byte) error {
		return writeRecord(frames, &backuppb.Record{Kind: &backuppb.Record_Blob{Blob: chunk}})
	}
	reader := objectReader{r, frames, ticks}
	if err := reader.readObjects(ctx, m.Entries, writeRecords); err != nil {
		return err
	}
	if err := reader.readObjects(ctx, m.Chunks, writeChunk); err != nil {
		return err
	}
	return reader.readObjects(ctx, m.State, writeRecords)
}

func writeRecord(frames *backupframe.Writer, record *backuppb.Record) error {
	encoded, err := proto.Marshal(record)
	if err != nil {
		return err
	}
	return frames.WriteFrame(encoded)
}

// objectReader carries out one call of StreamBackup.
type objectReader struct {
	Repository
	frames *backupframe.Writer
	ticks  <-chan time.Time
}

func (r objectReader) readBatch(ctx context.Context, names []objectName) ([][]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	objects, result := make([][]byte, len(names)), make(chan error, 1)
	go func() {
		result <- visitInParallel(ctx, names, func(ctx context.Context, index int, name objectName) (err error) {
			objects[index], err = r.readObject(ctx, name)
			return err
		})
	}()
	for {
		select {
		case err := <-result:
			return objects, err
		case <-r.ticks:
			if err := writeRecord(r.frames, &backuppb.Record{Kind: &backuppb.Record_Entries{Entries: &ledgerpb.Import{}}}); err != nil {
				return nil, err
			}
		}
	}
}

// readObjects calls visit in the order of names.
func (r objectReader) readObjects(ctx context.Context, names []objectName, visit func(data []byte) error) error {
	for batch := range slices.Chunk(names, parallelObjectCount) {
		objects, err := r.readBatch(ctx, batch)
		if err != nil {
			return err
		}
		for _, data := range objects {
			if err := visit(data); err != nil {
				return err
			}
		}
	}
	return nil
}
