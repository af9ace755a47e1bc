package payload

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/internal/cluster/transport"
)

// fetchReadableMethod is fetchMethod, but it fails if any fragment has a read error that may be transient.
// A corrupt record counts as absent.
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
