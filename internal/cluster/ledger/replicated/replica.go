package replicated

import (
	"context"
	"io"

	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/cluster/consensus/kv"
)

// Replica is the node's consensus replica, with its reads restricted to the keys of one task.
type Replica struct {
	*consensus.Replica
	prefix kv.Prefix
}

// Get is consensus.Replica.Get for a key of the task.
func (r *Replica) Get(key []byte) ([]byte, error) { return r.Replica.Get(r.prefix.ExtendKey(key)) }

// NewSnapshot is consensus.Replica.NewSnapshot for the keys of the task.
func (r *Replica) NewSnapshot() (consensus.Snapshot, error) {
	return r.wrapSnapshot(r.Replica.NewSnapshot())
}

// ProposeAndSnapshot is consensus.Replica.ProposeAndSnapshot for the keys of the task.
func (r *Replica) ProposeAndSnapshot(ctx context.Context, command []byte) (any, consensus.Snapshot, error) {
	result, snapshot, err := r.Replica.ProposeAndSnapshot(ctx, command)
	snapshot, err = r.wrapSnapshot(snapshot, err)
	return result, snapshot, err
}

func (r *Replica) wrapSnapshot(snapshot consensus.Snapshot, err error) (consensus.Snapshot, error) {
	if err != nil {
		return nil, err
	}
	return struct {
		kv.Reader
		io.Closer
	}{r.prefix.WrapReader(snapshot), snapshot}, nil
}
