package blob

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/acfl/acfl/internal/base/bufferpool"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/storage/erasure"
	"github.com/acfl/acfl/internal/storage/quorum"
	"github.com/acfl/acfl/internal/storage/segment"
)

const (
	// Sending to the slowest voters continues after Write returns, within
	// these limits. A voter that misses a chunk gets it from EnsureChunks.
	maxBackgroundBytes = 256 << 20
	backgroundTimeout  = 10 * time.Second
	// hedgeDelay is constant, because the latency of a paced call says little about its storage node.
	hedgeDelay = 400 * time.Millisecond
)

// A store request has little-endian integers, and an empty reply.
//
//	+-----------+---------+--------+----------+------+-----
//	| purpose 1 | stamp 8 | key 32 | length 4 | body | further records
//	+-----------+---------+--------+----------+------+-----
var storeMethod = transport.Method{Name: "blob.store.2", Background: true, IsRepeatable: true}

const requestHeaderBytes, recordHeaderBytes = 9, 36

// A purpose tells the receiver of a store request why it gets the records.
type purpose byte

const (
	purposeWrite purpose = iota
	// purposeCommonWrite also caches the chunks.
	purposeCommonWrite
	// purposeRepair is subject to Options.CheckRepairSpace.
	purposeRepair
)

// Placement selects what each voter stores of a chunk. A greater value stores more.
type Placement int

const (
	// PlacementFragments is one shard, of the code with the most data shards that the running voters allow.
	PlacementFragments Placement = iota
	// PlacementCopies is for a chunk that every node reads.
	PlacementCopies
)

// Write sends chunks to every voter. It returns once they survive the loss of any minority, with a stamp of at least stamp.
// The store keeps the chunks, which the caller must not modify afterwards.
func (s *Store) Write(ctx context.Context, stamp uint64, chunks []Chunk, voters []uint64, placement Placement) error {
	request := quorum.Request{Voters: voters, MaxDataShardCount: CountDataShards(len(voters)), Fanout: quorum.FanoutAll}
	request.RequiresMargin = s.requiresMargin != nil && s.requiresMargin()
	reason := purposeWrite
	if placement == PlacementCopies {
		request.MaxDataShardCount, reason = 1, purposeCommonWrite
	}
	for _, chunk := range chunks {
		request.DataBytes += len(chunk.Data)
	}
	roundCount := 0
	request.StartTransfer = func(round *quorum.Round) (quorum.Transfer, error) {
		encoded, err := encodeChunks(reason, stamp, chunks, round.DataShardCount, assignShardIndexes(round.Voters))
		if err != nil {
			return nil, err
		}
		roundCount++
		t := &transfer{store: s, round: round, encoded: encoded, isRepeated: roundCount > 1}
		t.ctx, t.cancel = context.WithCancel(s.ctx)
		return t, nil
	}
	if _, err := s.writer.Write(ctx, request); err != nil {
		return fmt.Errorf("store blobs: %w", err)
	}
	return nil
}

// CountDataShards returns the most data shards with which a chunk survives the loss of half of voterCount voters, rounded up.
func CountDataShards(voterCount int) int { return min(max(1, voterCount/2), erasure.MaxDataShards) }

// CountOutageDataShards returns the data shards of a write while only runningCount voters store it, if that is at most three quarters.
func CountOutageDataShards(voterCount, runningCount int) int {
	return min(max(1, runningCount-(voterCount-1)/2), CountDataShards(voterCount))
}

// encodedChunks is one code of some chunks.
type encodedChunks struct {
	// requests has the parts of each node's store request.
	requests map[uint64][][]byte
	// heldBytes is the memory that requests refers to. Of it, scratch returns to bufferpool in release.
	heldBytes int
	scratch   [][]byte
}

// encodeChunks addresses the nodes of shardIndexes.
func encodeChunks(reason purpose, stamp uint64, chunks []Chunk, dataShardCount int, shardIndexes map[uint64]int) (*encodedChunks, error) {
	e := &encodedChunks{requests: map[uint64][][]byte{}}
	for node := range shardIndexes {
		e.requests[node] = [][]byte{binary.LittleEndian.AppendUint64([]byte{byte(reason)}, stamp)}
	}
	for _, chunk := range chunks {
		e.heldBytes += len(chunk.Data)
		if dataShardCount == 1 {
			for node := range shardIndexes {
				e.requests[node] = append(e.requests[node], encodeRecordHeader(segment.Key(chunk.Digest), len(chunk.Data)), chunk.Data)
			}
			continue
		}
		code := erasure.Code{DataShardCount: dataShardCount, ShardCount: erasure.MaxShards}
		shards, scratch, err := code.EncodeSelectedShards(chunk.Data, slices.Collect(maps.Values(shardIndexes)))
		if err != nil {
			return nil, err
		}
		e.scratch, e.heldBytes = append(e.scratch, scratch), e.heldBytes+len(scratch)
		encoding := erasure.Encoding{Code: code, ID: erasure.ID(chunk.Digest), DataBytes: len(chunk.Data)}
		for node, index := range shardIndexes {
			header := encodeRecordHeader(computeFragmentKey(encoding, index), encoding.ComputeFragmentBytes())
			e.requests[node] = append(e.requests[node], encoding.AppendHeader(header, index), shards[index])
		}
	}
	return e, nil
}

