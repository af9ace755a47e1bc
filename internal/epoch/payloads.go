package epoch

import (
	"bytes"
	"context"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/acfl/acfl/internal/base/bufferpool"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/storage/payload"
)

// ComputeBodyDigest returns the digest by which the ledger knows the body of an update.
func ComputeBodyDigest(body []byte) []byte {
	digest := xxh3.Hash128(body).Bytes()
	return digest[:]
}

// updateReader visits the given updates of the sealed epoch, and returns those whose payload is missing or corrupt.
// visit must not modify body.
type updateReader func(updateIndexes []int, visit func(updateIndex int, body []byte) error) (missing, corrupt []int, err error)

func (r *Runner) newUpdateReader(ctx context.Context, sealed *sealedEpoch) updateReader {
	return func(updateIndexes []int, visit func(int, []byte) error) (missing, corrupt []int, err error) {
		keys := make([]payload.Key, len(updateIndexes))
		for keyIndex, updateIndex := range updateIndexes {
			keys[keyIndex] = catalog.GetPayloadKey(sealed.view.SealedUpdates[updateIndex])
		}
		missingKeys, err := r.Payloads.Read(ctx, keys, r.Ledger.GetView().Control.Voters, func(keyIndex int, body []byte) error {
			updateIndex := updateIndexes[keyIndex]
			if !sealed.hasBody(updateIndex, body) {
				corrupt = append(corrupt, updateIndex)
				return nil
			}
			return visit(updateIndex, body)
		})
		for _, keyIndex := range missingKeys {
			missing = append(missing, updateIndexes[keyIndex])
		}
		return missing, corrupt, err
	}
}

// hasBody reports whether body is the one that the ledger accepted at updateIndex.
func (e *sealedEpoch) hasBody(updateIndex int, body []byte) bool {
	return updateIndex < len(e.updates) && bytes.Equal(ComputeBodyDigest(body), e.view.SealedUpdates[updateIndex].BodyDigest)
}

// visitUpdate parses body for visit, which must not retain update.
func (e *sealedEpoch) visitUpdate(updateIndex int, body []byte, visit func(update *task.Update)) error {
	update, err := e.state.Task.ParseAcceptedUpdate(body)
	if err != nil {
		return fmt.Errorf("parse accepted update %d: %w", updateIndex, err)
	}
	visit(update)
	bufferpool.PutFloats(update.Signature)
	return nil
}

type unreadablePayloadsError struct{ missingCount, corruptCount int }

func (e unreadablePayloadsError) Error() string {
	return fmt.Sprintf("%d payloads are missing and %d are corrupt", e.missingCount, e.corruptCount)
}

func checkPayloads(missing, corrupt []int) error {
	if len(missing)+len(corrupt) > 0 {
		return unreadablePayloadsError{len(missing), len(corrupt)}
	}
	return nil
}
