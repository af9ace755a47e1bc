package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// maxPendingErasures bounds the erasures of the unpublished epochs, which are part of the Control record.
const maxPendingErasures = 1024

// eraseClient returns the record that replaces client, and schedules the removal of its data from the groups.
//
// The client's last update can be in the open epoch. So the Publish of that epoch, unless it holds the update, must omit the client,
// and Client.ErasedEpoch tells every node, however late it catches up, which of its stored signatures precede the erasure.
func (l *Ledger) eraseClient(store kv.Store, key []byte, client *ledgerpb.Client) (*ledgerpb.Client, error) {
	erased := &ledgerpb.Client{
		Sequence: client.Sequence, BodyDigest: client.BodyDigest, Blocked: client.Blocked,
		Window: client.Window, UnblockCount: client.UnblockCount,
	}
	erased.BlockChangeUnixMilliseconds = client.BlockChangeUnixMilliseconds
	if pendingCount := len(l.view.Control.PendingErasures); pendingCount >= maxPendingErasures {
		return nil, newRejection("%d erasures are already pending", pendingCount)
	}
	if erasedCount := len(l.view.FindReplacement().GetErasedClients()); erasedCount >= maxReplacementErasures {
		return nil, newRejection("%d erasures await the end of a restore", erasedCount)
	}
	erased.ErasedEpoch = l.view.GetOpenEpoch()
	l.updateControl(store, func(control *ledgerpb.Control) {
		control.PendingErasures = append(control.PendingErasures, &ledgerpb.Erasure{Client: key, Epoch: erased.ErasedEpoch})
		if replacement := findReplacement(control); replacement != nil {
			replacement.ErasedClients = append(replacement.ErasedClients, key)
		}
	})
	if client.Index != 0 {
		l.view.Counters.Clients--
		l.view.Counters.Activity.RemoveClient(client.Index)
		writeRecord(store, countersKey, l.view.Counters.Encode())
	}
	return erased, l.erasePersonalSamples(store)
}

// postponeErasures follows a Seal. It moves each erasure whose client has a held update into the open epoch.
// So the leader's limit on the steps of an epoch holds for any number of erasures. Format 5 holds no such update.
func (l *Ledger) postponeErasures(store kv.Store) error {
	if len(l.view.Control.PendingErasures) == 0 {
		return nil
	}
	isErased, isPostponed, openEpoch := l.view.ListErasedClients(), map[string]bool{}, l.view.GetOpenEpoch()
	l.view.VisitUnsealedUpdates(func(_ *ledgerpb.UpdateBatch, update *ledgerpb.Update, _ uint64) {
		if isErased[string(update.Client)] {
			isPostponed[string(update.Client)] = true
		}
	})
	if len(isPostponed) == 0 {
		return nil
	}
	l.updateControl(store, func(control *ledgerpb.Control) {
		for _, erasure := range control.PendingErasures {
			if isPostponed[string(erasure.Client)] {
				erasure.Epoch = openEpoch
			}
		}
		slices.SortStableFunc(control.PendingErasures, func(left, right *ledgerpb.Erasure) int { return cmp.Compare(left.Epoch, right.Epoch) })
	})
	for _, key := range slices.Sorted(maps.Keys(isPostponed)) {
		client, err := l.view.ReadClient(store, []byte(key))
		if err != nil {
			return err
		}
		client.ErasedEpoch = openEpoch
		writeClient(store, l.view.getNamespace(), []byte(key), client)
		l.clientWrites.recordWrite([]byte(key), l.view.Counters.Accepted+1)
	}
	return nil
}

// erasePersonalSamples carries out Task.MaxPersonalSampleVersion.
func (l *Ledger) erasePersonalSamples(store kv.Store) error {
	maxVersion := l.view.Control.Task.GetMaxPersonalSampleVersion()
	if maxVersion == 0 {
		return nil
	}
	l.updateControl(store, func(control *ledgerpb.Control) { control.Task.MaxPersonalSampleVersion = 0 })
	return l.view.ScanSamples(store, func(sample *ledgerpb.GroupSample) bool {
		if sample.Version <= maxVersion {
			ClearLosses(sample)
			writeSample(store, l.view.getNamespace(), sample)
		}
		return true
	})
}

// ClearLosses removes from sample the values that clients reported.
func ClearLosses(sample *ledgerpb.GroupSample) {
	sample.ServedLoss, sample.LocalLoss, sample.WorseThanLocalShare = nil, nil, nil
}

// ListSealedErasures returns the erasures that the next Publish carries out. They are a prefix of the pending ones.
func (v *View) ListSealedErasures() []*ledgerpb.Erasure {
	return slices.DeleteFunc(slices.Clone(v.Control.PendingErasures), func(erasure *ledgerpb.Erasure) bool {
		return erasure.Epoch >= v.GetOpenEpoch()
	})
}
