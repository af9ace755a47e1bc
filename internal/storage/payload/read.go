package payload

import (
	"context"
	"slices"
	"sync"

	"github.com/acfl/acfl/internal/base/bufferpool"
)

// maxConcurrentFetches bounds the payloads that one Read holds in memory, and those that a store fetches. It
// covers the bandwidth-delay product of several peers.
const maxConcurrentFetches = 64

// Read calls visit once for each of keys that it finds in memory, on the local
// disk or on voters. The calls are serial and in no fixed order, and visit must
// not modify data. missing lists the indexes of the other keys in ascending
// order; they may still exist on nodes that did not answer.
func (s *Store) Read(
	ctx context.Context, keys []Key, voters []uint64, visit func(index int, data []byte) error,
) (missing []int, err error) {
	var uncached []int
	for index, key := range keys {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if data, exists := s.cache.getPayload(key); !exists {
			uncached = append(uncached, index)
		} else if err := visit(index, data); err != nil {
			return nil, err
		}
	}
	if !slices.Contains(voters, s.nodeID) {
		voters = append(slices.Clip(voters), s.nodeID)
	}

	type fetched struct {
		index int
		data  []byte
		err   error
	}
	outcomes := make(chan fetched, maxConcurrentFetches)
	var fetches sync.WaitGroup
	defer fetches.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startedCount := 0
	for finishedCount := range uncached {
		for ; startedCount < min(finishedCount+maxConcurrentFetches, len(uncached)); startedCount++ {
			index := uncached[startedCount]
			fetches.Go(func() {
				data, err := s.fetchPayload(ctx, keys[index], voters)
				outcomes <- fetched{index, data, err}
			})
		}
		result := <-outcomes
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if result.err != nil {
			missing = append(missing, result.index)
		} else if err := visit(result.index, result.data); err != nil {
			return nil, err
		}
	}
	slices.Sort(missing)
	return missing, nil
}

// fetchPayload asks one node, normally this one, to learn the encoding, and then as many as it lacks shards.
func (s *Store) fetchPayload(ctx context.Context, key Key, nodes []uint64) ([]byte, error) {
	if err := s.fetching.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.fetching.Release(1)
	a := key.newAssembler()
	var replies [][]byte
	err := s.fetchSelector.GatherReplies(ctx, s.fetchSelector.RankNodes(nodes).Nodes, func(reply []byte) int {
		replies = append(replies, reply)
		return a.AddFragments(reply)
	}, key.appendTo(nil))
	for _, reply := range replies {
		bufferpool.Put(reply)
	}
	return a.Data, err
}
