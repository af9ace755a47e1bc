package blob

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/acfl/acfl/internal/base/bufferpool"
	"github.com/acfl/acfl/internal/storage/erasure"
	"github.com/acfl/acfl/internal/storage/quorum"
	"github.com/acfl/acfl/internal/storage/segment"
)

const (
	// Sending to the slowest voters continues after Write returns, within
	// these limits. A voter that misses a blob fetches it in Ensure.
	maxBackgroundBytes = 256 << 20
	backgroundTimeout  = 10 * time.Second
	// hedgeDelay is constant, because the latency of a paced call says little about its storage node.
	hedgeDelay = 400 * time.Millisecond
)

// Placement selects the voters that store a blob whole. Every other voter stores one Reed-Solomon fragment.
// A greater value stores more.
type Placement int

const (
	// PlacementFragments is for a blob that is seldom read.
	PlacementFragments Placement = iota
	// PlacementLocalCopy is for a blob that normally only its writer reads.
	PlacementLocalCopy
	// PlacementCopies is for a blob that every node reads.
	PlacementCopies
)

// A transfer sends one encoding of a set of blobs.
type transfer struct {
	store *Store
	round *quorum.Round
	// wholeRecords, if set, take the place of this node's own fragments.
	wholeRecords []segment.Record
	sendToPeer   func(ctx context.Context, voter uint64) error
	// heldBytes is the memory that sendToPeer refers to. Of it, scratch returns to bufferpool after the last send.
	heldBytes int
	scratch   [][]byte

	ctx    context.Context
	cancel context.CancelFunc
	sends  sync.WaitGroup
}

// Write sends blobs, whose keys are their digests, to every voter. It returns once they survive the loss of any minority,
// with a stamp of at least stamp. The store keeps blobs, which the caller must not modify afterwards.
func (s *Store) Write(ctx context.Context, stamp uint64, blobs map[Digest][]byte, voters []uint64, placement Placement) error {
	return s.WriteDerived(ctx, stamp, blobs, nil, voters, placement)
}

// WriteDerived is Write. derivations describes how to compute some blobs from others, which a voter does instead of receiving its copy.
// It verifies the digest of the result, and receives the copy if that or the computation fails.
func (s *Store) WriteDerived(ctx context.Context, stamp uint64, blobs, derivations map[Digest][]byte, voters []uint64, placement Placement) error {
	request := quorum.Request{Voters: voters, MaxDataShardCount: erasure.MaxDataShards, Fanout: quorum.FanoutAll}
	if placement == PlacementCopies {
		request.MaxDataShardCount = 1
		for digest, data := range blobs {
			s.cache.Add(digest, data)
		}
	}
	var records []segment.Record
	for digest, data := range blobs {
		records = append(records, segment.Record{Key: segment.Key(digest), Stamp: stamp, Body: data})
		request.DataBytes += len(data)
	}
	request.StartTransfer = func(round *quorum.Round) (quorum.Transfer, error) {
		t := &transfer{store: s, round: round, heldBytes: request.DataBytes}
		if placement != PlacementFragments {
			t.wholeRecords = records
		}
		if round.DataShardCount == 1 {
			t.encodeCopies(stamp, blobs, derivations)
		} else if err := t.encodeFragments(stamp, blobs); err != nil {
			return nil, err
		}
		t.ctx, t.cancel = context.WithCancel(s.ctx)
		return t, nil
	}
	if _, err := s.writer.Write(ctx, request); err != nil {
		return fmt.Errorf("store blobs: %w", err)
	}
	return nil
}

func (t *transfer) SendFragments(voters []uint64) {
	for _, voter := range voters {
		t.sends.Go(func() {
			if voter == t.store.nodeID && t.wholeRecords != nil {
				t.round.ReportOutcome(voter, t.store.records.Put(t.ctx, t.wholeRecords...))
			} else {
				t.round.ReportOutcome(voter, t.sendToPeer(t.ctx, voter))
			}
		})
	}
}

// Close lets the remaining sends of a durable encoding run for as long as the background limits allow.
func (t *transfer) Close(isDurable bool) {
	go func() {
		defer t.cancel()
		if isDurable && t.store.backgroundBytes.TryAcquire(int64(t.heldBytes)) {
			defer t.store.backgroundBytes.Release(int64(t.heldBytes))
			defer time.AfterFunc(backgroundTimeout, t.cancel).Stop()
		} else {
			t.cancel()
		}
		t.sends.Wait()
		for _, buffer := range t.scratch {
			bufferpool.Put(buffer)
		}
	}()
}
