package ledger

import "github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"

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
