package catalog

import (
	"context"
	"errors"
	"sync"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/storage/payload"
)

// resumePayloadRepairs restores the margin of the unpublished payloads that this node received before its start.
func (s *Store) resumePayloadRepairs(ctx context.Context) {
	if _, err := s.ledger.WaitForView(ctx, (*ledger.View).HasTask); err != nil {
		return
	}
	keysByEpoch, err := s.readOwnPayloadKeys(ctx)
	for ; err != nil; keysByEpoch, err = s.readOwnPayloadKeys(ctx) {
		if !syncutil.Sleep(ctx, maintenanceRetryDelay) {
			return
		}
	}
	var epochs sync.WaitGroup
	for epoch, keys := range keysByEpoch {
		epochs.Go(func() { s.repairPayloadsUntilPublished(ctx, epoch, keys) })
	}
	epochs.Wait()
}

// readOwnPayloadKeys returns, by epoch, the keys of the unpublished updates whose ingress is this node.
func (s *Store) readOwnPayloadKeys(ctx context.Context) (map[uint64][]payload.Key, error) {
	snapshot, err := s.ledger.ReadSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	keysByEpoch := map[uint64][]payload.Key{}
	err = ledger.ScanUnpublishedUpdates(snapshot, func(epoch uint64, update *ledgerpb.Update) {
		if update.Ingress == s.payloads.GetNodeID() {
			keysByEpoch[epoch] = append(keysByEpoch[epoch], GetPayloadKey(update))
		}
	})
	return keysByEpoch, errors.Join(err, snapshot.Close())
}

func (s *Store) repairPayloadsUntilPublished(ctx context.Context, epoch uint64, keys []payload.Key) {
	resumeContext, cancel := context.WithCancel(ctx)
	var resumption sync.WaitGroup
	resumption.Go(func() { s.payloads.ResumeRepairs(resumeContext, keys, s.ledger.GetView().Control.Voters) })
	_, err := s.ledger.WaitForAppliedEpoch(ctx, epoch)
	cancel()
	resumption.Wait()
	if err == nil {
		s.payloads.Delete(keys) // A repair can have been scheduled after collectByLedger deleted its payload.
	}
}
