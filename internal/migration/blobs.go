package migration

import (
	"context"
	"errors"
	"fmt"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
)

const oldVectorHeader = "vec\x01"

// errLost means that every voter has answered, and that they cannot rebuild a blob.
// A conversion must succeed all the same. If it keeps that blob's digest, a discard replaces it and counts the loss.
var errLost = errors.New("no voter has the blob")

// blobStore holds the blobs of one task. A read can fail with errLost.
type blobStore interface {
	readDefinition(ctx context.Context, record *ledgerpb.Task) (*task.Task, error)
	readVector(ctx context.Context, digest []byte) ([]float32, error)
	writeVector(ctx context.Context, values []float32) (digest []byte, _ error)
	// writeOldVector gives values the digest that they had in earlier releases.
	writeOldVector(ctx context.Context, values []float32) (digest []byte, _ error)
}

type clusterBlobs struct {
	store  *catalog.Store
	stamp  uint64
	voters []uint64
}

func (b clusterBlobs) readDefinition(ctx context.Context, record *ledgerpb.Task) (*task.Task, error) {
	definition, err := b.store.ReadTask(ctx, record)
	return definition, b.confirmLoss(ctx, err)
}

func (b clusterBlobs) readVector(ctx context.Context, digest []byte) ([]float32, error) {
	values, err := b.store.ReadVector(ctx, digest)
	return values, b.confirmLoss(ctx, err)
}

// confirmLoss asks every voter, since an absent one could later supply the blob in its old format.
func (b clusterBlobs) confirmLoss(ctx context.Context, readError error) error {
	if !errors.Is(readError, blob.ErrNotFound) {
		return readError
	}
	if err := b.store.ConfirmBlobLoss(ctx, readError, b.voters); err != nil {
		return fmt.Errorf("a blob is missing; start every voter, with an empty directory if its disk is lost: %w", err)
	}
	return errLost
}

func (b clusterBlobs) writeVector(ctx context.Context, values []float32) ([]byte, error) {
	var batch catalog.Batch
	digest := batch.AddUncheckedVector(values)
	return digest, b.store.Replicate(ctx, &batch, b.stamp, b.voters)
}

func (b clusterBlobs) writeOldVector(ctx context.Context, values []float32) ([]byte, error) {
	var batch catalog.Batch
	digest := batch.AddChunk(append([]byte(oldVectorHeader), tensor.AliasFloats(values)...))
	return digest, b.store.Replicate(ctx, &batch, b.stamp, b.voters)
}
