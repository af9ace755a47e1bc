package replicated

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

var (
	previousPublish      atomic.Pointer[ledgerpb.Publish]
	isLatePublishApplied atomic.Bool
)

// A deposed leader's Publish is rarely late enough to matter, so here it races with every epoch that has
// updates, until the ledger applies one. The checks must then find that single lost epoch.
func (l *Ledger) Propose(ctx context.Context, command *ledgerpb.Command) (ledger.Result, error) {
	if publish := command.GetPublish(); publish != nil && (isPlanted("late publish alone is harmless") || isPlanted("unconditional publish")) {
		if late := previousPublish.Swap(publish); late != nil && late.Epoch < publish.Epoch && len(publish.Tallies) > 0 && !isLatePublishApplied.Load() {
			_, err := l.original_Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_Publish{Publish: late}})
			fmt.Println("late publish:", err)
			isLatePublishApplied.CompareAndSwap(false, err == nil)
		}
	}
	return l.original_Propose(ctx, command)
}

func (l *Ledger) ReadView(ctx context.Context) (*ledger.View, error) {
	if isPlanted("local reads") {
		return l.GetView(), ctx.Err()
	}
	return l.original_ReadView(ctx)
}
