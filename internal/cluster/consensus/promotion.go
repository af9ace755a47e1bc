package consensus

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/consensus/wire"
)

// promoter takes an empty or learner replica to a voter.
type promoter struct {
	*core
	reconfigurer *reconfigurer
}

func (p *promoter) runPromotion() {
	startTime := time.Now()
	for !p.isPromoted.Load() {
		err := p.tryPromotion()
		if p.ctx.Err() != nil {
			return
		}
		if err != nil && (errors.Is(err, ErrRejected) || time.Since(startTime) > p.recoveryGrace) {
			p.alarms.reportAlarm(promotionAlarm, fmt.Sprintf("not yet a voter: %v", err))
		}
		if err != nil {
			syncutil.Sleep(p.ctx, p.computeRetryDelay(startTime))
		}
	}
	p.alarms.reportAlarm(promotionAlarm, "")
	if err := p.options.FS.RemoveAll(p.joinPath(discardedDirectoryName)); err != nil {
		p.options.Logger.Warn("cannot delete the discarded replica", "error", err)
	}
}

func (p *promoter) tryPromotion() error {
	request := &wire.ChangeRequest{Type: wire.ChangeRequest_JOIN, NodeId: p.options.NodeID, RaftId: p.raftID}
	if p.view.Load().membership.Index == 0 {
		if err := p.reconfigurer.sendChange(p.ctx, request); err != nil {
			return fmt.Errorf("join the cluster: %w", err)
		}
	}
	// The timeout repeats the join, in case the node was removed and added again.
	attempt, cancel := context.WithTimeout(p.ctx, p.recoveryGrace)
	defer cancel()
	if err := p.WaitForRead(attempt); err != nil {
		return errors.New("catching up with the leader")
	}
	if p.options.PrepareToVote != nil {
		if err := p.options.PrepareToVote(p.ctx); err != nil {
			return fmt.Errorf("prepare to vote: %w", err)
		}
	}
	request = &wire.ChangeRequest{Type: wire.ChangeRequest_PROMOTE, NodeId: p.options.NodeID, RaftId: p.raftID}
	if err := p.reconfigurer.sendChange(p.ctx, request); err != nil {
		return fmt.Errorf("request promotion: %w", err)
	}
	err := p.WaitForRead(p.ctx)
	p.isPromoted.Store(err == nil)
	return err
}
