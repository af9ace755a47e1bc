package blob

import (
	"context"
	"slices"

	"github.com/acfl/acfl/internal/storage/segment"
)

// Prune deletes this node's records of digests that a code with the margin makes surplus. No node may need a copy of those chunks.
//
// Several nodes prune at once, each on its own evidence, which is safe for these reasons:
//
//   - Within a membership generation, a voter keeps its own shard of every code with at least as many data shards as the one
//     that it saw with the margin. So the highest code that any node has seen with the margin loses no shard.
//   - Across generations, only the voters that report view.Generation count, and those no longer prune for an earlier one.
//   - A record that was written or counted after view has a stamp above view.SettledStamp, and stays.
func (s *Store) Prune(ctx context.Context, view View, digests []Digest) {
	digests = slices.DeleteFunc(slices.Clone(digests), func(d Digest) bool { return len(s.records.listChunkKeys(d)) < 2 })
	for batch := range slices.Chunk(digests, maxInventoryLength) {
		listed, isSurplus := s.fetchInventory(ctx, view, view.SettledStamp, view.Voters, batch), map[segment.Key]bool{}
		for _, d := range batch {
			h := listed.findHolders(d)
			marginCode := h.findMarginCode()
			if !slices.Contains(h.byCode[marginCode], s.nodeID) {
				continue
			}
			for _, key := range listed.keys[digestPrefix(d[:])][s.nodeID] {
				k, index := parseRecordKey(d, key)
				isSurplus[key] = k < marginCode || k > CountDataShards(h.voterCount) || k > 1 && index != listed.shardIndexes[s.nodeID]
			}
		}
		s.pruning.Lock()
		if generation, _ := s.getGeneration(); generation == view.Generation {
			s.records.deleteRecords(view.SettledStamp, func(key segment.Key) bool { return isSurplus[key] })
		}
		s.pruning.Unlock()
	}
}
