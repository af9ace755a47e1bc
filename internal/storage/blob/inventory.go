package blob

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/storage/segment"
)

// An inventory request is empty, and its reply is the keys of the node's readable records.
var inventoryMethod = transport.Method{Name: "blob.inventory.1", Bulk: true}

func (s *Store) handleInventory(context.Context, uint64, []byte) (reply []byte, _ error) {
	if s.isServing != nil && !s.isServing() {
		return nil, errors.New("the node is recovering")
	}
	for _, key := range s.listReadableKeys() {
		reply = append(reply, key[:]...)
	}
	return reply, nil
}

func (s *Store) listReadableKeys() []segment.Key {
	return slices.DeleteFunc(s.records.ListKeys(), func(key segment.Key) bool { return !s.records.Retain(key, 0) })
}

// inventory holds, for each blob, the record keys of each peer that stores any.
type inventory map[digestPrefix]map[uint64][]segment.Key

// fetchInventory covers the other voters that answer, and returns their number.
func (s *Store) fetchInventory(ctx context.Context, voters []uint64) (inventory, int) {
	fetched, replies := inventory{}, s.callVoters(ctx, s.listPeers(voters), inventoryMethod, nil)
	for node, reply := range replies {
		for _, key := range splitDigests(reply) {
			prefix := digestPrefix(key[:])
			if fetched[prefix] == nil {
				fetched[prefix] = map[uint64][]segment.Key{}
			}
			fetched[prefix][node] = append(fetched[prefix][node], segment.Key(key))
		}
	}
	return fetched, len(replies)
}

// holders counts the peers that store one blob.
type holders struct {
	// copyCount peers have the whole blob, and fragmentOnlyCount only fragments.
	copyCount, fragmentOnlyCount int
	// shardIndexes has, for each number of data shards, distinct indexes of which each of the latter peers contributes at most one.
	shardIndexes map[int][]int
}

func (i inventory) countHolders(d Digest) holders {
	h := holders{shardIndexes: map[int][]int{}}
	for _, keys := range i[digestPrefix(d[:])] {
		if slices.Contains(keys, segment.Key(d)) {
			h.copyCount++
			continue
		}
		h.fragmentOnlyCount++
		isCounted := map[int]bool{}
		for _, key := range keys {
			if k, index := parseRecordKey(d, key); !isCounted[k] && !slices.Contains(h.shardIndexes[k], index) {
				isCounted[k], h.shardIndexes[k] = true, append(h.shardIndexes[k], index)
			}
		}
	}
	return h
}

// selectCodes returns the numbers of data shards for each of which this node must have a shard of its own to meet goal.
// It returns nil if only the whole blob does.
//
// A code of k data shards has the margin if k + voterCount/2 voters have the whole blob or distinct shards. That proves
// either goal. Without it, a node that lost its disk has to replace its part of the write that made the blob durable,
// whose form it does not know. That write reached a majority. So if another majority has only fragments, the two share
// a node, the write was no set of whole copies, and its code is among those reported.
func (h holders) selectCodes(goal Goal, voterCount int, isVoter bool) []int {
	codes, holderCount := slices.Sorted(maps.Keys(h.shardIndexes)), h.copyCount
	if isVoter {
		holderCount++
	}
	for _, k := range slices.Backward(codes) {
		if holderCount+len(h.shardIndexes[k]) >= k+voterCount/2 {
			return []int{k}
		}
	}
	if goal == GoalOwnShare && h.fragmentOnlyCount > voterCount/2 {
		return codes
	}
	return nil
}
