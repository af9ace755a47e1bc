package ledger

import (
	"github.com/zeebo/xxh3"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// Reading a record from a table of millions costs more than the rest of an Accept, and the ingress has read it already.
// So an Accept carries that record as an Observation, which a replica uses if it knows that the record has not
// been written since. Otherwise it reads its store. Both give the same record, so replicas may differ in which they use.

// clientSlotCount makes a hash collision cause a read for 1% of the updates that are applied 1,300 updates after their observation.
const clientSlotCount = 1 << 17

// clientWrites holds, for each client, an accepted update count from which on every state has its current record.
type clientWrites struct {
	// minCount applies to all clients.
	minCount uint64
	// slotCounts is indexed by a hash of the client key. It is allocated by the first write.
	slotCounts []uint64
}

func (w *clientWrites) recordWrite(client []byte, acceptedCount uint64) {
	if w.slotCounts == nil {
		w.slotCounts = make([]uint64, clientSlotCount)
	}
	w.slotCounts[xxh3.Hash(client)%clientSlotCount] = acceptedCount
}

func (w *clientWrites) isUnchangedSince(client []byte, acceptedCount uint64) bool {
	return acceptedCount >= w.minCount && (w.slotCounts == nil || acceptedCount >= w.slotCounts[xxh3.Hash(client)%clientSlotCount])
}

// invalidateObservations is called when any client's record may have been written at the current count.
func (l *Ledger) invalidateObservations() {
	l.clientWrites.minCount = l.view.Counters.Accepted + 1
}

// ObserveClient reads the record of a client. The state of reader must be at least as new as the view.
func (v *View) ObserveClient(reader Getter, client []byte) (*ledgerpb.Observation, error) {
	record, err := v.ReadClient(reader, client)
	return &ledgerpb.Observation{Client: record, AcceptedUpdateCount: v.Counters.Accepted}, err
}

// findClient returns the current record of the client of accept.
func (l *Ledger) findClient(reader Getter, accept *ledgerpb.Accept) (*ledgerpb.Client, error) {
	client, observation := accept.Update.Client, accept.Observation
	// Release 0.4.0 abbreviates the group, which format 6 records.
	hasGroup := observation.GetClient().GetIndex() == 0 || observation.Client.Group != 0
	if observation.GetClient() != nil && hasGroup && l.clientWrites.isUnchangedSince(client, observation.AcceptedUpdateCount) {
		return observation.Client, nil
	}
	return l.view.ReadClient(reader, client)
}
