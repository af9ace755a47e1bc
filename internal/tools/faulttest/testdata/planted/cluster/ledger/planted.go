package ledger

import (
	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

func ClassifyUpload(client *ledgerpb.Client, sequence uint64, bodyDigest []byte) Decision {
	decision := original_ClassifyUpload(client, sequence, bodyDigest)
	if isPlanted("no deduplication") && decision == Duplicate {
		return Accepted
	}
	return decision
}

func (l *Ledger) checkPublish(publish *ledgerpb.Publish) error {
	sealed := l.view.Control.Sealed
	if isPlanted("unconditional publish") && sealed != nil && publish.Epoch != sealed.Epoch && len(publish.Outcomes) == 0 {
		// With its tallies, the accounting of the groups would reject it too.
		publish.Epoch, publish.Tallies = sealed.Epoch, nil
		return nil
	}
	return l.original_checkPublish(publish)
}

func (l *Ledger) eraseClient(store kv.Store, key []byte, client *ledgerpb.Client) (*ledgerpb.Client, error) {
	erased, err := l.original_eraseClient(store, key, client)
	if isPlanted("erasure drops the sequence number") && err == nil {
		erased.Sequence, erased.BodyDigest = 0, nil
	}
	return erased, err
}

func (v *View) selectHeldGroups(seal *ledgerpb.Seal) []uint64 {
	if isPlanted("erasure steps every group") && len(v.Control.PendingErasures) > 0 {
		return nil
	}
	return v.original_selectHeldGroups(seal)
}
