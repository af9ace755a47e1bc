package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// validator refuses a backup whose checksums are right, but whose records do not form a task. It is safe for concurrent use.
type validator struct {
	mutex  sync.Mutex
	events []*ledgerpb.Event
	chunks map[blob.Digest]catalog.ChunkSummary
}

func (v *validator) addEntries(entries *ledgerpb.Import) error {
	if err := ledger.ValidateImport(entries); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, event := range entries.Events {
		event = proto.CloneOf(event)
		ledger.TrimEvidence(event)
		v.events = append(v.events, event)
	}
	return nil
}

func (v *validator) addChunk(digest, data []byte) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.chunks[blob.Digest(digest)] = catalog.SummarizeChunk(data)
}

// checkChunks requires the backup's own copy of each chunk, since nothing retains that of a live task.
func (v *validator) checkChunks(state *ledgerpb.CreateTask) error {
	for _, digest := range catalog.ListDigests(&ledger.View{Control: &ledgerpb.Control{Task: state.Task}, Catalog: state.Catalog}) {
		if _, exists := v.chunks[digest]; !exists {
			return fmt.Errorf("%w: its catalog refers to chunk %s, which it lacks", ErrInvalid, digest)
		}
	}
	return nil
}

// checkState takes the last record in the current format, once its blobs are stored.
func (v *validator) checkState(ctx context.Context, store *catalog.Store, state *ledgerpb.CreateTask) (err error) {
	defer func() {
		// A failure to read a blob is no fault of the backup.
		if err != nil && ctx.Err() == nil && !errors.Is(err, blob.ErrNotFound) {
			err = fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}()
	defer syncutil.RecoverPanic(&err)
	if err := ledger.ValidateCreation(state, v.events); err != nil {
		return err
	}
	decoded, err := store.DecodeCreation(ctx, state)
	if err != nil {
		return err
	}
	return store.ValidateState(ctx, decoded, v.chunks)
}
