package blob

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/storage/segment"
)

const (
	// callTimeout bounds the wait for a voter that is reachable, but does not answer a call with little I/O.
	callTimeout = 5 * time.Second
	// maxInventoryLength bounds the digests of one request.
	maxInventoryLength   = 4096
	inventoryHeaderBytes = 16
)

// An inventory request is a generation and a stamp, 8 bytes little-endian each, and digests.
// Its reply is one byte of the flags below, and the keys of its readable records of those chunks.
// The node then retains these with that stamp.
var inventoryMethod = transport.Method{Name: "blob.inventory.2", Bulk: true}

const (
	flagAcceptsRepairs = 1 << iota
	flagHeavilyLoaded
)

// A View is what one state of the ledger says about the voters and the writes.
type View struct {
	Voters     []uint64
	Generation uint64
	// SettledStamp is the highest stamp whose writer has committed its chunks, or never will.
	SettledStamp uint64
}

func (s *Store) handleInventory(_ context.Context, from uint64, request []byte) (reply []byte, _ error) {
	if len(request) < inventoryHeaderBytes {
		return nil, fmt.Errorf("blob inventory request has %d bytes, expected at least %d", len(request), inventoryHeaderBytes)
	}
	s.pruning.RLock()
	defer s.pruning.RUnlock()
	generation, isServing := s.getGeneration()
	if !isServing && from != s.nodeID {
		return nil, errors.New("the node is recovering")
	}
	if requested := binary.LittleEndian.Uint64(request); generation != requested {
		return nil, fmt.Errorf("the node has the membership generation %d, not %d", generation, requested)
	}
	if reply = []byte{0}; s.checkRepairSpace() == nil && s.CheckWritable() == nil {
		reply[0] |= flagAcceptsRepairs
	}
	if s.transport.IsHeavilyLoaded() {
		reply[0] |= flagHeavilyLoaded
	}
	for _, d := range Manifest(request[inventoryHeaderBytes:]).AppendDigests(nil) {
		for _, key := range s.records.retainChunk(d, binary.LittleEndian.Uint64(request[8:])) {
			reply = append(reply, key[:]...)
		}
	}
	return reply, nil
}

func (s *Store) listPeers(voters []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(voters), func(node uint64) bool { return node == s.nodeID })
}

// callNodes calls method on all nodes at once. It returns the replies of those that succeeded, and the errors of the others.
func (s *Store) callNodes(ctx context.Context, nodes []uint64, method transport.Method, timeout time.Duration,
	getRequest func(node uint64) [][]byte) (replies map[uint64][]byte, failures map[uint64]error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	replies, failures = map[uint64][]byte{}, map[uint64]error{}
	for _, node := range nodes {
		calls.Go(func() {
			reply, err := s.transport.Call(ctx, node, method, getRequest(node)...)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				replies[node] = reply
			} else {
				failures[node] = err
			}
		})
	}
	calls.Wait()
	return replies, failures
}

// An inventory is what the voters that answered hold of some chunks.
type inventory struct {
	// shardIndexes covers all voters, nodes has those that answered, and writable those of them that accept repairs.
	shardIndexes    map[uint64]int
	nodes, writable []uint64
	failures        map[uint64]error
	keys            map[digestPrefix]map[uint64][]segment.Key
	// isHeavilyLoaded is set if any of nodes is.
	isHeavilyLoaded bool
}

// fetchInventory asks nodes, which are voters of view, for at most maxInventoryLength digests.
// They retain the records with retainedStamp.
func (s *Store) fetchInventory(ctx context.Context, view View, retainedStamp uint64, nodes []uint64, digests []Digest) inventory {
	request := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, view.Generation), retainedStamp)
	for _, d := range digests {
		request = append(request, d[:]...)
	}
	replies, failures := s.callNodes(ctx, nodes, inventoryMethod, callTimeout, func(uint64) [][]byte { return [][]byte{request} })
	i := inventory{shardIndexes: assignShardIndexes(view.Voters), failures: failures, keys: map[digestPrefix]map[uint64][]segment.Key{}}
	for node, reply := range replies {
		if len(reply) == 0 {
			continue
		}
		i.isHeavilyLoaded = i.isHeavilyLoaded || reply[0]&flagHeavilyLoaded != 0
		// This node's own refusal ends a repair with its cause.
		if i.nodes = append(i.nodes, node); reply[0]&flagAcceptsRepairs != 0 || node == s.nodeID {
			i.writable = append(i.writable, node)
		}
		for _, key := range Manifest(reply[1:]).AppendDigests(nil) {
			prefix := digestPrefix(key[:])
			if i.keys[prefix] == nil {
				i.keys[prefix] = map[uint64][]segment.Key{}
			}
			i.keys[prefix][node] = append(i.keys[prefix][node], segment.Key(key))
		}
	}
	return i
}

// holders describes one chunk of an inventory. A code is named by its number of data shards.
type holders struct {
	voterCount int
	// byCode has the voters that hold their own shard of each code. It is empty for a code of which only other shards exist.
	byCode map[int][]uint64
	// shards has, for each code, the voters that hold each shard, be it their own or not.
	shards map[int]map[int][]uint64
}

func (i inventory) findHolders(d Digest) holders {
	h := holders{len(i.shardIndexes), map[int][]uint64{}, map[int]map[int][]uint64{}}
	for node, keys := range i.keys[digestPrefix(d[:])] {
		for _, key := range keys {
			k, index := parseRecordKey(d, key)
			if h.shards[k] == nil {
				h.shards[k], h.byCode[k] = map[int][]uint64{}, nil
			}
			if slices.Contains(h.shards[k][index], node) {
				continue
			}
			if h.shards[k][index] = append(h.shards[k][index], node); k == 1 || index == i.shardIndexes[node] {
				h.byCode[k] = append(h.byCode[k], node)
			}
		}
	}
	return h
}

// listCodes returns the codes of which any shard exists, the most data shards first.
func (h holders) listCodes() []int {
	return slices.SortedFunc(maps.Keys(h.byCode), func(left, right int) int { return right - left })
}

// isMargin reports whether holderCount holders of code k survive the loss of half the voters.
func (h holders) isMargin(k, holderCount int) bool {
	return k <= CountDataShards(h.voterCount) && holderCount >= k+h.voterCount/2
}

// findMarginCode returns the code with the most data shards that has the margin, or 0.
func (h holders) findMarginCode() int {
	for _, k := range h.listCodes() {
		if h.isMargin(k, len(h.byCode[k])) {
			return k
		}
	}
	return 0
}

func (h holders) canRebuild() bool {
	return slices.ContainsFunc(h.listCodes(), func(k int) bool { return len(h.shards[k]) >= k })
}

// SelectWithMargin returns those of digests that already survive the loss of half the voters. It asks only for the chunks
// of which this node has a record. A writer can skip such a chunk if it is live in view, since it then stays live.
func (s *Store) SelectWithMargin(ctx context.Context, view View, digests []Digest) (selected []Digest) {
	digests = slices.DeleteFunc(slices.Clone(digests), func(d Digest) bool { return len(s.records.listChunkKeys(d)) == 0 })
	for batch := range slices.Chunk(digests, maxInventoryLength) {
		listed := s.fetchInventory(ctx, view, view.SettledStamp, view.Voters, batch)
		for _, d := range batch {
			if listed.findHolders(d).findMarginCode() != 0 {
				selected = append(selected, d)
			}
		}
	}
	return selected
}
