package payload

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/storage/segment"
)

// fetchReadableMethod is fetchMethod, but a node replies with no fragment instead of an error if its record is unreadable.
var fetchReadableMethod = transport.Method{Name: "payload.fetch_readable.1", Bulk: true}

// ConfirmLoss returns nil only if every one of nodes answers, and their fragments give none of the payloads of keys.
func (s *Store) ConfirmLoss(ctx context.Context, keys []Key, nodes []uint64) error {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(maxConcurrentFetches)
	for _, key := range keys {
		checks.Go(func() error {
			assembler := key.newAssembler()
			for _, node := range nodes {
				reply, err := s.transport.Call(ctx, node, fetchReadableMethod, key.appendTo(nil))
				if err != nil {
					return fmt.Errorf("node %d may hold a missing payload: %w", node, err)
				}
				if assembler.AddFragments(reply) == 0 {
					return errors.New("a missing payload is readable again")
				}
			}
			return nil
		})
	}
	return checks.Wait()
}

func (s *Store) handleFetchReadable(ctx context.Context, from uint64, request []byte) ([]byte, error) {
	reply, err := s.handleFetch(ctx, from, request)
	if len(request) != keyBytes || errors.Is(err, segment.ErrClosed) {
		return nil, err
	}
	return reply, nil
}
