package payload

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/acfl/acfl/internal/base/bufferpool"
	"github.com/acfl/acfl/internal/storage/erasure"
	"github.com/acfl/acfl/internal/storage/quorum"
)

const (
	// MaxPayloadBytes is the limit on one payload. It exceeds the F32 update of the largest model, which has 128 MiB of deltas.
	MaxPayloadBytes = 192 << 20

	// Under light load the link has bandwidth to spare for quorum.FanoutRedundant. That would only
	// delay a payload above maxLightPayloadBytes, whose time is spent on the link. See journal/tail-latency.md.
	maxLightPayloadBytes = 512 << 10
)

// Replicate returns nil once data survives the loss of any minority of voters. The store keeps data,
// which the caller must not modify afterwards. A key must not be used again with other data or other voters.
func (s *Store) Replicate(ctx context.Context, key Key, data []byte, voters []uint64) error {
	if len(data) > MaxPayloadBytes {
		return fmt.Errorf("payload of %d bytes exceeds the limit of %d", len(data), MaxPayloadBytes)
	}
	s.transport.BeginRequest(len(data))
	defer s.transport.EndRequest()
	id := key.computeID(data)
	request := quorum.Request{Voters: voters, DataBytes: len(data), MaxDataShardCount: s.dataShardLimit}
	request.OmitsSpare = s.transport.IsHeavilyLoaded()
	request.RequiresMargin = s.requiresMargin != nil && s.requiresMargin()
	isReencoded := false
	request.StartTransfer = func(round *quorum.Round) (quorum.Transfer, error) {
		encoding := erasure.Encoding{Code: round.Code, ID: id, DataBytes: len(data)}
		d := &distribution{Layout: round.Layout, key: key, encoding: encoding, syncedNodes: make([]uint64, 0, len(voters))}
		t, err := s.newTransfer(d, data, round.ReportOutcome)
		t.isHedging, isReencoded = isReencoded, true
		return t, err
	}
	if len(data) <= maxLightPayloadBytes && s.isLightlyLoaded() {
		request.Fanout = quorum.FanoutRedundant
	}
	result, err := s.writer.Write(ctx, request)
	s.metrics.lateFragments.Add(float64(result.LateNodeCount))
	s.metrics.reencodings.Add(float64(result.ReencodingCount))
	if err != nil {
		return fmt.Errorf("replicate payload: %w", err)
	}
	s.metrics.dataShards.Observe(float64(result.DataShardCount))
	s.cache.addPayload(key, data)
	return nil
}

// A transfer holds the shards of one encoding of a payload until the sender has delivered them.
type transfer struct {
	*distribution
	sender  *sender
	margins *marginTracker
	// reportOutcome must not block.
	reportOutcome func(node uint64, err error)
	shards        [][]byte
	// isHedging is set once the payload's first fragments are queued.
	isHedging bool
	isRepair  bool
	isClosed  atomic.Bool
	// scratch returns to the pool when Close and every delivery have released it.
	scratch        []byte
	referenceCount atomic.Int32
}

func (s *Store) newTransfer(d *distribution, data []byte, reportOutcome func(node uint64, err error)) (t *transfer, err error) {
	t = &transfer{distribution: d, sender: s.sender, margins: s.margins, reportOutcome: reportOutcome}
	t.referenceCount.Store(1)
	t.shards, t.scratch, err = d.encoding.EncodeShards(data)
	return t, err
}

func (t *transfer) SendFragments(nodes []uint64) {
	t.margins.beginDeliveries(t.distribution, len(nodes))
	t.referenceCount.Add(int32(len(nodes)))
	t.sender.enqueueTransfer(t, nodes, t.isHedging)
	t.isHedging = true
}

func (t *transfer) Close(isDurable bool) {
	if isDurable {
		t.margins.trackPayload(t.distribution)
	}
	t.isClosed.Store(true)
	t.releaseScratch()
}

func (t *transfer) finishDelivery(node uint64, err error) {
	t.margins.finishDelivery(t.distribution, node, err)
	t.reportOutcome(node, err)
	t.releaseScratch()
}

func (t *transfer) releaseScratch() {
	if t.referenceCount.Add(-1) == 0 {
		bufferpool.Put(t.scratch)
	}
}
