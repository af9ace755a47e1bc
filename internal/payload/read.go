package payload

import (
	"context"
	"slices"
	"sync"
)

// maxConcurrentFetches bounds the payloads that one Read holds in memory. It
// covers the bandwidth-delay product of several peers.
const maxConcurrentFetches = 32

// Read calls visit once for each of keys that it finds in memory, on the local
// disk or on voters. The calls are serial and in no fixed order, and visit must
// not modify data. missing lists the indexes of the other keys in ascending
// order; they may still exist on nodes that did not answer.
func (s *Store) Read(ctx context.Context, keys []Key, voters []uint64, visit func(index int, data []byte) error) (missing []int, err error) {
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

	type outcome struct {
		index int
		data  []byte
		err   error
	}
	outcomes := make(chan outcome, maxConcurrentFetches)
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
				outcomes <- outcome{index, data, err}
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

func (s *Store) fetchPayload(ctx context.Context, key Key, nodes []uint64) (data []byte, err error) {
	ranked, _ := s.fetchSelector.RankNodes(nodes)
	err = s.fetchSelector.Gather(ctx, ranked, 1, func(reply []byte) int {
		if len(reply) == 0 {
			return 1
		}
		data = reply[1:]
		return 0
	}, key.encode())
	return data, err
}
