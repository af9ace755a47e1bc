package consensus

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/consensus/store"
	"github.com/acfl/acfl/internal/cluster/consensus/wire"
	"github.com/acfl/acfl/internal/cluster/transport"
)

const (
	snapshotChunkTimeout = time.Minute
	// maxReadAheadPages is how far reading a snapshot may run ahead of sending it.
	maxReadAheadPages = 4
	// Every request waits for the leader, so it sends a snapshot at snapshotPagesPerSecond, of about 1 MiB each.
	// After maxSnapshotPacing it sends at full speed, so that the transfer ends before the retained log is dropped.
	snapshotPagesPerSecond = 16
	maxSnapshotPacing      = 90 * time.Second
)

// snapshotSender sends the state to a peer that the log cannot bring up to date.
type snapshotSender struct{ *core }

// beginSnapshotTransfer streams the state in place of Raft's MsgSnap, on the
// transport's bulk connections. compactLog keeps the log for the peer meanwhile.
func (s *snapshotSender) beginSnapshotTransfer(message *raftpb.Message) {
	trailer := &wire.SnapshotTrailer{
		FromRaftId: s.raftID, ToRaftId: message.GetTo(), LeaderTerm: message.GetTerm(), IncarnationNumber: s.incarnation.Number,
	}
	s.tasks.Go(func() {
		status, startTime, nodeID := raft.SnapshotFinish, time.Now(), extractNodeID(trailer.ToRaftId)
		if err := s.sendSnapshot(trailer); err != nil {
			s.options.Logger.Warn("snapshot transfer failed", "to", nodeID, "error", err)
			status = raft.SnapshotFailure
			syncutil.Sleep(s.ctx, s.heartbeatInterval)
		} else {
			s.options.Logger.Info("snapshot sent", "to", nodeID, "index", trailer.Applied.Position.Index, "duration", time.Since(startTime))
			s.metrics.sentSnapshots.Inc()
		}
		_ = s.runOnLoop(s.ctx, func() error {
			if s.raft.BasicStatus().GetTerm() == trailer.LeaderTerm {
				s.raft.ReportSnapshot(trailer.ToRaftId, status)
			}
			return nil
		})
	})
}

