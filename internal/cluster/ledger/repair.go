package ledger

import (
	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// A write counts its storage nodes among the voters of one membership generation. So after a change of the voters, the earlier
// payloads and blobs may not survive the loss of a minority. Control.PendingRepair records that until a leader has shown otherwise:
// the earlier updates are published, and every chunk of the catalog has enough holders.

// scheduleRepair sets control.PendingRepair, and requests the flush of the unpublished updates of v.
func (v *View) scheduleRepair(control *ledgerpb.Control) {
	if !v.HasTask() {
		return
	}
	control.PendingRepair = &ledgerpb.Repair{}
	if v.CountUnpublishedUpdates() > 0 {
		epoch := v.GetOpenEpoch()
		control.PendingRepair.LastEpoch, control.FlushedEpoch = epoch, epoch
		control.SealRequest = &ledgerpb.SealRequest{Epoch: epoch}
	}
}

func (l *Ledger) completeRepair(store kv.Store, generation uint64) error {
	if err := l.checkGeneration(generation); err != nil || l.view.Control.PendingRepair == nil {
		return err
	}
	if lastEpoch := l.view.Control.PendingRepair.LastEpoch; l.view.GetAppliedEpoch() < lastEpoch {
		return newRejection("the updates of epoch %d are unpublished", lastEpoch)
	}
	l.updateControl(store, func(control *ledgerpb.Control) { control.PendingRepair = nil })
	return nil
}
