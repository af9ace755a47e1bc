package repository

import (
	"context"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/base/backupframe"
	"github.com/acfl/acfl/internal/storage/backup/backuppb"
)

// ReadSummary reads only the manifest of the backup with id.
func (r Repository) ReadSummary(ctx context.Context, id string) (Summary, error) {
	m, err := r.readManifest(ctx, id+manifestSuffix)
	m.Task, m.ID = r.Task, id
	return m.Summary, err
}

// ReadBackup writes the backup with id to output, as the single file that a restore takes. It verifies every object.
func (r Repository) ReadBackup(ctx context.Context, id string, output io.Writer) error {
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
		record, err := proto.Marshal(&backuppb.Record{Kind: &backuppb.Record_Blob{Blob: chunk}})
		if err != nil {
			return err
		}
		return frames.WriteFrame(record)
	}
	if err := r.readObjects(ctx, m.Entries, writeRecords); err != nil {
		return err
	}
	if err := r.readObjects(ctx, m.Chunks, writeChunk); err != nil {
		return err
	}
	return r.readObjects(ctx, m.State, writeRecords)
}

// readObjects calls visit in the order of names.
func (r Repository) readObjects(ctx context.Context, names []objectName, visit func(data []byte) error) error {
	for batch := range slices.Chunk(names, parallelObjectCount) {
		objects := make([][]byte, len(batch))
		err := visitInParallel(ctx, batch, func(ctx context.Context, index int, name objectName) (err error) {
			objects[index], err = r.readObject(ctx, name)
			return err
		})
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
