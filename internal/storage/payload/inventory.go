package payload

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/storage/erasure"
)

// An inventory request is a sequence of keys. Its reply has codeSetBytes for each, little-endian:
// bit k is set if the node has synced its fragment of the code with k data shards.
var inventoryMethod = transport.Method{Name: "payload.inventory.1", Bulk: true}

const codeSetBytes, maxInventoryLength = 4, 4096

func (s *Store) handleInventory(_ context.Context, _ uint64, request []byte) (reply []byte, _ error) {
	if len(request)%keyBytes != 0 {
		return nil, fmt.Errorf("payload inventory request has %d bytes, expected a multiple of %d", len(request), keyBytes)
	}
	for encoded := range slices.Chunk(request, keyBytes) {
		key, codeSet := decodeKey([keyBytes]byte(encoded)), uint32(0)
		for dataShardCount := 1; dataShardCount <= erasure.MaxDataShards; dataShardCount++ {
			if s.records.RetainRecord(key.encodeRecordKey(dataShardCount), 0) {
				codeSet |= 1 << dataShardCount
			}
		}
		reply = binary.LittleEndian.AppendUint32(reply, codeSet)
	}
	return reply, nil
}

// CountNodesFunc returns the number of voters that must hold a fragment of a code with dataShardCount data shards.
type CountNodesFunc func(voterCount, dataShardCount int) int

// SelectDeficient returns those of keys of which no code has countNodes holders. A voter that does not answer holds none.
func (s *Store) SelectDeficient(ctx context.Context, keys []Key, voters []uint64, countNodes CountNodesFunc) (deficient []Key) {
	for batch := range slices.Chunk(keys, maxInventoryLength) {
		replies := s.fetchInventories(ctx, batch, voters)
		for index, key := range batch {
			isSufficient := false
			for dataShardCount := 1; dataShardCount <= erasure.MaxDataShards && !isSufficient; dataShardCount++ {
				holderCount := 0
				for _, reply := range replies {
					holderCount += int(binary.LittleEndian.Uint32(reply[codeSetBytes*index:]) >> dataShardCount & 1)
				}
				isSufficient = holderCount >= countNodes(len(voters), dataShardCount)
			}
			if !isSufficient {
				deficient = append(deficient, key)
			}
		}
	}
	return deficient
}

// fetchInventories returns the replies of the voters that answer.
func (s *Store) fetchInventories(ctx context.Context, keys []Key, voters []uint64) [][]byte {
	ctx, cancel := context.WithTimeout(ctx, s.transport.ScaleTimeout(storeTimeout))
	defer cancel()
	var request []byte
	for _, key := range keys {
		request = key.appendTo(request)
	}
	replies := make([][]byte, len(voters))
	var calls sync.WaitGroup
	for index, voter := range voters {
		calls.Go(func() { replies[index], _ = s.transport.Call(ctx, voter, inventoryMethod, request) })
	}
	calls.Wait()
	return slices.DeleteFunc(replies, func(reply []byte) bool { return len(reply) != codeSetBytes*len(keys) })
}