func (e *encodedChunks) release() {
	for _, buffer := range e.scratch {
		bufferpool.Put(buffer)
	}
}

func encodeRecordHeader(key segment.Key, bodyBytes int) []byte {
	return binary.LittleEndian.AppendUint32(key[:], uint32(bodyBytes))
}

// decodeStoreRequest does not copy request.
func decodeStoreRequest(request []byte) (reason purpose, records []segment.Record, err error) {
	if len(request) < requestHeaderBytes {
		return 0, nil, fmt.Errorf("blob store request has %d bytes, expected at least %d", len(request), requestHeaderBytes)
	}
	reason, stamp := purpose(request[0]), binary.LittleEndian.Uint64(request[1:])
	for rest := request[requestHeaderBytes:]; len(rest) > 0; {
		if len(rest) < recordHeaderBytes || int(binary.LittleEndian.Uint32(rest[32:])) > len(rest)-recordHeaderBytes {
			return 0, nil, errors.New("blob store request is truncated")
		}
		end := recordHeaderBytes + int(binary.LittleEndian.Uint32(rest[32:]))
		records, rest = append(records, segment.Record{Stamp: stamp, Key: segment.Key(rest), Body: rest[recordHeaderBytes:end]}), rest[end:]
	}
	return reason, records, nil
}

// checkRecord verifies a copy in full, because this node later reads it without computing its digest.
func checkRecord(record segment.Record) error {
	fragments, _ := erasure.ParseFragments(record.Body)
	if len(fragments) == 1 && computeFragmentKey(fragments[0].Encoding, fragments[0].ShardIndex) == record.Key ||
		ComputeDigest(record.Body) == Digest(record.Key) {
		return nil
	}
	return fmt.Errorf("received record does not match its key %s", Digest(record.Key))
}

func (s *Store) handleStore(ctx context.Context, _ uint64, request []byte) ([]byte, error) {
	defer bufferpool.Put(request)
	reason, records, err := decodeStoreRequest(request)
	if err == nil && reason == purposeRepair {
		err = s.checkRepairSpace()
	}
	if err != nil {
		return nil, err
	}
	if reason == purposeRepair {
		// Another node has repaired the same chunk.
		records = slices.DeleteFunc(records, func(record segment.Record) bool { return s.records.RetainRecord(record.Key, record.Stamp) })
		if len(records) == 0 {
			return nil, nil
		}
	}
	for _, record := range records {
		if err := checkRecord(record); err != nil {
			return nil, err
		}
		if reason == purposeCommonWrite {
			s.AddToCache(record.Key[:], bytes.Clone(record.Body))
		}
	}
	if err := s.records.Put(ctx, records...); err != nil {
		return nil, err
	}
	if reason == purposeRepair {
		s.repairedBytes.Add(int64(len(request)))
	}
	return nil, nil
}

// A transfer sends the records of one round of Write.
type transfer struct {
	store   *Store
	round   *quorum.Round
	encoded *encodedChunks
	// isRepeated is set if an earlier round has stalled or failed.
	isRepeated bool

	mutex sync.Mutex
	// synced has the voters that have acknowledged. endTime is zero until Close.
	synced  []uint64
	endTime time.Time

	ctx    context.Context
	cancel context.CancelFunc
	sends  sync.WaitGroup
}

func (t *transfer) SendFragments(voters []uint64) {
	for _, voter := range voters {
		t.sends.Go(func() {
			_, err := t.store.storageNodes.Call(t.ctx, voter, t.encoded.requests[voter]...)
			if err == nil {
				t.recordSync(voter)
			}
			t.round.ReportOutcome(voter, err)
		})
	}
}

func (t *transfer) recordSync(voter uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.synced = append(t.synced, voter); t.endTime.IsZero() || time.Since(t.endTime) < hedgeDelay {
		t.store.storageNodes.setLagging(voter, false)
	}
}

func (t *transfer) recordEnd(isDurable bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.endTime = time.Now()
	for _, voter := range t.round.Voters {
		if isDurable && t.isRepeated && !slices.Contains(t.synced, voter) && t.store.transport.IsReachable(voter) {
			t.store.storageNodes.setLagging(voter, true)
		}
	}
}

// Close lets the remaining sends of a durable encoding run for as long as the background limits allow.
func (t *transfer) Close(isDurable bool) {
	t.recordEnd(isDurable)
	go func() {
		defer t.cancel()
		if heldBytes := int64(t.encoded.heldBytes); isDurable && t.store.backgroundBytes.TryAcquire(heldBytes) {
			defer t.store.backgroundBytes.Release(heldBytes)
			defer time.AfterFunc(backgroundTimeout, t.cancel).Stop()
		} else {
			t.cancel()
		}
		t.sends.Wait()
		t.encoded.release()
	}()
}
