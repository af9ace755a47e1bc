package epoch

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/cluster/transport"
)

const (
	// retentionCheckInterval is also the timeout of each call.
	retentionCheckInterval = time.Second
	// retentionTimeout lets a backup or a restore outlast a network fault of its node.
	retentionTimeout = time.Minute
)

// deleteAbandonedRetentions runs on the leader until ctx ends. It deletes each retention record whose
// node denies holding it, as after a restart, or has not answered for retentionTimeout.
func (r *Runner) deleteAbandonedRetentions(ctx context.Context) {
	answerTimes := map[uint32]time.Time{}
	for syncutil.Sleep(ctx, retentionCheckInterval) {
		previous := answerTimes
		answerTimes = map[uint32]time.Time{}
		for _, retention := range r.Ledger.GetView().Control.Retentions {
			isOpen, err := r.checkRetention(ctx, retention)
			answerTime, isKnown := previous[retention.Id]
			if err == nil || !isKnown {
				answerTime = time.Now()
			}
			answerTimes[retention.Id] = answerTime
			if err == nil && !isOpen || time.Since(answerTime) >= retentionTimeout {
				r.deleteRetention(ctx, retention)
			}
		}
		if len(answerTimes) == 0 {
			_, _ = r.Ledger.WaitForView(ctx, func(view *ledger.View) bool { return len(view.Control.Retentions) > 0 })
		}
	}
}

// EvictRetentions has the leader delete the retention records that it cannot confirm at once, to make room for a backup.
func (r *Runner) EvictRetentions(ctx context.Context) error {
	_, err := r.Transport.Call(ctx, r.Ledger.Replica.GetHealth().LeaderID, methodEvictRetentions, nil)
	return err
}

func (r *Runner) handleEvictRetentions(ctx context.Context, _ uint64, _ []byte) ([]byte, error) {
	for _, retention := range r.Ledger.GetView().Control.Retentions {
		if isOpen, _ := r.checkRetention(ctx, retention); !isOpen {
			r.deleteRetention(ctx, retention)
		}
	}
	return nil, nil
}

func (r *Runner) checkRetention(ctx context.Context, retention *ledgerpb.Retention) (isOpen bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, retentionCheckInterval)
	defer cancel()
	var reply wrapperspb.BoolValue
	err := transport.CallProto(ctx, r.Transport, retention.Node, methodIsRetentionOpen, wrapperspb.UInt32(retention.Id), &reply)
	return reply.Value, err
}

func (r *Runner) handleIsRetentionOpen(_ context.Context, _ uint64, id *wrapperspb.UInt32Value) (*wrapperspb.BoolValue, error) {
	return wrapperspb.Bool(r.Ledger.IsRetentionOpen(id.Value)), nil
}

func (r *Runner) deleteRetention(ctx context.Context, retention *ledgerpb.Retention) {
	if r.Ledger.DeleteRetention(ctx, retention.Id) == nil {
		r.Logger.Info("deleted an abandoned retention record", "holder", retention.Node, "is_backup", retention.Backup)
	}
}
