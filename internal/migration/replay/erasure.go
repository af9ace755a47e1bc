package replay

import (
	"slices"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/migration/format4pb"
)

// maxPendingErasures bounds the erasures of the unpublished epochs, which are part of the Control record.
const maxPendingErasures = 1024

// eraseClient returns the record that replaces client, and schedules the removal of its data from the groups.
//
// The client's last update can be in the open epoch. So the Publish of that epoch is the one that must omit the client,
// and Client.ErasedEpoch tells every node, however late it catches up, which of its stored signatures precede the erasure.
func (l *Ledger) eraseClient(store kv.Store, key []byte, client *format4pb.Client) (*format4pb.Client, error) {
	erased := &format4pb.Client{
		Sequence: client.Sequence, BodyDigest: client.BodyDigest, Blocked: client.Blocked,
		Window: client.Window, UnblockCount: client.UnblockCount,
	}
	erased.BlockChangeUnixMilliseconds = client.BlockChangeUnixMilliseconds
	if l.view.isFormatActive(format3) {
		if pendingCount := len(l.view.Control.PendingErasures); pendingCount >= maxPendingErasures {
			return nil, newRejection("%d erasures are already pending", pendingCount)
		}
		erased.ErasedEpoch = l.view.getOpenEpoch()
		l.updateControl(store, func(control *format4pb.Control) {
			control.PendingErasures = append(control.PendingErasures, &format4pb.Erasure{Client: key, Epoch: erased.ErasedEpoch})
		})
	}
	if client.Index != 0 {
		l.view.Counters.ClientCount--
		removeActivity(l.view.Counters, client.Index)
		writeRecord(store, countersKey, l.view.Counters)
	}
	return erased, nil
}

// listSealedErasures returns the erasures that the next Publish carries out. They are a prefix of the pending ones.
func (v *View) listSealedErasures() []*format4pb.Erasure {
	return slices.DeleteFunc(slices.Clone(v.Control.PendingErasures), func(erasure *format4pb.Erasure) bool {
		return erasure.Epoch >= v.getOpenEpoch()
	})
}
