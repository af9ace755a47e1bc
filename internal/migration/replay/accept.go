package replay

import (
	"slices"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/migration/format4pb"
)

const (
	// stampWindow fences payload collection: a payload stamped s is accepted only into epochs up to
	// s+stampWindow, so its storage nodes may delete it once that epoch is published.
	stampWindow = 1
	// maxEpochUpdates bounds the memory that unpublished updates take on every node.
	maxEpochUpdates = 1 << 18
)

// getMinValidatedVersion returns the earliest catalog version against which an upload must have been validated.
// It never falls, so an Accept that it fences also has no effect as a second copy in the log.
// It is the version of the sealed epoch while that has an exclusive operation.
func (v *View) getMinValidatedVersion() uint64 {
	if v.Control.Sealed != nil && slices.ContainsFunc(v.Control.PendingOperations, (*format4pb.Operation).GetExclusive) {
		return v.Control.Sealed.Epoch
	}
	return v.Control.MinValidatedVersion
}

func (l *Ledger) acceptBatch(store kv.Store, batch *format4pb.AcceptBatch) error {
	firstIndex := len(l.openUpdates)
	for _, accept := range batch.Accepts {
		client, err := l.view.readClient(store, accept.Update.Client)
		if err != nil {
			return err
		}
		if l.isAccepted(client, accept) {
			l.addUpdate(store, client, accept)
		}
	}
	if added := l.openUpdates[firstIndex:]; len(added) > 0 {
		key := append([]byte{updateBatchPrefix}, encodeUint64(l.view.Counters.AcceptedUpdateCount)...)
		l.openKeys = append(l.openKeys, key)
		writeRecord(store, key, &format4pb.UpdateBatch{Epoch: l.view.getOpenEpoch(), Updates: added})
		writeRecord(store, countersKey, l.view.Counters)
	}
	return nil
}

func (l *Ledger) isAccepted(client *format4pb.Client, accept *format4pb.Accept) bool {
	view := &l.view
	return accept.Sequence > client.Sequence && !client.Blocked &&
		accept.Generation == view.Control.Generation &&
		view.getOpenEpoch() <= accept.Update.Stamp+stampWindow &&
		view.getOpenWindow() == accept.Window &&
		client.UnblockCount == accept.UnblockCount &&
		accept.ValidatedVersion >= view.getMinValidatedVersion() &&
		view.resolveGroup(accept.Update.Group) != nil &&
		(!view.isPrivate() || view.computeGap(client) > 0) &&
		len(l.openUpdates) < maxEpochUpdates
}

func (l *Ledger) addUpdate(store kv.Store, previous *format4pb.Client, accept *format4pb.Accept) {
	update := accept.Update
	update.Group = l.view.resolveGroup(update.Group).Id
	update.Balance, update.WasErased = l.view.computeBalance(previous), previous.ErasedEpoch != 0
	l.openUpdates = append(l.openUpdates, update)
	l.view.Counters.AcceptedUpdateCount++
	removeActivity(l.view.Counters, previous.Index)
	if previous.Index == 0 {
		l.view.Counters.ClientCount++
		update.FormerGroup = previous.FormerGroup
	}
	client := &format4pb.Client{
		Sequence:   accept.Sequence,
		BodyDigest: update.BodyDigest,
		Group:      update.Group,
		Epoch:      l.view.getOpenEpoch(),
		Index:      l.view.Counters.AcceptedUpdateCount,
		Balance:    update.Balance,
		Window:     accept.Window,

		ErasedEpoch:  previous.ErasedEpoch,
		FormerGroup:  previous.FormerGroup,
		UnblockCount: previous.UnblockCount,

		BlockChangeUnixMilliseconds: previous.BlockChangeUnixMilliseconds,
	}
	writeClient(store, l.view.getNamespace(), update.Client, client)
}
