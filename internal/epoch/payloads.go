package epoch

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/acfl/acfl/internal/base/bufferpool"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/storage/payload"
)

// ComputeBodyDigest returns the digest by which the ledger knows the body of an update.
func ComputeBodyDigest(body []byte) []byte {
	digest := xxh3.Hash128(body).Bytes()
	return digest[:]
}

var errCorruptPayload = errors.New("the payload does not match its digest")

// updateReader visits the payloads of the given updates of the sealed epoch. It returns the updates whose payload is missing,
// and those for which visit returned errCorruptPayload. visit must not modify data.
type updateReader func(updateIndexes []int, visit func(updateIndex int, data []byte) error) (missing, corrupt []int, err error)

func (r *Runner) newUpdateReader(ctx context.Context, sealed *sealedEpoch) updateReader {
	return func(updateIndexes []int, visit func(int, []byte) error) (missing, corrupt []int, err error) {
		missingKeys, err := r.Payloads.Read(ctx, sealed.listPayloadKeys(updateIndexes), r.Ledger.GetView().Control.Voters, func(keyIndex int, data []byte) error {
			err := visit(updateIndexes[keyIndex], data)
			if errors.Is(err, errCorruptPayload) {
				corrupt, err = append(corrupt, updateIndexes[keyIndex]), nil
			}
			return err
		})
		for _, keyIndex := range missingKeys {
			missing = append(missing, updateIndexes[keyIndex])
		}
		return missing, corrupt, err
	}
}

func (e *sealedEpoch) listPayloadKeys(updateIndexes []int) []payload.Key {
	keys := make([]payload.Key, len(updateIndexes))
	for keyIndex, updateIndex := range updateIndexes {
		keys[keyIndex] = catalog.GetPayloadKey(e.view.SealedUpdates[updateIndex])
	}
	return keys
}

// visitBody returns errCorruptPayload unless the payload data holds the body that the ledger accepted at updateIndex.
// visit must not retain body.
func (e *sealedEpoch) visitBody(updateIndex int, data []byte, visit func(body []byte) error) error {
	return visitDecompressed(data, func(body []byte) error {
		if updateIndex >= len(e.updates) || !bytes.Equal(ComputeBodyDigest(body), e.view.SealedUpdates[updateIndex].BodyDigest) {
			return errCorruptPayload
		}
		return visit(body)
	})
}

// visitUpdate is visitBody for the parsed body.
func (e *sealedEpoch) visitUpdate(updateIndex int, data []byte, visit func(update *task.Update)) (err error) {
	defer syncutil.RecoverPanic(&err)
	return e.visitBody(updateIndex, data, func(body []byte) error {
		update, err := e.state.Task.ParseAcceptedUpdate(body)
		if err != nil {
			return fmt.Errorf("parse accepted update %d: %w", updateIndex, err)
		}
		visit(update)
		bufferpool.PutFloats(update.Signature)
		return nil
	})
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
