package coordinator

import (
	"github.com/acfl/acfl/internal/cluster/ledger/replicated"
	"github.com/acfl/acfl/internal/storage/payload"
	"github.com/acfl/acfl/internal/storage/spool"
)

// GetSpool returns the spool for the bodies of the task's clients.
func (c *Coordinator) GetSpool() *spool.Spool { return c.Spool }

// SpoolCluster is the spool.Cluster of a task.
type SpoolCluster struct {
	Ledger   *replicated.Ledger
	Payloads *payload.Store
}

// GetVoters implements spool.Cluster.
func (s SpoolCluster) GetVoters() []uint64 { return s.Ledger.GetView().Control.Voters }

// GetOpenEpoch implements spool.Cluster.
func (s SpoolCluster) GetOpenEpoch() uint64 { return s.Ledger.GetView().GetOpenEpoch() }

// GetClient implements spool.Cluster.
func (s SpoolCluster) GetClient(clientID string) (spool.Client, error) {
	client, err := s.Ledger.GetView().ReadClient(s.Ledger.Replica, computeClientKey(clientID))
	return spool.Client{Sequence: client.GetSequence(), ErasedEpoch: client.GetErasedEpoch()}, err
}

// GetSpareBytes implements spool.Cluster.
func (s SpoolCluster) GetSpareBytes() int64 {
	space := s.Payloads.GetSpace()
	return space.AvailableBytes - space.ReservedBytes
}
