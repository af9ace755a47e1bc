package payload

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/internal/storage/erasure"
	"github.com/acfl/acfl/internal/storage/quorum"
)

// StoreCopies returns nil once this node, which must be one of voters, has synced a whole copy of each payload of keys
// that ConfirmLoss does not find lost.
func (s *Store) StoreCopies(ctx context.Context, keys []Key, voters []uint64) error {
	if !slices.Contains(voters, s.nodeID) {
		return fmt.Errorf("node %d is not one of the voters %v", s.nodeID, voters)
	}
	voters = slices.Sorted(slices.Values(voters))
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(maxConcurrentResumptions)
	for _, key := range keys {
		copies.Go(func() error { return s.storeCopy(ctx, key, voters) })
	}
	return copies.Wait()
}

func (s *Store) storeCopy(ctx context.Context, key Key, sortedVoters []uint64) error {
	if _, err := s.records.Get(key.encodeRecordKey(1)); err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	data, err := s.fetchPayload(ctx, key, sortedVoters)
	if err != nil {
		return s.ConfirmLoss(ctx, []Key{key}, sortedVoters)
	}
	encoding := erasure.Encoding{
		Code: erasure.Code{DataShardCount: 1, ShardCount: len(sortedVoters)}, ID: key.computeID(data), DataBytes: len(data),
	}
	outcome := make(chan error, 1)
	t, err := s.newTransfer(&distribution{Layout: quorum.NewLayout(sortedVoters, 1), key: key, encoding: encoding},
		data, func(_ uint64, err error) { outcome <- err })
	if err != nil {
		return err
	}
	t.SendFragments([]uint64{s.nodeID})
	t.releaseScratch()
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
