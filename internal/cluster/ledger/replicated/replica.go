package replicated

import (
	"errors"
	"io"

	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger"
)

// Replica is the node's consensus replica, with its reads restricted to the keys of one task.
type Replica struct {
	*consensus.Replica
	prefix kv.Prefix
}

// Get is consensus.Replica.Get for a key of the task. A deleted task gives an error, and not an absent key.
func (r *Replica) Get(key []byte) ([]byte, error) {
	value, err := r.Replica.Get(r.prefix.ExtendKey(key))
	if err != nil || value != nil || r.prefix == nil {
		return value, err
	}
	// A point read could still find the task in the cache.
	snapshot, err := r.NewSnapshot()
	if err != nil {
		return nil, err
	}
	return nil, snapshot.Close()
}

// NewSnapshot is consensus.Replica.NewSnapshot for the keys of the task. It fails if the task is deleted.
func (r *Replica) NewSnapshot() (consensus.Snapshot, error) {
	snapshot, err := r.Replica.NewSnapshot()
	if err != nil {
		return nil, err
	}
	reader := r.prefix.WrapReader(snapshot)
	if r.prefix != nil {
		if err := ledger.CheckTaskExists(reader); err != nil {
			return nil, errors.Join(err, snapshot.Close())
		}
	}
	return struct {
		kv.Reader
		io.Closer
	}{reader, snapshot}, nil
}
