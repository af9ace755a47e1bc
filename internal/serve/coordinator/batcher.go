package coordinator

import (
	"context"
	"runtime"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

const (
	// proposerCount is the number of AcceptBatch commands that a node has in flight.
	// Updates that arrive meanwhile share the next one. With few, each also waits for an earlier command (journal/tail-latency.md).
	proposerCount        = 12
	maxAcceptBatchLength = 1024
)

type pendingAccept struct {
	accept *ledgerpb.Accept
	// verdict and err are set before done is closed.
	verdict ledger.Verdict
	err     error
	done    chan struct{}
}

func (c *Coordinator) proposeAccept(ctx context.Context, accept *ledgerpb.Accept) (ledger.Verdict, error) {
	pending := &pendingAccept{accept: accept, done: make(chan struct{})}
	select {
	case c.acceptQueue <- pending:
	case <-ctx.Done():
		return ledger.Verdict{}, ctx.Err()
	}
	select {
	case <-pending.done:
		return pending.verdict, pending.err
	case <-ctx.Done():
		return ledger.Verdict{}, ctx.Err()
	}
}

func (c *Coordinator) proposeBatches(ctx context.Context) {
	for batch := c.collectBatch(ctx); batch != nil; batch = c.collectBatch(ctx) {
		c.proposeBatch(ctx, batch)
	}
}

// collectBatch returns nil once ctx ends. One reply of a storage node completes many uploads at once, and every
// replica pays for each command. So only one proposer collects, and it first waits for the rest of the burst.
func (c *Coordinator) collectBatch(ctx context.Context) []*pendingAccept {
	c.collectorSlot <- struct{}{}
	defer func() { <-c.collectorSlot }()
	select {
	case first := <-c.acceptQueue:
		runtime.Gosched()
		syncutil.Sleep(ctx, c.Transport.GetBurstDuration())
		return c.extendBatch(first)
	case <-ctx.Done():
		return nil
	}
}

func (c *Coordinator) extendBatch(batch ...*pendingAccept) []*pendingAccept {
	for len(batch) < maxAcceptBatchLength {
		select {
		case pending := <-c.acceptQueue:
			batch = append(batch, pending)
		default:
			return batch
		}
	}
	return batch
}

func (c *Coordinator) proposeBatch(ctx context.Context, batch []*pendingAccept) {
	ctx, cancel := context.WithTimeout(ctx, c.getRequestTimeout())
	defer cancel()
	accepts := make([]*ledgerpb.Accept, len(batch))
	for index, pending := range batch {
		accepts[index] = pending.accept
	}
	result, err := c.Ledger.Propose(ctx, &ledgerpb.Command{
		Kind: &ledgerpb.Command_AcceptBatch{AcceptBatch: &ledgerpb.AcceptBatch{Accepts: accepts}},
	})
	for index, pending := range batch {
		if pending.err = err; err == nil {
			pending.verdict = result.Verdicts[index]
		}
		close(pending.done)
	}
}