func (s *snapshotSender) sendSnapshot(trailer *wire.SnapshotTrailer) error {
	snapshot, err := s.store.NewSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	if trailer.Applied, trailer.Membership, err = snapshot.ReadApplied(); err != nil {
		return err
	}
	stages, ctx := errgroup.WithContext(s.ctx)
	chunks := make(chan *wire.SnapshotChunk, maxReadAheadPages)
	queueChunk := func(chunk *wire.SnapshotChunk) error {
		chunk.PairsChecksum = xxh3.Hash(chunk.Pairs)
		select {
		case chunks <- chunk:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	stages.Go(func() error {
		defer close(chunks)
		limiter, startTime := rate.NewLimiter(snapshotPagesPerSecond, maxReadAheadPages), time.Now()
		err := snapshot.ScanPages(func(pairs []byte) error {
			if time.Since(startTime) < maxSnapshotPacing {
				if err := limiter.Wait(ctx); err != nil {
					return err
				}
			}
			return queueChunk(&wire.SnapshotChunk{Pairs: pairs})
		})
		if err != nil {
			return err
		}
		return queueChunk(&wire.SnapshotChunk{Trailer: trailer})
	})
	stages.Go(func() error {
		transferID, sequence := rand.Uint64(), uint64(0)
		for chunk := range chunks {
			chunk.TransferId, chunk.Sequence, chunk.ToRaftId = transferID, sequence, trailer.ToRaftId
			if err := s.sendChunk(ctx, chunk, trailer.LeaderTerm); err != nil {
				return err
			}
			sequence++
		}
		return nil
	})
	return stages.Wait()
}

func (s *snapshotSender) sendChunk(ctx context.Context, chunk *wire.SnapshotChunk, leaderTerm uint64) error {
	if s.view.Load().term > leaderTerm {
		return errNotLeader
	}
	ctx, cancel := context.WithTimeout(ctx, snapshotChunkTimeout)
	defer cancel()
	return transport.CallProto(ctx, s.options.Transport, extractNodeID(chunk.ToRaftId), snapshotMethod, chunk, &wire.SnapshotReply{})
}

// snapshotReceiver is the one incoming transfer. A new transfer replaces it.
type snapshotReceiver struct {
	*core
	lag *lagMeter
	// install runs on the loop.
	install func(fromNodeID uint64, staging *store.Staging, trailer *wire.SnapshotTrailer) error

	permit       *semaphore.Weighted // guards the remaining fields
	staging      *store.Staging
	transferID   uint64
	nextSequence uint64
}

func (r *snapshotReceiver) discardTransfer() {
	if r.staging != nil {
		r.staging.Discard()
		r.staging = nil
	}
}

// close waits for the running handler. The session's context must have ended,
// so that no later one touches the store.
func (r *snapshotReceiver) close() {
	_ = r.permit.Acquire(context.Background(), 1)
	defer r.permit.Release(1)
	r.discardTransfer()
}

func (r *snapshotReceiver) handleSnapshotChunk(
	ctx context.Context, fromNodeID uint64, chunk *wire.SnapshotChunk,
) (*wire.SnapshotReply, error) {
	if err := r.permit.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.permit.Release(1)
	err := context.Cause(r.ctx)
	switch {
	case err != nil:
	case chunk.ToRaftId != r.raftID:
		err = fmt.Errorf("snapshot is for Raft ID %x, expected %x", chunk.ToRaftId, r.raftID)
	case chunk.PairsChecksum != xxh3.Hash(chunk.Pairs):
		err = fmt.Errorf("snapshot chunk %d fails its checksum", chunk.Sequence)
	case chunk.Sequence == 0:
		r.discardTransfer()
		r.transferID, r.nextSequence = chunk.TransferId, 0
		r.staging, err = r.store.NewStaging()
	case r.staging == nil || chunk.TransferId != r.transferID || chunk.Sequence != r.nextSequence:
		err = fmt.Errorf("snapshot chunk %d is not the next one of the current transfer", chunk.Sequence)
	}
	if err != nil {
		return nil, err
	}
	r.nextSequence++
	// A snapshot within the sender's burst is installed at once, so it is no sign of lag.
	if chunk.Sequence > maxReadAheadPages && r.isPromoted.Load() {
		r.lag.hasSnapshotChunk.Store(true)
	}
	if err = r.staging.AddPage(chunk.Pairs); err == nil && chunk.Trailer != nil {
		err = r.runOnLoop(ctx, func() error { return r.install(fromNodeID, r.staging, chunk.Trailer) })
	}
	if err != nil || chunk.Trailer != nil {
		r.discardTransfer()
	}
	return &wire.SnapshotReply{}, err
}

// installSnapshot offers a complete snapshot to Raft, and installs it if Raft
// takes it. The workers are drained first, so that no entry or configuration
// change from before the snapshot is applied after it.
func (s *session) installSnapshot(fromNodeID uint64, staging *store.Staging, trailer *wire.SnapshotTrailer) error {
	message := &raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: &trailer.FromRaftId, To: &trailer.ToRaftId, Term: &trailer.LeaderTerm,
		Snapshot: buildRaftSnapshot(trailer.Applied.GetPosition(), trailer.Membership),
	}
	if extractNodeID(trailer.FromRaftId) != fromNodeID ||
		!s.recovery.isAcceptable(message, trailer.IncarnationNumber) || !s.history.verifyMessage(message) {
		return errors.New("the replica is starting, or the snapshot's sender is fenced or has a conflicting history")
	}
	if err := s.drainWorkers(); err != nil {
		return err
	}
	s.stepMessage(message)
	ready := s.raft.Ready()
	for _, job := range ready.Messages {
		if job.GetType() != raftpb.MsgStorageAppend || job.Snapshot == nil {
			continue
		}
		err := s.store.Install(staging, job, trailer.Applied, trailer.Membership)
		if err == nil {
			err = loadStateMachine(s.store, s.options.StateMachine)
		}
		if err == nil {
			err = s.recovery.checkOwnMembership(trailer.Membership)
		}
		if err != nil {
			s.stop(err)
			return err
		}
		s.applied, s.membership, s.log.retainedBytes = trailer.Applied, trailer.Membership, 0
		s.adoptMembership(s.membership)
		s.auditor.hashes.recordHash(s.applied.Position.Index, s.applied.StateHash)
		s.options.Logger.Info("snapshot installed", "from", fromNodeID, "index", s.applied.Position.Index)
	}
	s.dispatchReady(ready)
	return nil
}
