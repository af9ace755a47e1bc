package blob

import (
	"context"
	"errors"
	"fmt"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/storage/segment"
)

// The reply is the node's copy of the blob, or else its fragments. A corrupt record counts as absent.
// Any other read error is returned, since it may be transient.
var fetchReadableMethod = transport.Method{Name: "blob.fetch_readable.1", Bulk: true}

// notFoundError is ErrNotFound for one digest.
type notFoundError struct{ digest Digest }

func (e notFoundError) Error() string { return fmt.Sprintf("%v: %s", ErrNotFound, e.digest) }
func (e notFoundError) Unwrap() error { return ErrNotFound }

// ConfirmLoss returns nil only if readError is an ErrNotFound of Get, every one of nodes answers, and they cannot supply that blob.
func (s *Store) ConfirmLoss(ctx context.Context, readError error, nodes []uint64) error {
	missing, isMissing := errors.AsType[notFoundError](readError)
	if !isMissing {
		return errors.New("the error names no missing blob")
	}
	assembler := newAssembler(missing.digest)
	for _, node := range nodes {
		reply, err := s.transport.Call(ctx, node, fetchReadableMethod, missing.digest[:])
		if err != nil {
			return fmt.Errorf("node %d may hold blob %s: %w", node, missing.digest, err)
		}
		if ComputeDigest(reply) == missing.digest || assembler.AddFragments(reply) == 0 {
			return fmt.Errorf("blob %s is readable again", missing.digest)
		}
	}
	return nil
}

func (s *Store) handleFetchReadable(d Digest) ([]byte, error) {
	data, err := s.GetLocal(d)
	if !errors.Is(err, segment.ErrNotFound) {
		return data, err
	}
	return s.readFragments(d)
}
