package payload

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/internal/base/bufferpool"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/storage/erasure"
	"github.com/acfl/acfl/internal/storage/quorum"
)

// maxConcurrentResumptions bounds the fetches of ResumeRepairs, so that they delay the fragments of new uploads little.
const maxConcurrentResumptions = 4

// ResumeRepairs schedules the missing margin fragments of keys, which this node replicated to voters before its restart.
// It returns once it has examined every payload, or ctx ends. The caller must Delete keys afterwards, once they are published.
func (s *Store) ResumeRepairs(ctx context.Context, keys []Key, voters []uint64) {
	if !quorum.HasDeferredMargin(len(voters)) {
		return
	}
	voters = slices.Sorted(slices.Values(voters))
	for {
		isResumed := make([]bool, len(keys))
		var resumptions errgroup.Group
		resumptions.SetLimit(maxConcurrentResumptions)
		for index := 0; index < len(keys) && ctx.Err() == nil; index++ {
			resumptions.Go(func() error {
				isResumed[index] = s.resumeRepair(ctx, keys[index], voters)
				return nil
			})
		}
		_ = resumptions.Wait()
		var remainingKeys []Key
		for index, key := range keys {
			if !isResumed[index] {
				remainingKeys = append(remainingKeys, key)
			}
		}
		if keys = remainingKeys; len(keys) == 0 || !syncutil.Sleep(ctx, repairBackoff) {
			return
		}
	}
}

// resumeRepair tracks the encoding of key that lacks the fewest fragments. A voter that does not answer counts as lacking its fragment.
// It returns false if it finds no fragment and a voter has not answered.
func (s *Store) resumeRepair(ctx context.Context, key Key, sortedVoters []uint64) bool {
	holders, hasAllReplies := map[erasure.Encoding][]uint64{}, true
	for shardIndex, node := range sortedVoters {
		callContext, cancel := context.WithTimeout(ctx, s.transport.ScaleTimeout(storeTimeout))
		reply, err := s.transport.Call(callContext, node, fetchMethod, key.appendTo(nil))
		cancel()
		hasAllReplies = hasAllReplies && err == nil
		fragments, _ := erasure.ParseFragments(reply)
		bufferpool.Put(reply) // Only the decoded headers are used.
		for _, f := range fragments {
			// After a change of the voters, a repair could replace a shard with a duplicate of another.
			if f.ShardCount != len(sortedVoters) || f.ShardIndex != shardIndex {
				return true
			}
			holders[f.Encoding] = append(holders[f.Encoding], node)
		}
	}
	var best *distribution
	for encoding, nodes := range holders {
		d := &distribution{
			Layout: quorum.NewLayout(sortedVoters, encoding.DataShardCount), key: key, encoding: encoding, syncedNodes: nodes,
		}
		if best == nil || d.countMissingFragments() < best.countMissingFragments() {
			best = d
		}
	}
	if best == nil {
		return hasAllReplies
	}
	s.margins.trackPayload(best)
	return true
}
