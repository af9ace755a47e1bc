package payload

import (
	"context"
	"fmt"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
)

const (
	repairInterval = 250 * time.Millisecond
	// repairBatchBytes bounds what a batch sends beyond the rate of the uploads, so that it delays their fragments little.
	repairBatchBytes = 2 << 20
	// maxRepairBatchBytes bounds the memory of a batch.
	maxRepairBatchBytes = 32 << 20
	marginPollInterval  = 20 * time.Millisecond
)

// WaitForMargin returns once each payload that this node replicated before the call has its margin fragment, or is deleted.
// It does not wait for a voter that is unreachable or refuses fragments.
// If ctx ends first, the error names the voters that lack a fragment of the awaited payload.
func (s *Store) WaitForMargin(ctx context.Context) error {
	for _, key := range s.margins.listKeys() {
		for nodes := s.margins.listAwaitedNodes(key); len(nodes) > 0; nodes = s.margins.listAwaitedNodes(key) {
			if !syncutil.Sleep(ctx, marginPollInterval) {
				return fmt.Errorf("nodes %v lack payload fragments: %w", nodes, ctx.Err())
			}
		}
	}
	return nil
}

// runRepairs sends the margin fragments that Replicate did not deliver, until ctx ends.
func (s *Store) runRepairs(ctx context.Context) {
	for syncutil.Sleep(ctx, repairInterval) {
		for ctx.Err() == nil {
			repairs := s.margins.selectRepairs()
			// A node that has just stopped still counts as reachable, and fails each delivery at once.
			if len(repairs) == 0 || !s.repairPayloads(ctx, repairs) {
				break
			}
		}
		select {
		case <-ctx.Done():
		case <-s.margins.hasWork:
		}
	}
}

// repairPayloads sends a fragment of each payload of repairs to the best of its candidates, and reports whether every delivery succeeded.
func (s *Store) repairPayloads(ctx context.Context, repairs map[*distribution][]uint64) (hasSucceeded bool) {
	finished, startedCount := make(chan error, len(repairs)), 0
	reportOutcome := func(node uint64, err error) {
		s.margins.recordRepairOutcome(node, err)
		finished <- err
	}
	for d, candidates := range repairs {
		t, err := s.newRepairTransfer(ctx, d, reportOutcome)
		if err != nil {
			s.margins.recordReadFailure(d)
			continue
		}
		t.isRepair = true
		t.SendFragments(s.sender.selector.RankNodes(candidates).Nodes[:1])
		t.releaseScratch()
		startedCount++
	}
	hasSucceeded = true
	for range startedCount {
		select {
		case <-ctx.Done():
			return false
		case err := <-finished:
			hasSucceeded = hasSucceeded && err == nil
		}
	}
	return hasSucceeded
}

func (s *Store) newRepairTransfer(
	ctx context.Context, d *distribution, reportOutcome func(node uint64, err error),
) (_ *transfer, err error) {
	data, isCached := s.cache.getPayload(d.key)
	if !isCached {
		if data, err = s.fetchPayload(ctx, d.key, d.Voters); err != nil {
			return nil, err
		}
	}
	return s.newTransfer(d, data, reportOutcome)
}
